"""The files in deploy/, the probes that they use, and the installation steps of docs/operations.md."""

import contextlib
import json
import os
import random
import re
import shlex
import shutil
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

from stagewire.client import Client
from stagewire.config import ComputeConfig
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
            exported_names |= set(re.findall(r"^# TYPE (\w+)", fetch_metrics_route(node, "/metrics")[1], re.MULTILINE))
        used_names = set(re.findall(r"stagewire_\w+", (DEPLOY_DIRECTORY / "alerts.yml").read_text()))
        assert used_names and used_names - exported_names == set()

        config = replace(CONFIG, model=replace(CONFIG.model, backend=HANGING_LOAD_BACKEND))
        loading_stage = cluster.start_node(cluster.create_stage_spec(0), config=config)
        cluster.wait_until(
            lambda: loading_stage.node_id and "loading" in fetch_metrics_route(loading_stage, "/health")[1],
            "a load",
            30,
        )
        status, body = fetch_metrics_route(loading_stage, "/health")
        assert status == 503 and "loading the weights of stage 0" in body
        assert fetch_metrics_route(loading_stage, "/live")[0] == 200

        entry = cluster.entries[0]
        cluster.find_stage(0, 1).drain()
        cluster.wait_until(lambda: "vacant" in fetch_metrics_route(entry, "/health")[1], "a vacancy", timeout_s=30)
        status, body = fetch_metrics_route(entry, "/health")
        assert (status, json.loads(body)["detail"]) == (503, "No pipeline is ready. Pipeline 0: vacant: stage 1.")
        assert fetch_metrics_route(entry, "/live")[0] == 200


def read_metrics(node):
    families = text_string_to_metric_families(fetch_metrics_route(node, "/metrics")[1])
    return {sample.name: sample.value for family in families for sample in family.samples}


def test_the_metrics_of_stages_identify_a_slow_machine():
    def get_node_config(spec):
        return replace(CONFIG, compute=ComputeConfig(delay_ms=50 if spec.stage_index == 1 else 1))

    with create_cluster(entry_count=2, has_metrics=True, get_node_config=get_node_config) as cluster:
        with Client(cluster.entry_urls, cluster.api_key) as client:
            list(client.stream_completion("Hello " * 500, max_tokens=20, ignore_eos=True))
        fast, slow = map(read_metrics, cluster.get_ready_pipelines()[0])
        assert 0 < fast["stagewire_pass_seconds"] < 0.04 < slow["stagewire_pass_seconds"]
        assert fast["stagewire_link_activation_seconds"] > 0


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


@pytest.mark.parametrize("role", ["entry", "stage"])
def test_unit_outlives_an_out_of_memory_kill_of_a_child_process(role):
    assert "OOMPolicy=continue" in (DEPLOY_DIRECTORY / f"stagewire-{role}.service").read_text().splitlines()


def replace_patterns(text, replacements):
    for pattern, replacement in replacements.items():
        text = re.sub(pattern, replacement, text)
    return text


def expand_unit(role, replacements):
    """Return the arguments and the variables that systemd derives from the role's unit and node.env."""
    paths = [DEPLOY_DIRECTORY / name for name in (f"stagewire-{role}.service", "node.env")]
    unit, variable_file = (replace_patterns(path.read_text(), replacements) for path in paths)
    assignments = [*re.findall(r"^Environment=(.*)", unit, re.MULTILINE), *shlex.split(variable_file, comments=True)]
    variables = dict(assignment.split("=", 1) for assignment in assignments)
    command = string.Template(re.findall(r"^ExecStart=(.*)", unit, re.MULTILINE)[0]).substitute(variables)
    return command.split(), variables


@pytest.mark.extended
def test_the_installation_steps_and_unit_commands_start_an_https_cluster(tmp_path):
    """Runs the page's commands, with a loopback address for each machine and its directories under `tmp_path`.

    Each unit's command runs directly, because a test cannot assume that systemd is the init system.
    """
    network = f"127.{random.randrange(1, 255)}.{random.randrange(255)}."
    replacements = {"/(opt|etc|usr/local)/": rf"{tmp_path}/\1/", r"192\.0\.2\.": network}
    page = replace_patterns((ROOT / "docs/operations.md").read_text().partition("## Size")[0], replacements)
    install, create_secrets, configure, use_cluster = map(
        textwrap.dedent, re.findall(r"```sh\n(.*?)```", page, re.DOTALL)
    )
    checkout = tmp_path / "checkout"
    for name in ("src", "deploy"):
        shutil.copytree(ROOT / name, checkout / name)
    for name in ("pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, checkout)
    for name in ("usr/local/bin", "etc/systemd/system"):
        (tmp_path / name).mkdir(parents=True)
    (tmp_path / "python3").symlink_to(Path(sys.executable).resolve())
    environment = build_command(PYTHONPATH="", PATH=f"{tmp_path}:{tmp_path}/usr/local/bin:/usr/bin:/bin")["env"]

    def run_script(script, check=True):
        script = re.sub(r"^ *(useradd|editor|systemctl) .*|-g stagewire", "", script, flags=re.MULTILINE)
        return subprocess.run(["bash", "-ec", script], cwd=checkout, env=environment, capture_output=True, check=check)

    def wait_until(predicate):
        LocalCluster().wait_until(predicate, "the cluster", timeout_s=60)

    def has_event(log_path, name):
        return any(event["event"] == name for event in read_events(log_path))

    run_script(install + create_secrets + configure)
    expected_answer = run_script("stagewire reference --config config.toml --chat Hello").stdout.decode()
    assert expected_answer.strip()
    with contextlib.closing(PortAllocator()) as ports, contextlib.closing(ProcessGroup()) as group:
        processes = {}
        for number, role in enumerate(["entry"] * 3 + ["stage"] * 8, start=1):
            machine = {r"192\.0\.2\.10": f"{network}{number}", "%[SC]": str(tmp_path / str(number))}
            arguments, variables = expand_unit(role, replacements={**machine, **replacements})
            with (log_path := tmp_path / f"{number}.log").open("wb") as log_file:
                processes[log_path] = group.start_process(arguments, env=environment | variables, stderr=log_file)
        wait_until(lambda: all(has_event(log_path, "node_started") for log_path in processes))

        *check_lines, proxy_line = use_cluster.strip().split("\n")
        wait_until(lambda: b"Healthy: 1 of 1" in run_script("\n".join(check_lines), check=False).stdout)
        output = run_script("\n".join(check_lines)).stdout.decode()
        assert expected_answer in output
        for url in re.findall(r"Entry URLs: (.*)", output)[0].split(","):
            run_script(f"{check_lines[0]}; SSL_CERT_FILE=tls.crt stagewire status --entries {url}")
        proxy_address = f"127.0.0.1:{ports.allocate_port()}"
        script = "\n".join([*check_lines[:2], f"exec env {proxy_line} --http {proxy_address}"])
        group.start_process(["bash", "-ec", script], cwd=checkout, env=environment)
        script = f"{check_lines[0]}; stagewire chat --entries {proxy_address} Hello"
        wait_until(lambda: expected_answer.encode() in run_script(script, check=False).stdout)

        for process in processes.values():
            os.kill(process.pid, signal.SIGHUP)  # ExecReload.
        wait_until(lambda: all(has_event(log_path, "cluster_keys_reloaded") for log_path in processes))
        for process in processes.values():
            process.terminate()
        assert [process.wait(30) for process in processes.values()] == [0] * 11  # Restart=on-failure leaves them down.
