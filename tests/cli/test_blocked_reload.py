"""A reload of a secret whose file blocks, as a named pipe or a hung network filesystem does."""

import http.client
import os
import signal
from contextlib import closing

import pytest

from stagewire.transport.keys import generate_cluster_key
from tests.cli.test_nodes import allocate_address, arguments, read_event, run_node  # noqa: F401

pytestmark = pytest.mark.extended


def test_node_answers_while_its_key_file_blocks(arguments, tmp_path):  # noqa: F811
    key_path = tmp_path / "cluster.key"
    key_path.write_text(cluster_key := generate_cluster_key())
    with run_node(*arguments["entry"], STAGEWIRE_CLUSTER_KEY_FILE=str(key_path)) as (process, started):
        key_path.unlink()
        os.mkfifo(key_path)
        process.send_signal(signal.SIGHUP)
        connection = http.client.HTTPConnection(started["url"].removeprefix("http://"), timeout=3)
        with key_path.open("w") as pipe, closing(connection):  # The node's read blocks until the pipe closes.
            pipe.write(cluster_key)
            connection.request("GET", "/live")
            assert connection.getresponse().status == 200


def test_blocked_file_delays_neither_another_secret_nor_a_later_reload(arguments, tmp_path):  # noqa: F811
    key_path, api_keys_path = tmp_path / "cluster.key", tmp_path / "api.keys"
    key_path.write_text(cluster_key := generate_cluster_key())
    api_keys_path.write_text("first-key-of-sufficient-length")
    variables = {"STAGEWIRE_CLUSTER_KEY_FILE": str(key_path), "STAGEWIRE_API_KEYS_FILE": str(api_keys_path)}
    with run_node(*arguments["entry"], **variables) as (process, _):
        for path in (key_path, api_keys_path):
            path.unlink()
            os.mkfifo(path)
        process.send_signal(signal.SIGHUP)
        assert "not read within" in read_event(process, "cluster_keys_reload_failed")["detail"]
        assert "not read within" in read_event(process, "api_keys_reload_failed")["detail"]
        key_path.write_text(cluster_key)
        read_event(process, "cluster_keys_reloaded")  # A late read still applies.
        for path, text in ((key_path, cluster_key), (api_keys_path, "second-key-of-sufficient-length")):
            path.unlink()
            path.write_text(text)
        process.send_signal(signal.SIGHUP)
        assert read_event(process, "api_keys_reloaded")["key_count"] == 1
        process.send_signal(signal.SIGTERM)
        assert process.wait(30) == 0
