"""The priority class of a request, from its key and its fields, as OpenAI's SDK sees it."""

import msgspec
import openai
import pytest

from stagewire.api.api_keys import API_KEYS_VARIABLE, load_api_keys
from stagewire.entry.records import encode_record, load_record
from stagewire.errors import UsageError
from stagewire.pipeline.priority import Priority
from tests.support.entry import create_record
from tests.support.http_api import serve_scripted_api

MESSAGES = [{"role": "user", "content": "Hello"}]
CASES = [
    ("interactive", {}, Priority.INTERACTIVE, None),
    ("interactive", {"service_tier": "auto"}, Priority.INTERACTIVE, "priority"),
    ("interactive", {"service_tier": "default"}, Priority.DEFAULT, "default"),
    ("interactive", {"priority": -100}, Priority.INTERACTIVE, None),
    ("interactive", {"priority": 0}, Priority.DEFAULT, None),
    ("interactive", {"priority": 100, "service_tier": "priority"}, Priority.BATCH, "flex"),
    ("default", {"priority": -100, "service_tier": "priority"}, Priority.DEFAULT, "default"),
    ("default", {"service_tier": "standard_only"}, Priority.DEFAULT, "default"),
    ("default", {"service_tier": "flex"}, Priority.BATCH, "flex"),
    ("default", {"priority": "batch"}, Priority.BATCH, None),
    ("batch", {"service_tier": "priority"}, Priority.BATCH, "flex"),
]


def get_key(name):
    return f"sk-{name[::-1]}-0123456789"


def load_keys(tmp_path, names):
    path = tmp_path / "keys.toml"
    path.write_text("".join(f'[keys.{name}]\nkey = "{get_key(name)}"\npriority = "{name}"\n' for name in names))
    return load_api_keys({f"{API_KEYS_VARIABLE}_FILE": str(path)})


async def test_request_gets_the_class_that_it_asks_for_up_to_that_of_its_key(tmp_path):
    keys = load_keys(tmp_path, ["interactive", "default", "batch"])
    async with serve_scripted_api(keys) as api, openai.AsyncOpenAI(base_url=f"{api.url}/v1", api_key="none") as base:
        for key_name, fields, expected, expected_tier in CASES:
            client, options = (
                base.with_options(api_key=get_key(key_name)),
                {"model": "synthetic", "extra_body": fields},
            )
            chat = await client.chat.completions.create(messages=MESSAGES, max_tokens=2, **options)
            stream = await client.chat.completions.create(messages=MESSAGES, max_tokens=2, stream=True, **options)
            response = await client.responses.create(input="Hello", max_output_tokens=2, **options)
            tiers = {chat.service_tier, response.service_tier, *[chunk.service_tier async for chunk in stream]}
            status = await client.get(f"/requests/{chat.id}", cast_to=object)
            assert (tiers, status["priority"]) == ({expected_tier}, expected.name.lower()), fields
            assert {api.service.states[each.id].record.priority for each in (chat, response)} == {expected}
        for name, value in (("priority", "urgent"), ("service_tier", 1)):
            with pytest.raises(openai.BadRequestError, match=f"Invalid `{name}`"):
                await client.chat.completions.create(model="synthetic", messages=MESSAGES, extra_body={name: value})


def test_unknown_class_of_a_key_is_refused(tmp_path):
    with pytest.raises(UsageError, match=r"Invalid enum value 'urgent' - at `\$.priority`"):
        load_keys(tmp_path, ["urgent"])


def test_stored_record_keeps_its_class_and_an_older_one_has_the_default():
    fields = msgspec.msgpack.decode(
        encode_record(msgspec.structs.replace(create_record("id"), priority=Priority.BATCH))
    )
    assert (fields["priority"], load_record(encode_record(fields)).priority) == (0, Priority.BATCH)
    del fields["priority"]
    assert load_record(encode_record(fields)).priority is Priority.DEFAULT
