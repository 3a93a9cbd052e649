"""`stagewire forget`, and what clients and operators see before it, against real processes."""

import json
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest

from tests.support.commands import assert_error_line, run_command
from tests.support.http_api import API_KEY, compute_reference_text, create_cluster

BODY = {"prompt": "Hello", "max_tokens": 20, "ignore_eos": True, "stream": True}


def send_request(url, body=None, method=None, **headers):
    data = body and json.dumps(body).encode()
    try:
        with urlopen(Request(url, data, {"Authorization": f"Bearer {API_KEY}", **headers}, method=method)) as response:
            return response.status, response.headers, response.read().decode()
    except HTTPError as error:
        with error:
            return error.status, error.headers, error.read().decode()


def test_last_entry_node_continues_a_stream_and_serves_its_status_after_forget():
    with create_cluster() as cluster:
        survivor, *lost_entries = cluster.entries
        addresses = sorted(entry.spec.address for entry in lost_entries)

        def run_forget(*arguments):  # A stage node refers to an entry node.
            seeds = cluster.get_ready_pipelines()[0][0].spec.address
            return run_command("forget", *arguments, "--seeds", seeds, STAGEWIRE_CLUSTER_KEY=cluster.cluster_key)

        def get_status():
            return run_command("status", "--entries", survivor.url, STAGEWIRE_API_KEY=API_KEY).stdout

        prompt_url, headers = f"{survivor.url}/v1/completions", {"Idempotency-Key": "key"}
        _, first_headers, _ = send_request(prompt_url, BODY, **headers)
        status_url = f"{survivor.url}/v1/requests/{first_headers['X-Request-Id']}"
        assert_error_line(run_forget(addresses[0]), addresses[0])
        for entry in lost_entries:
            entry.kill()
        headers |= {"X-Request-Digest": first_headers["X-Request-Digest"], "Last-Event-ID": "9"}
        status, _, text = send_request(prompt_url, BODY, **headers)
        assert (status, text.count("id: "), text.count('"provisional":true')) == (200, 10, 1)
        cluster.wait_until(lambda: f"stagewire forget {' '.join(addresses)}" in get_status(), "the remedy")
        status, _, text = send_request(status_url)
        assert status == 503 and all(word in text for word in (*addresses, "stagewire forget"))

        cluster.wait_until(lambda: "Entry nodes: 1." in get_status(), "the deaths")
        cluster.start_node(cluster.create_entry_spec())
        result = run_forget(*addresses)
        assert (result.returncode, result.stderr, result.stdout.count("Forgot")) == (0, "", 2)
        status, _, text = send_request(status_url)
        assert (status, json.loads(text)["text"]) == (200, compute_reference_text(**BODY))


@pytest.mark.parametrize(("address", "expected_text"), [("host", "host"), ("127.0.0.1:1", "no cluster key")])
def test_invalid_arguments_are_refused(address, expected_text):
    assert_error_line(run_command("forget", address, "--seeds", "127.0.0.1:1"), expected_text)
