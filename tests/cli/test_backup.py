"""`stagewire backup` of real entry nodes under load, and the restore of one and of all."""

import itertools
import json
import shutil
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.cli.test_forget import send_request
from tests.support.commands import assert_error_line, run_command
from tests.support.http_api import compute_reference_text, create_cluster

BODY = {"prompt": "Hello", "max_tokens": 3, "ignore_eos": True, "temperature": 0}


def test_missing_data_directory_is_refused(tmp_path):
    assert_error_line(run_command("backup", tmp_path / "data", tmp_path / "backup"), "data does not exist")


@pytest.mark.extended
def test_backups_under_load_restore_one_node_and_all(tmp_path):
    request_ids, is_stopping = [], threading.Event()
    with create_cluster() as cluster, ThreadPoolExecutor() as executor:

        def send_prompts(entry):
            while not is_stopping.is_set():
                status, headers, text = send_request(f"{entry.url}/v1/completions", BODY)
                assert status == 200, text
                request_ids.append(headers["X-Request-Id"])

        def read_request(entry, request_id):
            def read_unless_unavailable():
                reply = send_request(f"{entry.url}/v1/requests/{request_id}")
                return None if reply[0] == 503 else reply

            status, _, text = cluster.wait_until(read_unless_unavailable, "a majority")
            return status, json.loads(text).get("text")

        def restore_nodes(entries):
            for entry in entries:
                entry.kill()
            for entry in entries:
                shutil.rmtree(entry.spec.data_directory)
                shutil.copytree(tmp_path / entry.spec.data_directory.name, entry.spec.data_directory)
                cluster.restart_node(entry)
            cluster.wait_until_ready()

        futures = [executor.submit(send_prompts, entry) for entry in cluster.entries]
        try:
            cluster.wait_until(lambda: len(request_ids) >= 30, "answers")
            deleted_id, *saved_ids = request_ids
            for entry in cluster.entries:
                data_directory = entry.spec.data_directory
                result = run_command("backup", data_directory, tmp_path / data_directory.name)
                assert (result.returncode, result.stderr) == (0, "")
        finally:
            is_stopping.set()
        for future in futures:
            future.result()
        assert_error_line(run_command("backup", data_directory, tmp_path / data_directory.name), "already exists")
        assert send_request(f"{entry.url}/v1/requests/{deleted_id}", method="DELETE")[0] == 200
        expected = 200, compute_reference_text(**BODY)

        restore_nodes(cluster.entries[:1])
        for entry, request_id in zip(itertools.cycle(cluster.entries), request_ids[1:]):
            assert read_request(entry, request_id) == expected
        assert [read_request(entry, deleted_id)[0] for entry in cluster.entries] == [404] * 3

        restore_nodes(cluster.entries)
        for entry, request_id in zip(itertools.cycle(cluster.entries), saved_ids):
            assert read_request(entry, request_id) == expected
        assert send_request(f"{cluster.entries[0].url}/v1/completions", BODY)[0] == 200
