"""The files in deploy/, the probes that they use, and the installation steps of docs/operations.md."""

import contextlib
import json
import os
import re
import shlex
import signal
import string
import subprocess
import sys
import textwrap
import urllib.error
import urllib.request
from pathlib import Path

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from stagewire.launcher.event_logs import read_events
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.processes import PortAllocator, ProcessGroup
from tests.support.commands import build_command
from tests.support.http_api import CONFIG, create_cluster

ROOT = Path(__file__).parents[2]
DEPLOY_DIRECTORY = ROOT / "deploy"
HANGING_LOAD_BACKEND = "stagewire.testing.faulty_backend:HangingLoadBackend"
EXECUTABLE = "/opt/stagewire/bin/stagewire"


def fetch_metrics_route(node, path):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        response = opener.open(f"http://{node.spec.metrics_address}{path}", timeout=10)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.read().decode()


def test_every_node_has_probes_and_the_alerts_use_exported_metrics():
    with create_cluster(entry_count=2, has_metrics=True) as cluster:
        exported_names = set()
        for node in cluster.nodes:
            assert [fetch_metrics_route(node, path)[0] for path in ("/health", "/live")] == [200, 200]
            families = text_string_to_metric_families(fetch_metrics_route(node, "/metrics")[1])
            exported_names |= {sample.name for family in families for sample in family.samples}
        used_names = set(re.findall(r"stagewire_\w+", (DEPLOY_DIRECTORY / "alerts.yml").read_text()))
        assert used_names and used_names - exported_names == set()

        config = replace(CONFIG, model=replace(CONFIG.model, backend=HANGING_LOAD_BACKEND))
        loading_stage = cluster.start_node(cluster.create_stage_spec(0), config=config)
        cluster.wait_until(
            lambda: loading_stage.node_id and fetch_metrics_route(loading_stage, "/health")[0] == 503, "503", 30
        )
        assert "loading the weights of stage 0" in fetch_metrics_route(loading_stage, "/health")[1]
        assert fetch_metrics_route(loading_stage, "/live")[0] == 200

        entry = cluster.entries[0]
        cluster.find_stage(0, 1).drain()
        cluster.wait_until(lambda: "vacant" in fetch_metrics_route(entry, "/health")[1], "a vacancy", timeout_s=30)
        status, body = fetch_metrics_route(entry, "/health")
        assert (status, json.loads(body)["detail"]) == (503, "No pipeline is ready. Pipeline 0: vacant: stage 1.")
        assert fetch_metrics_route(entry, "/live")[0] == 200


@pytest.mark.extended
@pytest.mark.parametrize("arguments", ["check config prometheus.yml", "test rules alerts_test.yml"])
def test_promtool(arguments):
    subprocess.run(["promtool", *arguments.split()], cwd=DEPLOY_DIRECTORY, check=True)


@pytest.mark.extended
def test_systemd_accepts_the_units(tmp_path):
    for path in DEPLOY_DIRECTORY.glob("*.service"):
        (tmp_path / path.name).write_text(path.read_text().replace(EXECUTABLE, sys.executable))
    result = subprocess.run(["systemd-analyze", "verify", *tmp_path.iterdir()], capture_output=True, text=True)
    assert (result.returncode, [line for line in result.stderr.splitlines() if "stagewire" in line]) == (0, [])


def expand_unit(role, replacements):
    """Return the arguments and the environment that systemd derives from the role's unit and node.env."""
    unit, variable_file = ((DEPLOY_DIRECTORY / name).read_text() for name in (f"stagewire-{role}.service", "node.env"))
    for pattern, replacement in replacements.items():
        unit, variable_file = (re.sub(pattern, replacement, text) for text in (unit, variable_file))
    assignments = [*re.findall(r"^Environment=(.*)", unit, re.MULTILINE), *shlex.split(variable_file, comments=True)]
    variables = dict(assignment.split("=", 1) for assignment in assignments)
    command = string.Template(re.findall(rf"^ExecStart={EXECUTABLE} (.*)", unit, re.MULTILINE)[0]).substitute(variables)
    return build_command(*command.split(), **variables)


@pytest.mark.extended
def test_the_installation_steps_and_unit_commands_start_an_https_cluster(tmp_path):
    """Runs each unit's command directly, because a test cannot assume that systemd is the init system."""
    scripts = re.findall(r"```sh\n(.*?)```", (ROOT / "docs/operations.md").read_text(), re.DOTALL)
    create_secrets, _, check_cluster = map(textwrap.dedent, scripts[:3])

    def run_script(script):
        function = f'stagewire() {{ {shlex.quote(sys.executable)} -m stagewire "$@"; }}\n'
        environment = build_command(ENTRY_HOST="localhost")["env"]
        return subprocess.run(["bash", "-ec", function + script], cwd=tmp_path, env=environment, capture_output=True)

    assert run_script(create_secrets).returncode == 0
    with contextlib.closing(PortAllocator()) as ports, contextlib.closing(ProcessGroup()) as group:
        seed_port, http_port = ports.allocate_port(), ports.allocate_port()
        processes = {}
        for index, role in enumerate(["entry"] * 3 + ["stage"] * 8):
            fixed_ports = {"7001": seed_port, "8000": http_port} if index == 0 else {}
            replacements = {
                "SEEDS=.*": f"SEEDS=127.0.0.1:{seed_port}",
                r"192\.0\.2\.10:(\d+)": lambda match, fixed_ports=fixed_ports: (
                    f"127.0.0.1:{fixed_ports.get(match[1]) or ports.allocate_port()}"
                ),
                "/etc/stagewire": str(tmp_path),
                "%[SC]": str(tmp_path / str(index)),
            }
            command, log_path = expand_unit(role, replacements), tmp_path / f"{index}.log"
            with log_path.open("wb") as log_file:
                processes[log_path] = group.start_process(command["args"], env=command["env"], stderr=log_file)

        def wait_until(predicate):
            LocalCluster().wait_until(predicate, "the cluster", timeout_s=60)

        def has_event(log_path, name):
            return any(event["event"] == name for event in read_events(log_path))

        check_cluster = check_cluster.replace(":8000", f":{http_port}")
        wait_until(lambda: all(has_event(log_path, "node_started") for log_path in processes))
        wait_until(
            lambda: (result := run_script(check_cluster)).returncode == 0 and b"Healthy: 1 of 1" in result.stdout
        )
        for process in processes.values():
            os.kill(process.pid, signal.SIGHUP)  # ExecReload.
        wait_until(lambda: all(has_event(log_path, "cluster_keys_reloaded") for log_path in processes))
        for process in processes.values():
            process.terminate()
        assert [process.wait(30) for process in processes.values()] == [0] * 11  # Restart=on-failure leaves them down.
