"""What one API key can do and see."""

import asyncio
import contextlib
import json
import socket
import tracemalloc

import pytest
from msgspec.structs import replace
from prometheus_client.parser import text_string_to_metric_families

from stagewire.api import connection
from stagewire.api.api_keys import ApiKey, KeyPolicy
from stagewire.entry.records import Outcome
from tests.support.http_api import API_KEY, OTHER_API_KEY, ScriptedState, get_request_id, serve_scripted_api
from tests.support.transport import wait_until

BODY = {"prompt": "Hello", "max_tokens": 3, "ignore_eos": True, "stream": True}
OTHER_HEADERS = {"Authorization": f"Bearer {OTHER_API_KEY}"}
NAMED_KEYS = [ApiKey(API_KEY, "payments", KeyPolicy(weight=2.0, max_streams=1)), ApiKey(OTHER_API_KEY, "search")]


async def test_cache_namespaces_differ_unless_key_and_scope_are_equal(api):
    async def get_namespace(headers=None, **fields):
        await (await api.session.post("/v1/completions", json=BODY | fields, headers=headers)).read()
        return (await api.service.submissions.get()).record.cache_namespace

    scopes = [{}, {"user": "a"}, {"user": "b"}, {"cache_salt": "a"}, {"cache_salt": "b"}]
    scopes += [scope | {"prompt_cache_key": key} for scope in scopes for key in "ab"]
    scopes += [{"store": False}] * 2
    namespaces = [await get_namespace(headers, **scope) for headers in (None, OTHER_HEADERS) for scope in scopes]
    assert len(set(namespaces)) == len(namespaces)
    assert await get_namespace(user="a") == namespaces[1]
    assert await get_namespace(user="b", cache_salt="a") == namespaces[3]
    for index in (1, 3, 5):
        assert await get_namespace(store=False, **scopes[index]) == namespaces[index]


async def test_requests_of_a_name_outlast_the_rotation_of_its_key():
    async with serve_scripted_api(NAMED_KEYS) as api:
        path = f"/v1/requests/{(await api.session.post('/v1/completions', json=BODY)).headers['X-Request-Id']}"
        for name, status in [("search", 404), ("unnamed", 404), ("payments", 200)]:
            api.context.authenticator.set_keys([ApiKey(OTHER_API_KEY, name)])
            assert (await api.session.delete(path, headers=OTHER_HEADERS)).status == status


async def test_unnamed_keys_share_no_request_and_keep_theirs_when_they_get_a_name(api):
    path = f"/v1/requests/{(await api.session.post('/v1/completions', json=BODY)).headers['X-Request-Id']}"
    assert (await api.session.get(path, headers=OTHER_HEADERS)).status == 404
    api.context.authenticator.set_keys(NAMED_KEYS)
    assert (await api.session.get(path)).status == 200


@pytest.mark.parametrize("is_background", [False, True])
async def test_closed_stream_holds_no_limit_unless_it_is_background_and_can_always_be_resumed(is_background):
    policy = KeyPolicy(max_streams=1, max_tokens_per_minute=200)
    async with serve_scripted_api([ApiKey(API_KEY, "editor", policy)]) as api:
        api.service.is_automatic = False
        body = {"input": "Hello", "max_output_tokens": 500, "stream": True, "background": is_background}
        statuses = []
        for _ in range(4):
            await wait_until(lambda: not any(state.subscribers for state in api.service.states.values()))
            async with api.session.post("/v1/responses", json=body) as response:
                statuses.append(response.status)
        assert statuses == [200] + [429 if is_background else 200] * 3
        resumes = [await api.session.get(f"/v1/requests/{request_id}/stream") for request_id in api.service.states]
        assert {response.status for response in resumes} == {200}
        assert (await api.session.post("/v1/responses", json=body)).status == 429


async def test_store_and_background_reach_the_record(api):
    for fields, expected in [
        ({}, (True, False)),
        ({"store": False}, (False, False)),
        ({"background": True}, (True, True)),
    ]:
        await api.session.post("/v1/responses", json={"input": "Hello", "max_output_tokens": 1, **fields})
        record = (await api.service.submissions.get()).record
        assert (record.is_stored, record.is_background) == expected


async def test_revoked_key_finishes_its_open_stream_and_can_do_nothing_else(api):
    api.service.is_automatic = False
    response = await api.session.post("/v1/completions", json=BODY)
    state = await api.service.submissions.get()
    api.context.authenticator.set_keys([])
    for path in ("/v1/models", f"/v1/requests/{state.record.request_id}/stream"):
        assert (await api.session.get(path)).status == 401
    state.set_outcome(Outcome("completed", "stop"))
    assert (await response.read()).endswith(b"data: [DONE]\n\n")


async def test_stream_limit_refuses_a_new_request_and_not_a_retry():
    async with serve_scripted_api(NAMED_KEYS) as api:
        api.service.is_automatic = False
        responses = []
        for idempotency_key in "aab":
            headers = {"Idempotency-Key": idempotency_key}
            responses.append(await api.session.post("/v1/completions", json=BODY, headers=headers))
        statuses = [(response.status, response.headers.get("Retry-After")) for response in responses]
        assert statuses == [(200, None), (200, None), (429, "1")]
        [state] = api.service.states.values()
        assert (state.record.key_name, state.record.weight) == ("payments", 2.0)


async def test_api_port_shows_a_key_only_its_own_usage():
    async with serve_scripted_api(NAMED_KEYS) as api:
        for body, headers in [(BODY, None), (BODY, None), ({}, None), (BODY, OTHER_HEADERS)]:
            await (await api.session.post("/v1/completions", json=body, headers=headers)).read()
        await api.session.get("/v1/models", headers={"Authorization": ""})
        families = text_string_to_metric_families(await (await api.session.get("/metrics")).text())
    samples = [sample for family in families for sample in family.samples if "key_name" in sample.labels]
    assert {(sample.name, *sample.labels.values()): sample.value for sample in samples} == {
        ("stagewire_http_responses_total", "payments", "200"): 2,
        ("stagewire_http_responses_total", "payments", "400"): 1,
        ("stagewire_http_responses_total", "", "401"): 1,
        ("stagewire_prompt_tokens_total", "payments"): 2,
        ("stagewire_generation_tokens_total", "payments"): 6,
        ("stagewire_cached_tokens_total", "payments"): 0,
    }


async def create_long_answer(api):
    api.service.is_automatic = False
    (await api.session.post("/v1/completions", json=BODY)).close()
    state = await api.service.submissions.get()
    state.append_tokens([1] * 30_000)
    return state


def open_unread_stream(api, state):
    client_socket = socket.socket()
    client_socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    client_socket.connect(("127.0.0.1", api.port))
    target = f"/v1/requests/{state.record.request_id}/stream"
    client_socket.sendall(f"GET {target} HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {API_KEY}\r\n\r\n".encode())
    return client_socket


@pytest.mark.parametrize("outcome", [None, Outcome("completed", "length")])
async def test_clients_that_do_not_read_a_long_answer_cost_little_memory(api, outcome):
    state = await create_long_answer(api)
    if outcome:
        state.set_outcome(outcome)
    with contextlib.ExitStack() as exit_stack:
        tracemalloc.start()
        exit_stack.callback(tracemalloc.stop)
        for _ in range(3):
            exit_stack.enter_context(open_unread_stream(api, state))
        response = await api.session.get(f"/v1/requests/{state.record.request_id}/stream")
        while await response.content.readline() != b"id: 29999\n":
            pass
        assert tracemalloc.get_traced_memory()[1] < 3 * 2**20  # The frames of one client have over 5 MiB.
        assert json.loads((await response.content.readline()).removeprefix(b"data: "))["choices"]


async def test_client_that_never_reads_is_disconnected(api, monkeypatch):
    monkeypatch.setattr(connection, "WRITE_TIMEOUT_S", 0.05)
    state = await create_long_answer(api)
    state.append_tokens([1] * 30_000)
    await wait_until(lambda: not state.subscribers)
    with open_unread_stream(api, state):
        async with asyncio.timeout(20):
            while not state.subscribers:
                await asyncio.sleep(0)
        await wait_until(lambda: not state.subscribers)


async def test_resumes_get_at_most_twice_the_stream_limit():
    async with serve_scripted_api([ApiKey(API_KEY, "editor", KeyPolicy(max_streams=1))]) as api:
        api.service.is_automatic, states = False, []
        for _ in range(3):
            async with api.session.post("/v1/completions", json={"prompt": "Hello", "stream": True}):
                states.append(await api.service.submissions.get())
                await wait_until(lambda: states[-1].subscribers)
            await wait_until(lambda: not states[-1].subscribers)
        resumes = [await api.session.get(f"/v1/requests/{state.record.request_id}/stream") for state in states]
        states[2].append_token(1)
        assert await resumes[2].content.readline() == b"id: 0\n"
        assert b'"abandoned"' in await resumes[0].read()
        assert [bool(state.subscribers) for state in states] == [False, True, True]
        assert (await api.session.post("/v1/completions", json=BODY)).status == 429


async def test_takeover_by_a_resume_is_reported_before_the_periodic_report():
    async with serve_scripted_api(NAMED_KEYS) as api:
        await (await api.session.post("/v1/completions", json=BODY)).read()
        record = replace((await api.service.submissions.get()).record, request_id=get_request_id("cmpl-" + "0" * 32))
        api.service.states[record.request_id] = ScriptedState(record, [])  # Another node has accepted it.
        has_reported = asyncio.Event()
        api.context.exchange.register_topic().send_report = has_reported.set
        async with api.session.get(f"/v1/requests/{record.request_id}/stream"):
            await wait_until(has_reported.is_set)


@pytest.mark.parametrize("query", ["stream=true", "stream=true&starting_after=0"])
async def test_request_is_not_abandoned_during_the_lookup_of_its_resume(query):
    async with serve_scripted_api([ApiKey(API_KEY, "editor", KeyPolicy(max_streams=2))]) as api:
        api.service.is_automatic, find_request = False, api.service.find_request
        lookup_started, lookup_ended = asyncio.Event(), asyncio.Event()

        async def submit_and_leave():
            async with api.session.post("/v1/responses", json={"input": "Hello", "stream": True}) as response:
                state = api.service.states[response.headers["X-Request-Id"]]
                await wait_until(lambda: state.subscribers)
            await wait_until(lambda: not state.subscribers)
            return state

        async def find_request_slowly(*arguments, **options):
            lookup_started.set()
            await lookup_ended.wait()
            return await find_request(*arguments, **options)

        states = [await submit_and_leave() for _ in range(4)]
        api.service.find_request = find_request_slowly
        resume = asyncio.ensure_future(api.session.get(f"/v1/responses/{states[0].record.request_id}?{query}"))
        await lookup_started.wait()
        await submit_and_leave()
        lookup_ended.set()
        (await resume).close()
        assert [state.outcome and state.outcome.error_code for state in states] == [None, "abandoned", None, None]
