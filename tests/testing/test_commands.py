"""The commands that start or load a local cluster, on real processes."""

import contextlib
import json
import re
import signal
import socket
import subprocess
import sys
import time

import psutil
import pytest

from stagewire.launcher.processes import PortAllocator
from stagewire.testing.fault_schedule import FAULT_GROUPS
from stagewire.testing.namespace_network import find_missing_requirement

COMMAND = [sys.executable, "-m", "stagewire"]
SMALL_CLUSTER = "--config config.toml --pipelines 1 --entries 2 --spares 0"
SMALL_LOAD = "--warmup 0.5 --streams 6 --prompt-tokens 40 --output-tokens 60 --seed 1 --output run --json"


@pytest.fixture(autouse=True)
def working_directory(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    (tmp_path / "config.toml").write_text("[model]\nstage_count = 2\nactivation_bytes = 1024\n")


def run_command(arguments, expected_code=0):
    result = subprocess.run([*COMMAND, *arguments.split()], capture_output=True, text=True)
    assert result.returncode == expected_code, result.stdout + result.stderr
    return result


def get_statuses(result):
    return {verdict["promise"]: verdict["status"] for verdict in json.loads(result.stdout)["verdicts"]}


def is_alive(process):
    with contextlib.suppress(psutil.NoSuchProcess):
        return process.is_running() and process.status() != psutil.STATUS_ZOMBIE
    return False


@contextlib.contextmanager
def start_up_command():
    arguments = f"up {SMALL_CLUSTER} --http-port 0 --data-dir data".split()
    with subprocess.Popen([*COMMAND, *arguments], stdout=subprocess.PIPE, text=True) as process:
        try:
            output = ""
            while "Ready" not in output:
                line = process.stdout.readline()
                assert line, output
                output += line
            yield process, re.search(r"Entry nodes +(\S+)", output)[1]
        finally:
            process.terminate()


def test_demo_survives_the_kill():
    output = run_command("demo --config config.toml").stdout
    assert re.search(r"Fault gap: \d+ ms over [1-6] interrupted", output)
    assert "PASS" in output


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_up_leaves_no_process(signal_number):
    with start_up_command() as (process, _):
        children = psutil.Process(process.pid).children(recursive=True)
        nodes = [child for child in children if "--listen" in child.cmdline()]
        assert len(nodes) == 4
        nodes[0].suspend()
        process.send_signal(signal_number)
        assert process.wait() == (0 if signal_number == signal.SIGINT else -signal_number)
    deadline = time.monotonic() + 30
    while any(map(is_alive, children)):
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_up_names_a_port_in_use():
    # The second entry node takes the next port, which an outgoing connection may hold in the ephemeral range.
    with (
        contextlib.closing(PortAllocator()) as ports,
        socket.create_server(("127.0.0.1", ports.allocate_port())) as listener,
    ):
        port = listener.getsockname()[1]
        (line,) = run_command(f"up {SMALL_CLUSTER} --http-port {port}", 2).stderr.splitlines()
    assert str(port) in line and "in use" in line


def test_up_names_a_failed_load(tmp_path):
    (tmp_path / "no_weights.py").write_text(
        "from stagewire.model.synthetic import SyntheticBackend\n"
        "class Backend(SyntheticBackend):\n"
        "    def load_stage(self, stage_index):\n"
        "        raise OSError('no weights')\n"
    )
    (tmp_path / "config.toml").write_text("[model]\nbackend = 'no_weights:Backend'\nstage_count = 1\n")
    (line,) = run_command(f"up {SMALL_CLUSTER} --http-port 0", 2).stderr.splitlines()
    assert "stage 0 could not be loaded" in line and "no weights" in line


def test_bench_history_verifies_until_a_token_is_changed(tmp_path):
    with start_up_command() as (_, urls):
        result = run_command(f"bench --entries {urls} --config config.toml --duration 1 --workers 2 {SMALL_LOAD}")
    report = json.loads(result.stdout)["report"]
    assert list(report["outcomes"]) == ["completed"]
    assert get_statuses(result)["epochs"] == "untested"
    assert get_statuses(run_command("verify run --logs data/logs --json"))["epochs"] == "pass"
    history_path = tmp_path / "run/history.jsonl"
    history_path.write_bytes(history_path.read_bytes().replace(b'"texts":[" ', b'"texts":[" x', 1))
    assert get_statuses(run_command("verify run --logs data/logs --json", 1))["output"] == "fail"


@pytest.mark.extended
def test_agents_with_more_state_than_memory_reuse_it_through_a_kill(tmp_path):
    (tmp_path / "config.toml").write_text(
        "[model]\nstage_count = 2\nactivation_bytes = 8192\nkv_bytes_per_token = 8192\nmax_context_tokens = 12000\n"
        f"[compute]\ndelay_ms = 1\n[stage]\nkv_budget_mib = 100\nkv_disk_directory = '{tmp_path}'\n"
    )
    load = "--workload agent --conversations 4 --streams 1 --prompt-tokens 4200 --output-tokens 60"
    faults = "--faults kill --replacement-delay 2 --duration 12 --warmup 1"
    result = run_command(f"chaos --config config.toml --pipelines 2 {faults} {load} --seed 1 --output run --json")
    report = json.loads(result.stdout)["report"]
    assert report["cache_hit_share"] > 0.99 and report["later_turn_first_token"]["count"] >= 4
    assert {path.name for path in tmp_path.iterdir()} == {"config.toml", "run"}


def test_compact_histories_of_two_machines_and_a_fault_list_give_one_report(tmp_path):
    load = "--config config.toml --duration 1 --warmup 0 --streams 3 --compact --cancel-at-end --no-verify"
    with start_up_command() as (_, urls):
        for name in ("first", "second"):
            run_command(f"bench --entries {urls} {load} --prompt-tokens 40 --output {name}")
    fault = {"time": time.time() - 3600, "kind": "external", "node": "127.0.0.1"}
    (tmp_path / "faults.jsonl").write_text(json.dumps(fault))
    result = run_command("verify first second --logs data/logs --fault-list faults.jsonl --json")
    report = json.loads(result.stdout)["report"]
    assert report["faults"]["external"]["touched_count"] == sum(report["outcomes"].values())
    assert report["faults"]["external"]["failed_count"] == 0 < report["error_codes"]["cancelled"]


@pytest.mark.parametrize("command", ["up", "demo"])
def test_local_cluster_commands_do_not_import_the_test_tools(command):
    script = f"import sys, stagewire.cli.{command}; assert 'stagewire.testing' not in sys.modules"
    assert subprocess.run([sys.executable, "-c", script]).returncode == 0


def test_chaos_reports_and_verifies_a_kill():
    faults = "--faults kill --interval 1 --replacement-delay 0 --duration 3"
    result = run_command(f"chaos --config config.toml --pipelines 2 --entries 2 --spares 0 {faults} {SMALL_LOAD}")
    report = json.loads(result.stdout)["report"]
    assert report["faults"]["kill"]["touched_count"] > 0 and report["cpu_us_per_hop"] > 0
    assert get_statuses(result)["resume"] == "pass"
    assert get_statuses(run_command("verify run --json")) == get_statuses(result)
    assert "already holds a run" in run_command("chaos --output run", 2).stderr


@pytest.mark.extended
def test_chaos_exercises_the_refusal(tmp_path):
    with (tmp_path / "config.toml").open("a") as config_file:
        config_file.write("[entry]\nstall_timeout_s = 6\n")
    run_command(f"chaos {SMALL_CLUSTER} --faults kill --interval 1 --replacement-delay 9 --duration 1 {SMALL_LOAD}")
    assert set(get_statuses(run_command("verify run --strict --json")).values()) == {"pass"}


@pytest.mark.extended
@pytest.mark.skipif(bool(find_missing_requirement()), reason=f"needs {find_missing_requirement()}")
def test_chaos_passes_with_every_fault_kind():
    faults = "--faults all --interval 2 --fault-duration 3 --replacement-delay 1"
    result = run_command(f"chaos --config config.toml {faults} {SMALL_LOAD}")
    assert set(json.loads(result.stdout)["report"]["faults"]) == set(FAULT_GROUPS["all"])
