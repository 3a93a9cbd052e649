"""Slow schema compilations delay neither other users' schemas nor requests without one."""

import asyncio
import threading

import pytest
from msgspec.structs import replace

from stagewire.api import compilation_queue, submission
from stagewire.api.compilation_queue import MAX_COMPILATIONS, MAX_COMPILATIONS_PER_USER, CompilationQueue
from stagewire.entry.errors import OverloadedError
from stagewire.model.chat import TrialAbortedError
from tests.support.transport import wait_until


@pytest.fixture
def release():
    yield (event := threading.Event())
    event.set()


def compile_expensive_schema(trial_cpu_time_s=None):
    if trial_cpu_time_s is not None:
        raise TrialAbortedError
    return "expensive"


@pytest.fixture
def compile_slowly(release):
    return lambda *limit: compile_expensive_schema(*limit) and release.wait()


@pytest.mark.parametrize(("slow_users", "other_key"), [("aaaaaaaa", "first"), ("abcdefgh", "second")])
async def test_backlog_of_one_user_or_key_leaves_a_compiler_for_another(release, compile_slowly, slow_users, other_key):
    queue = CompilationQueue()
    tasks = [asyncio.create_task(queue.run_compilation("first", user, compile_slowly)) for user in slow_users]
    await asyncio.sleep(0)
    assert await asyncio.wait_for(queue.run_compilation(other_key, "other", lambda: "grammar"), 60) == "grammar"
    release.set()
    assert all(await asyncio.gather(*tasks))


@pytest.mark.parametrize(("slow_keys", "other_key"), [("aa", "a"), ("aabb", "c")])
async def test_trivial_schema_does_not_wait_for_callers_without_a_user(
    monkeypatch, release, compile_slowly, slow_keys, other_key
):
    monkeypatch.setattr(compilation_queue, "QUEUE_TIMEOUT_S", 0.01)
    queue = CompilationQueue()
    tasks = [asyncio.create_task(queue.run_compilation(key, "", compile_slowly)) for key in slow_keys]
    await asyncio.sleep(0)
    try:
        assert await queue.run_compilation(other_key, "", lambda *_: "grammar") == "grammar"
    finally:
        release.set()
        await asyncio.gather(*tasks)


async def test_compilation_of_a_disconnected_client_counts_until_it_ends(release):
    queue, started = CompilationQueue(), []

    def record_start(*limit):
        started.append(compile_expensive_schema(*limit))
        release.wait()

    def count_starts(*limit):
        return compile_expensive_schema(*limit) and len(started)

    for _ in range(2 * MAX_COMPILATIONS):
        task = asyncio.create_task(queue.run_compilation("key", "user", record_start))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
    await wait_until(lambda: len(started) >= MAX_COMPILATIONS_PER_USER)
    release.set()
    assert await queue.run_compilation("key", "user", count_starts) == MAX_COMPILATIONS_PER_USER


@pytest.mark.parametrize("keys", ["aa", "abcd"])
async def test_request_that_gets_no_compiler_in_time_is_refused(monkeypatch, release, compile_slowly, keys):
    monkeypatch.setattr(compilation_queue, "QUEUE_TIMEOUT_S", 0.01)
    queue = CompilationQueue()
    tasks = [asyncio.create_task(queue.run_compilation(key, "user", compile_slowly)) for key in keys]
    await asyncio.sleep(0)
    with pytest.raises(OverloadedError, match="schema compiler"):
        await asyncio.wait_for(queue.run_compilation("a", "user", compile_expensive_schema), 20)
    release.set()
    assert all(await asyncio.gather(*tasks))
    assert await queue.run_compilation("a", "user", lambda: "grammar") == "grammar"


async def test_trial_waits_for_one_trial_of_another_users_backlog(release, compile_slowly):
    queue, trials = CompilationQueue(), []

    def compile_backlog(*limit):
        trials.extend(limit)
        return compile_slowly(*limit)

    tasks = [asyncio.create_task(queue.run_compilation("key", user, compile_backlog)) for user in "b" + "a" * 20]
    await asyncio.sleep(0)
    assert await queue.run_compilation("key", "c", lambda *_: len(trials)) == 1
    release.set()
    assert all(await asyncio.gather(*tasks))


async def test_parser_thread_is_free_while_a_schema_compiles(api, monkeypatch, release):
    parse_request, is_compiling = submission.parse_generation_request, threading.Event()

    def compile_grammar():
        is_compiling.set()
        release.wait()
        return 'start: "a"'

    def parse_with_schema(*arguments, **options):
        assert options["is_compilation_deferred"]
        parsed = parse_request(*arguments, **options)
        return replace(parsed, compile_grammar=compile_grammar) if parsed.user == "slow" else parsed

    monkeypatch.setattr(submission, "parse_generation_request", parse_with_schema)
    body = {"prompt": "Hello", "max_tokens": 1, "session_id": "x" * 20_000}
    slow_post = asyncio.ensure_future(api.session.post("/v1/completions", json=body | {"user": "slow"}))
    await wait_until(is_compiling.is_set)
    assert (await api.session.post("/v1/completions", json=body)).status == 200
    release.set()
    assert api.service.states[(await slow_post).headers["X-Request-Id"]].record.sampling.grammar == 'start: "a"'
