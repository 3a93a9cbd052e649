"""Only requests that may share a cached prefix reuse a compiled grammar, and a DELETE erases it."""

import asyncio
from types import SimpleNamespace

import pytest

from stagewire.api.api_keys import ApiKey
from stagewire.api.authentication import Caller
from stagewire.api.compilation_queue import MAX_COMPILATIONS_PER_USER
from stagewire.api.grammar_cache import GrammarCache
from stagewire.entry.records import RequestRecord, encode_record
from stagewire.model.interface import SamplingParams


class MemorySegmentStore:
    def __init__(self):
        self.namespaces, self.lifetimes_s = {}, set()

    async def find_segments(self, namespace, keys, timeout_s):
        return {key: value for key, value in self.namespaces.get(namespace, {}).items() if key in keys}

    def store_segments(self, namespace, segments, lifetime_s):
        self.namespaces.setdefault(namespace, {}).update(item for item in segments.items() if item[1] is not None)
        self.lifetimes_s.add(lifetime_s)

    def erase_namespace(self, namespace):
        del self.namespaces[namespace]


class CountingCompiler:
    def __init__(self, retention_s=3600):
        self.store, self.compilation_count = MemorySegmentStore(), 0
        self.cache = GrammarCache(self.store, retention_s)

    async def request_grammar(self, principal="key", fingerprint="model", source="a", is_idempotent=False, **fields):
        def compile_grammar(*_):
            self.compilation_count += 1
            return f"start: {source}"

        sampling = SamplingParams(1, grammar=source)
        fields = {"user": "first", "cache_salt": "", "prompt_cache_key": "", "conversation_ids": set()} | fields
        parsed = SimpleNamespace(sampling=sampling, compile_grammar=compile_grammar, **fields)
        caller = Caller(ApiKey(principal))
        request_id = caller.create_request_id("chat", "retry" if is_idempotent else None, b"")
        namespace = caller.create_cache_namespace(parsed, request_id)
        record = RequestRecord(request_id, principal, "", 0.0, fingerprint, [1], sampling, cache_namespace=namespace)
        assert await self.cache.get_grammar(record, parsed, is_idempotent) == f"start: {source}"


@pytest.mark.parametrize("name", ["principal", "fingerprint", "source", "user", "cache_salt", "prompt_cache_key"])
async def test_grammar_is_reused_only_by_an_equal_caller(name):
    compiler = CountingCompiler()
    for options, expected_count in (({}, 1), ({}, 1), ({name: "other"}, 2), ({name: "other"}, 2)):
        await compiler.request_grammar(**options)
        assert compiler.compilation_count == expected_count


async def test_callers_without_a_user_share_a_grammar_only_within_a_conversation_or_a_retry():
    compiler = CountingCompiler()
    for expected_count in (1, 2):
        await compiler.request_grammar(user="")
        assert (compiler.compilation_count, compiler.store.namespaces) == (expected_count, {})
    cases = [{"conversation_ids": {"a"}}, {"conversation_ids": {"b"}}, {"is_idempotent": True}]
    for expected_count, options in enumerate(cases, 3):
        await compiler.request_grammar(user="", **options)
        await compiler.request_grammar(user="", **options)
        assert compiler.compilation_count == expected_count


async def test_queued_requests_reuse_a_compilation_that_ends_meanwhile():
    compiler = CountingCompiler()
    await asyncio.gather(*(compiler.request_grammar() for _ in range(40)))
    assert compiler.compilation_count <= 2 * (MAX_COMPILATIONS_PER_USER + 1)


@pytest.mark.parametrize(("retention_s", "expected_lifetime_s"), [(3600, 60), (5, 5)])
async def test_grammar_expires_and_is_erased_with_its_key(retention_s, expected_lifetime_s):
    compiler = CountingCompiler(retention_s)
    await compiler.request_grammar(cache_salt="secret")
    compiler.cache.erase_grammars("key")
    assert (compiler.store.namespaces, compiler.store.lifetimes_s) == ({}, {expected_lifetime_s})


def test_finished_record_has_no_grammar_and_keeps_its_digest():
    record = RequestRecord("id", "key", "", 0.0, "model", [1], SamplingParams(1, grammar='start: "secret"'))
    finished = record.drop_prompt(record.compute_digest())
    assert b"secret" not in encode_record(finished) and finished.compute_digest() == record.compute_digest()
