"""Single node processes: start-up errors, signals, metrics and HTTPS."""

import contextlib
import http.client
import json
import os
import re
import signal
import socket
import ssl
import subprocess

import pytest

from stagewire.api.api_keys import generate_api_key
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.launcher.processes import PortAllocator
from stagewire.transport.keys import generate_cluster_key
from tests.support.certificates import write_certificate
from tests.support.commands import assert_error_line, build_command, run_command

KEY = {"STAGEWIRE_CLUSTER_KEY": generate_cluster_key()}
FAILING_STAGE_SCRIPT = """
from stagewire.cli.main import main
from stagewire.placement.claimant import Claimant
Claimant.start = lambda self: self.call_every(0.001, lambda: 1 / 0)
main()
"""


@pytest.fixture
def allocate_address():
    with contextlib.closing(PortAllocator()) as ports:
        yield lambda: f"127.0.0.1:{ports.allocate_port()}"


@pytest.fixture
def arguments(allocate_address, tmp_path):
    address = allocate_address()
    common = ["--listen", address, "--seeds", f"{address}, {allocate_address()},"]
    return {
        "stage": ["stage", *common],
        "entry": ["entry", *common, "--http", "127.0.0.1:0", "--data-dir", tmp_path / "data"],
    }


@contextlib.contextmanager
def run_node(*arguments, **variables):
    with subprocess.Popen(**build_command(*arguments, **variables), stderr=subprocess.PIPE) as process:
        try:
            yield process, read_event(process, "node_started")
        finally:
            process.kill()


def read_event(process, name):
    return next(event for event in map(json.loads, process.stderr) if event["event"] == name)


def fetch_path(connection, path, headers=None):
    with contextlib.closing(connection):
        connection.request("GET", path, headers=headers or {})
        response = connection.getresponse()
        return response.status, response.read()


@pytest.mark.parametrize(("role", "signal_number"), [("stage", signal.SIGINT), ("entry", signal.SIGTERM)])
def test_node_serves_metrics_and_drains_on_a_signal(arguments, allocate_address, role, signal_number):
    metrics_address = allocate_address()
    with run_node(*arguments[role], "--metrics", metrics_address, **KEY) as (process, started):
        assert (started["role"], started["address"]) == (role, arguments[role][2])
        assert b"membership_live_members" in fetch_path(http.client.HTTPConnection(metrics_address), "/metrics")[1]
        process.send_signal(signal_number)
        read_event(process, "node_stopped")
        assert process.wait() == 0


def test_sighup_reloads_the_key_file(arguments, tmp_path):
    key_path = tmp_path / "cluster.key"
    key_path.write_text(generate_cluster_key())
    with run_node(*arguments["stage"], STAGEWIRE_CLUSTER_KEY_FILE=str(key_path)) as (process, _):
        key_path.write_text(f"{key_path.read_text()}\r\n{generate_cluster_key()}\r\n")
        process.send_signal(signal.SIGHUP)
        assert read_event(process, "cluster_keys_reloaded")["key_count"] == 2


@pytest.mark.parametrize("role", ["stage", "entry"])
def test_sighup_during_start_up_is_a_reload(arguments, tmp_path, role):
    os.mkfifo(config_path := tmp_path / "config.toml")
    command = build_command(*arguments[role], "--config", config_path, **KEY)
    with subprocess.Popen(**command, stderr=subprocess.PIPE) as process:
        try:
            with config_path.open("w"):  # The node waits in `load_config` until this closes.
                process.send_signal(signal.SIGHUP)
            read_event(process, "cluster_keys_reloaded")
            assert process.poll() is None
        finally:
            process.kill()


def test_sighup_reloads_api_keys_and_the_certificate_unless_they_are_invalid(arguments, tmp_path):
    pem_path, keys_path = tmp_path / "server.pem", tmp_path / "api.keys"
    kept_key, removed_key, added_key = api_keys = [letter * 16 for letter in "abc"]
    write_certificate(pem_path)
    keys_path.write_bytes(f"\ufeff# payments\r\n{kept_key}\r\n{removed_key}\r\n".encode())
    tls_arguments = ["--tls-cert", pem_path, "--tls-key", pem_path]
    variables = {**KEY, "STAGEWIRE_API_KEYS_FILE": str(keys_path)}
    with run_node(*arguments["entry"], *tls_arguments, **variables) as (process, started):
        host = started["url"].replace("https://127.0.0.1", "localhost")

        def list_accepted_keys(context):
            accepted_keys = []
            for key in [*api_keys, "#", "payments", ""]:
                connection = http.client.HTTPSConnection(host, context=context)
                if fetch_path(connection, "/v1/models", {"Authorization": f"Bearer {key}"})[0] != 401:
                    accepted_keys.append(key)
            return accepted_keys

        assert list_accepted_keys(ssl.create_default_context(cafile=pem_path)) == [kept_key, removed_key]
        write_certificate(pem_path)
        new_context = ssl.create_default_context(cafile=pem_path)
        keys_path.write_text(f"{kept_key}\n# {removed_key}\n{added_key}\n")
        process.send_signal(signal.SIGHUP)
        read_event(process, "tls_certificate_reloaded")
        assert list_accepted_keys(new_context) == [kept_key, added_key]
        for invalid_text in ("", "# no key", f"team,{removed_key}"):
            keys_path.write_text(invalid_text)
            pem_path.write_text(invalid_text)
            process.send_signal(signal.SIGHUP)
            assert removed_key not in read_event(process, "api_keys_reload_failed")["detail"]
            read_event(process, "tls_certificate_reload_failed")
            assert list_accepted_keys(new_context) == [kept_key, added_key]


def test_status_reports_refused_key_files_of_every_role_and_the_url_of_a_wildcard_address(arguments, tmp_path):
    paths = {"STAGEWIRE_CLUSTER_KEY_FILE": tmp_path / "cluster.key", "STAGEWIRE_API_KEYS_FILE": tmp_path / "api.keys"}
    for path in paths.values():
        path.write_text(key := KEY["STAGEWIRE_CLUSTER_KEY"])
    variables = {name: str(path) for name, path in paths.items()}
    with (
        run_node(*arguments["entry"], "--http", "0.0.0.0:0", **variables) as (entry, started),
        run_node(*arguments["stage"], "--listen", "127.0.0.1:0", **variables) as (stage, _),
    ):
        assert started["url"].startswith("http://127.0.0.1:")

        def wait_for_refused_files(expected_counts):
            def list_refused_files():
                output = run_command("status", "--entries", started["url"], STAGEWIRE_API_KEY=key).stdout
                return re.findall(r"Critical: The (.*) file was refused.* On (\d)", output)

            LocalCluster().wait_until(lambda: list_refused_files() == expected_counts, "the problems", timeout_s=30)

        for text, expected_counts in [("typo", [("API key", "1"), ("cluster key", "2")]), (key, [])]:
            for path in paths.values():
                path.write_text(text)
            for process in (entry, stage):
                process.send_signal(signal.SIGHUP)
            wait_for_refused_files(expected_counts)


@pytest.mark.extended
def test_wildcard_of_another_address_family_publishes_no_url(arguments):
    try:
        socket.create_server(("::1", 0), family=socket.AF_INET6).close()
    except OSError:
        pytest.skip("this machine has no IPv6 loopback address")
    api_key = generate_api_key()
    with run_node(*arguments["entry"], "--http", "[::]:0", STAGEWIRE_API_KEYS=api_key, **KEY) as (_, started):
        url = started["url"].replace("127.0.0.1", "[::1]")
        view = json.loads(run_command("status", "--json", "--entries", url, STAGEWIRE_API_KEY=api_key).stdout)
    assert [member["url"] for member in view["members"]] == [None]


def test_repeated_actor_failure_exits_with_code_1(arguments):
    command = build_command(*arguments["stage"], **KEY)
    command["args"][1:3] = ["-c", FAILING_STAGE_SCRIPT]
    result = subprocess.run(**command, capture_output=True)
    assert result.returncode == 1
    assert "node_failed" in [json.loads(line)["event"] for line in result.stderr.splitlines()]


@pytest.mark.parametrize(
    ("role", "extra_arguments", "expected_message"),
    [
        ("stage", ["--stage", 8], "--stage"),
        ("stage", ["--pipeline", 1], "--pipeline requires --stage"),
        ("stage", ["--stage", 0, "--pipeline", 2**64], "--pipeline must be at most"),
        ("stage", ["--seeds", "localhost"], "--seeds: invalid address 'localhost'"),
        ("stage", ["--listen", "7000"], "--listen: invalid address '7000'"),
        ("stage", ["--site", "x" * 65], "--site"),
        ("stage", ["--config", "missing.toml"], "missing.toml"),
        ("entry", ["--http", "0.0.0.0:0"], "STAGEWIRE_API_KEYS"),
        ("entry", ["--tls-cert", __file__], "given together"),
        ("entry", ["--tls-cert", __file__, "--tls-key", __file__], "expected a PEM certificate"),
    ],
)
def test_invalid_arguments(arguments, role, extra_arguments, expected_message):
    assert_error_line(run_command(*arguments[role], *extra_arguments, **KEY), expected_message)


def test_node_never_starts_without_a_cluster_key(arguments):
    assert_error_line(run_command(*arguments["stage"]), "stagewire keygen")


@pytest.mark.parametrize("option", ["--listen", "--http", "--metrics"])
def test_port_in_use(arguments, option):
    with socket.create_server(("127.0.0.1", 0)) as server:
        address = f"127.0.0.1:{server.getsockname()[1]}"
        assert_error_line(run_command(*arguments["entry"], option, address, **KEY), address)


def test_second_process_on_one_data_directory(arguments, tmp_path):
    with run_node(*arguments["entry"], **KEY):
        assert_error_line(run_command(*arguments["entry"], "--listen", "127.0.0.1:0", **KEY), str(tmp_path))
