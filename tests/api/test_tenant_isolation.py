"""One caller's backlog, keys and history cost other callers nothing."""

import asyncio
import threading

import msgspec
import pytest
from msgspec.structs import replace

from stagewire.api import body_reader, generation_routes
from stagewire.api.api_keys import KeyPolicy
from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import Outcome
from stagewire.entry.tenancy.fair_share import Usage, UsageTable
from tests.api.test_quotas import QuotaCluster
from tests.support.entry import create_record
from tests.support.http_api import API_KEY, OTHER_API_KEY
from tests.support.transport import wait_until


def test_name_with_two_keys_gets_one_share():
    table, capacity = UsageTable(), 90
    for principal, key_name in [("old", "rotating"), ("new", "rotating"), ("only", "single")]:
        record = replace(create_record("request", principal=principal), key_name=key_name)
        table.set_usage(principal, record, Usage(stream_count=capacity))
    shares = table.compute_shares(record, 3 * capacity, capacity)
    assert shares.key_share == pytest.approx(capacity / 2)


async def test_backlog_of_one_key_leaves_body_budget_for_another_key(api, monkeypatch):
    padding, backlog_count = " " * 100_000, 4
    may_parse, checked_bodies, split_body = threading.Event(), [], generation_routes.split_body
    parse_body = generation_routes.create_record

    def post_prompt(api_key):
        body, headers = '{"prompt": "hello", "max_tokens": 1}' + padding, {"Authorization": f"Bearer {api_key}"}
        return asyncio.ensure_future(api.session.post("/v1/completions", data=body, headers=headers))

    def record_body(headers, content):
        checked_bodies.append(content)
        return split_body(headers, content)

    def parse_body_slowly(*arguments):
        may_parse.wait(60)
        return parse_body(*arguments)

    monkeypatch.setattr(body_reader, "BODY_BUDGET_BYTES", int((backlog_count + 0.5) * len(padding)))
    monkeypatch.setattr(generation_routes, "split_body", record_body)
    monkeypatch.setattr(generation_routes, "create_record", parse_body_slowly)
    tasks = []
    for api_key in [*[API_KEY] * backlog_count, OTHER_API_KEY]:
        checked_bodies.clear()
        tasks.append(post_prompt(api_key))
        await wait_until(lambda: checked_bodies or tasks[-1].done())
    may_parse.set()
    first_response, *_, other_response = await asyncio.gather(*tasks)
    assert first_response.status == 200
    assert other_response.status == 200, await other_response.text()


async def test_usage_report_does_not_grow_with_idle_key_names():
    cluster = QuotaCluster()
    policies = {f"name-{index}": KeyPolicy(max_streams=4, max_tokens_per_minute=10_000) for index in range(300)}
    for _, quotas in cluster._nodes:
        quotas._get_policies = lambda: policies

    async def measure_report_bytes(key_names):
        """Return the size of the report for one request, ten minutes after a request of each of `key_names`."""
        for key_name in key_names:
            (await cluster.submit_request(0, key_name=key_name)).set_outcome(Outcome("completed"))
        for _ in range(600):
            cluster.advance_time(1)
        state = await cluster.submit_request(0, key_name="name-0")
        report_bytes = len(msgspec.msgpack.encode(cluster._reports[0]))
        state.set_outcome(Outcome("completed"))
        return report_bytes

    initial_bytes, final_bytes = await measure_report_bytes(["name-0"]), await measure_report_bytes(policies)
    assert final_bytes <= 2 * initial_bytes
    cluster.advance_time(1)
    assert list(cluster._reports[0].usages) == ["name-0"]  # The periodic report.


async def test_report_of_a_request_omits_the_running_requests_of_other_names():
    cluster = QuotaCluster()
    for _, quotas in cluster._nodes:
        quotas._get_policies = lambda: {name: KeyPolicy(max_streams=1) for name in ("team", "b", "c")}
    for key_name in ("team", "b", "c"):
        await cluster.submit_request(0, key_name=key_name)
    assert list(cluster._reports[0].usages) == ["c"]
    with pytest.raises(OverloadedError):
        await cluster.submit_request(1)


async def test_peer_is_charged_the_whole_first_request_after_each_idle_period():
    cluster = QuotaCluster(max_tokens_per_minute=60)
    for _ in range(3):
        state = await cluster.submit_request(0)
        state.append_tokens([1] * 90)
        state.set_outcome(Outcome("completed"))
        with pytest.raises(OverloadedError) as raised:
            await cluster.submit_request(1)
        assert raised.value.retry_after_s == pytest.approx(41)
        for _ in range(100):
            cluster.advance_time(1)
