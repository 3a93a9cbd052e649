"""A long prompt reuses the token ids of earlier turns, but only those of its own namespace."""

import pytest

from stagewire.api.body_reader import SMALL_BODY_BYTES
from stagewire.entry.errors import OverloadedError
from tests.support.http_api import CONFIG, MODEL, OTHER_API_KEY

FIRST_TURN = [{"role": "user", "content": "word" + " " * SMALL_BODY_BYTES + "end"}]
SECOND_TURN = [*FIRST_TURN, {"role": "assistant", "content": "answer"}, {"role": "user", "content": "more"}]


async def send_turn(api, messages=FIRST_TURN, headers=None, **fields):
    body = {"messages": messages, "max_tokens": 1, "session_id": "a", **fields}
    response = await api.session.post("/v1/chat/completions", json=body, headers=headers)
    if response.status != 200:
        return None
    record = (await api.service.submissions.get()).record
    assert record.prompt_ids == MODEL.tokenizer.encode_chat(messages)
    return record


async def test_next_turn_reuses_the_earlier_messages(api):
    first, second = await send_turn(api), await send_turn(api, SECOND_TURN, store=False)
    assert api.service.segment_store.found_counts == [0, 2]
    assert api.service.segment_store.lifetimes_s == [CONFIG.entry.retention_s, 60]
    short = await send_turn(api, SECOND_TURN[-1:])
    assert first.cache_namespace == second.cache_namespace == short.cache_namespace


@pytest.mark.parametrize(
    "options", [{"session_id": "b"}, {"user": "b"}, {"headers": {"Authorization": f"Bearer {OTHER_API_KEY}"}}]
)
async def test_other_namespace_finds_nothing(api, options):
    await send_turn(api)
    await send_turn(api, **options)
    assert api.service.segment_store.found_counts == [0, 0]


async def test_request_without_a_namespace_does_not_use_the_store(api):
    assert await send_turn(api, session_id=None)
    assert not (api.service.segment_store.found_counts or api.service.segment_store.lifetimes_s)


async def test_deleted_prompt_is_erased_and_unreachable(api):
    deleted = await send_turn(api)
    assert (await api.session.delete(f"/v1/requests/{deleted.request_id}")).status == 200
    await send_turn(api)
    assert api.service.segment_store.erased_namespaces == [f"grammars:{deleted.principal}", deleted.cache_namespace]
    assert api.service.segment_store.found_counts == [0, 0]


async def test_refused_prompt_is_not_stored(api):
    api.service.error = OverloadedError("overloaded", "Full.", 1.0)
    assert await send_turn(api) is None
    assert not api.service.segment_store.segments
