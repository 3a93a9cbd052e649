import asyncio
import contextlib
import gc
import ssl

import aiohttp
import pytest
from prometheus_client.parser import text_string_to_metric_families

from stagewire.api.certificate import ServerCertificate
from stagewire.api.metrics import start_metrics_server
from stagewire.entry.errors import OverloadedError, RequestNotFoundError, UnavailableError
from stagewire.entry.records import Outcome
from stagewire.errors import UsageError
from stagewire.launcher.processes import PortAllocator
from tests.support.certificates import write_certificate
from tests.support.http_api import API_KEY, create_session, serve_scripted_api
from tests.support.transport import wait_until

BODY = {"prompt": "Hello", "max_tokens": 3, "stream": True}


def parse_samples(text):
    return {sample.name: sample.value for family in text_string_to_metric_families(text) for sample in family.samples}


@pytest.mark.parametrize("authorization", ["", "Bearer", "Bearer wröng", f"Basic {API_KEY}", f"Bearer {API_KEY}x"])
async def test_every_route_except_the_health_checks_requires_a_key(api, authorization):
    headers = {"Authorization": authorization}
    routes = {
        "GET": "/ /metrics /v1/models /v1/models/synthetic /v1/cluster /v1/cluster/activity /v1/requests/x "
        "/v1/requests/x/stream /v1/responses/x",
        "POST": "/v1/completions /v1/chat/completions /v1/responses /v1/requests/x/cancel /v1/responses/x/cancel",
        "DELETE": "/v1/requests/x /v1/responses/x",
    }
    for method, paths in routes.items():
        for path in paths.split():
            assert (await api.session.request(method, path, headers=headers)).status == 401, path
    for path in ("/health", "/live"):
        assert (await api.session.get(path, headers=headers)).status == 200


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        ({}, 200),
        ({"Host": "localhost:8000", "Origin": "http://localhost:8000", "Sec-Fetch-Site": "same-origin"}, 200),
        ({"Host": "[::1]:8000"}, 200),
        ({"Host": "other.example:8000", "Origin": "http://other.example:8000"}, 403),
        ({"Host": "127.0.0.1.other.example"}, 403),
        ({"Origin": "http://other.example"}, 403),
        ({"Origin": "null"}, 403),
        ({"Sec-Fetch-Site": "cross-site"}, 403),
    ],
)
async def test_without_keys_only_the_local_origin_is_served(headers, expected_status):
    async with serve_scripted_api(api_keys=[]) as api:
        assert (await api.session.post("/v1/completions", json=BODY, headers=headers)).status == expected_status
        assert (await api.session.get("/v1/cluster", headers=headers)).status == expected_status


async def test_invalid_listening_address_is_a_usage_error(api):
    with pytest.raises(UsageError, match="STAGEWIRE_API_KEYS"):
        await serve_scripted_api(api_keys=[], address="0.0.0.0:0").__aenter__()
    with pytest.raises(UsageError, match="already in use"):
        await serve_scripted_api(address=f"127.0.0.1:{api.port}").__aenter__()


@pytest.mark.parametrize(("error_type", "status"), [(OverloadedError, 429), (UnavailableError, 503)])
async def test_refusal_has_retry_after(api, error_type, status):
    api.service.error = error_type("some_code", "Some message.")
    response = await api.session.post("/v1/completions", json=BODY)
    assert (response.status, response.headers["Retry-After"]) == (status, "1")
    assert (await response.json())["error"]["code"] == "some_code"


async def test_retry_after_is_the_rounded_up_delay_of_the_refusal(api):
    api.service.error = OverloadedError("overloaded", "Try later.", retry_after_s=6.2)
    assert (await api.session.post("/v1/completions", json=BODY)).headers["Retry-After"] == "7"


async def test_unexpected_error_is_logged_without_its_message(api):
    api.service.error = RuntimeError("private prompt")
    response = await api.session.post("/v1/completions", json=BODY)
    assert (response.status, [event["event"] for event in api.events]) == (500, ["http_handler_failed"])
    assert "private" not in str(api.events) + await response.text()


async def test_unknown_route_has_an_openai_error_body(api):
    response = await api.session.post("/v1/embeddings", json={})
    assert response.status == 404
    assert "/v1/embeddings" in (await response.json())["error"]["message"]


async def test_health_reports_the_reason(api):
    api.service.health_reason = "no pipeline is ready"
    response = await api.session.get("/health")
    assert (response.status, (await response.json())["reason"]) == (503, "no pipeline is ready")
    assert (await api.session.get("/live")).status == 200


async def test_shutdown_does_not_end_a_stream_cleanly():
    async with contextlib.AsyncExitStack() as exit_stack:
        async with serve_scripted_api() as api:
            api.service.is_automatic = False
            session = await exit_stack.enter_async_context(create_session(api.url))
            response = await session.post("/v1/completions", json=BODY)
        with pytest.raises(aiohttp.ClientError):
            await response.read()


async def test_histograms_count_new_tokens_and_not_replayed_ones(api):
    api.service.is_automatic = False
    response = await api.session.post("/v1/completions", json=BODY)
    state = await api.service.submissions.get()
    for token_id in range(3):
        state.append_token(token_id)
        await response.content.readuntil(b"\n\n")
    state.set_outcome(Outcome("completed", "length"))
    await response.read()
    await (await api.session.get(f"/v1/requests/{state.record.request_id}/stream")).read()
    samples = parse_samples(await (await api.session.get("/metrics")).text())
    assert samples["stagewire_time_to_first_token_seconds_count"] == 1
    assert samples["stagewire_inter_token_latency_seconds_count"] == 2
    assert samples["stagewire_e2e_request_latency_seconds_count"] == 1
    assert (samples["stagewire_num_requests_running"], samples["stagewire_requests_accepted_total"]) == (3, 7)


async def test_metrics_server():
    with contextlib.closing(PortAllocator()) as ports:
        address = f"127.0.0.1:{ports.allocate_port()}"
        stop_server = start_metrics_server(address, lambda: {"kv_cache_usage_perc": 0.25}, lambda: {"status": "ok"})
    async with create_session(f"http://{address}") as session:
        assert parse_samples(await (await session.get("/metrics")).text())["stagewire_kv_cache_usage_perc"] == 0.25
        assert (await session.get("/")).status == 404
    stop_server()


async def test_https_stream(tmp_path):
    write_certificate(path := tmp_path / "server.pem")
    options = {"ssl": ssl.create_default_context(cafile=path), "server_hostname": "localhost"}
    async with serve_scripted_api(certificate=ServerCertificate(path, path)) as api:
        api.service.is_automatic = False
        with pytest.raises(aiohttp.ClientError):
            await api.session.get(f"http://127.0.0.1:{api.port}/live")
        response = await api.session.post("/v1/completions", json=BODY, **options)
        state = await api.service.submissions.get()
        state.append_token(1)
        assert await response.content.readline() == b"id: 0\n"
        state.detach_clients()
        with pytest.raises(aiohttp.ClientError):
            await response.read()


async def test_error_after_a_disconnect_is_not_an_unhandled_exception(api):
    has_started, may_fail, contexts = asyncio.Event(), asyncio.Event(), []

    async def find_request(request_id, principal):
        has_started.set()
        await may_fail.wait()
        raise RequestNotFoundError("request_not_found", "No such request.")

    api.service.find_request = find_request
    asyncio.get_running_loop().set_exception_handler(lambda loop, context: contexts.append(context))
    task = asyncio.ensure_future(api.session.get(f"/v1/requests/cmpl-{'0' * 32}"))
    await has_started.wait()
    task.cancel()
    await wait_until(lambda: len(asyncio.all_tasks()) == 2)  # This test, and the shielded call.
    may_fail.set()
    await wait_until(lambda: len(asyncio.all_tasks()) == 1)
    gc.collect()
    assert not contexts
