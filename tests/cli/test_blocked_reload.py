"""A reload of a secret whose file blocks, as a named pipe or a hung network filesystem does."""

import http.client
import os
import signal
from contextlib import closing

import pytest

from stagewire.transport.keys import generate_cluster_key
from tests.cli.test_nodes import allocate_address, arguments, run_node  # noqa: F401
from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = pytest.mark.extended


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="SIGHUP reads the cluster key file on the event loop")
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
            with expect_symptom(TimeoutError):
                assert connection.getresponse().status == 200
