"""Utilities for fault scenarios on real processes."""

import asyncio
import contextlib
import json
import os
import re
import time
from http.client import HTTPConnection

import pytest

from stagewire.client import AsyncClient
from stagewire.launcher.event_logs import select_events
from stagewire.testing.checks import RESUME_DEADLINE_S
from stagewire.testing.history import StreamRecord
from stagewire.testing.namespace_network import find_missing_requirement
from stagewire.testing.promises import is_verified, verify_promises
from stagewire.testing.recording import look_up_request
from stagewire.testing.scenario import load_results

requires_network = pytest.mark.skipif(
    find_missing_requirement() is not None, reason=f"network faults need {find_missing_requirement()}"
)


def verify_scenario(scenario, *, exercised=(), error_codes=(), detached_streams=()):
    """Check the promises of a finished scenario, and return its history and events.

    The promises in `exercised` may not be untested. An accepted request may fail only with one of `error_codes`.
    """
    assert scenario.cluster.find_unexpected_exits() == []
    history, events = load_results(scenario.cluster.root_directory)
    history.streams += detached_streams
    history.ends[0].request_count += len(detached_streams)
    verdicts = verify_promises(history, events)
    assert is_verified(verdicts), [verdict for verdict in verdicts if verdict.status != "pass"]
    assert {verdict.promise for verdict in verdicts if verdict.status == "pass"} >= set(exercised)
    assert {stream.error_code for stream in history.accepted_streams} <= {None, *error_codes}
    assert select_events(events, "actor_failed", "unhandled_exception", "http_handler_failed") == []
    return history, events


def print_measurement(text):
    print(f"{text} (load average {os.getloadavg()[0]:.0f})")


def get_longest_wait(history):
    return max(end - start for stream in history.streams for start, end in stream.get_waits())


def wait_for_event(cluster, node, name, timeout_s=30):
    """Return the first event called `name` in the log of `node`."""
    description = f"{name} on {node.log_path.stem}"
    return cluster.wait_until(lambda: select_events(node.read_events(), name), description, timeout_s)[0]


def wait_for_tokens(cluster, load, token_count=500):
    """Wait until the clients have received `token_count` more tokens. The timeout applies to each token."""
    start_count = load.get_progress().token_count
    for count in range(start_count, start_count + token_count):
        cluster.wait_until(lambda count=count: load.get_progress().token_count > count, "a token", RESUME_DEADLINE_S)


def fetch_metric(node, name):
    with contextlib.closing(HTTPConnection(node.spec.metrics_address, timeout=10)) as connection:
        connection.request("GET", "/metrics")
        return float(re.search(rf"^\S*{name} (\S+)$", connection.getresponse().read().decode(), re.MULTILINE)[1])


@contextlib.contextmanager
def open_request(cluster, entry, prompt):
    """Send one streaming request with no retry, and yield its record as soon as the response headers have arrived."""
    record = StreamRecord({"prompt": prompt, "max_tokens": 64, "temperature": 0}, time.time())
    headers = {"Content-Type": "application/json", "Authorization": f"Bearer {cluster.api_key}"}
    with contextlib.closing(HTTPConnection(entry.spec.http_address, timeout=30)) as connection:
        connection.request("POST", "/v1/completions", json.dumps(record.body | {"stream": True}), headers)
        with connection.getresponse() as response:
            if response.status == 200:
                record.accepted_at, record.request_id = time.time(), response.headers["X-Request-Id"]
            else:
                record.outcome, record.http_status, record.ended_at = "rejected", response.status, time.time()
                record.error_code = json.load(response)["error"]["code"]
            yield record


def collect_detached_stream(cluster, record, timeout_s=40):
    """Wait for a request to end, using only lookups, which take nothing over. Then read its tokens into `record`."""

    async def collect_tokens():
        async with AsyncClient(cluster.entry_urls, cluster.api_key) as client, asyncio.timeout(timeout_s):
            while record.stored_text is None:
                await look_up_request(client, record)
                await asyncio.sleep(0.05)
            record.ended_at = time.time()
            async with client.resume_stream(record.request_id) as stream:
                while tokens := await stream.read_tokens():
                    record.token_indexes += [index for index, _ in tokens]
                    record.texts += [text for _, text in tokens]
            record.outcome = "completed"
            record.finish_reason, record.final_text = stream.finish_reason, stream.final_text

    asyncio.run(collect_tokens())
