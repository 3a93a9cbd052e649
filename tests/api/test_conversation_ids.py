"""Which requests share a cache namespace, given what real clients send."""

import json

import pytest

from stagewire.api.api_keys import API_KEYS_VARIABLE, load_api_keys
from stagewire.api.authentication import Caller
from stagewire.api.conversation_ids import CONVERSATION_FIELDS, CONVERSATION_HEADERS, read_conversation_headers
from stagewire.api.parsing import parse_generation_request
from tests.support.http_api import CONFIG, MODEL, OTHER_API_KEY


async def get_namespace(api, headers=None, **fields):
    response = await api.session.post("/v1/completions", json={"prompt": "Hi", **fields}, headers=headers)
    assert response.status == 200
    return (await api.service.submissions.get()).record.cache_namespace


async def test_each_header_names_a_namespace(api):
    for name in CONVERSATION_HEADERS:
        expected = await get_namespace(api, {name: "a"})
        assert await get_namespace(api, {name.lower(): "a"}) == expected != await get_namespace(api, {name: "b"})


async def test_equal_ids_under_different_names_share_nothing(api):
    """Applications that count their sessions and their chats from 1 send such ids for different people."""
    variants = [
        *({"headers": {name: "1"}} for name in CONVERSATION_HEADERS),
        *({name: "1"} for name in (*CONVERSATION_FIELDS, "prompt_cache_key")),
        *({"session_id": first, "chat_id": second} for first, second in [(1, 1), (1, 2), (2, 1)]),
        *({"headers": {"X-Session-Id": first, "X-Conversation-Id": second}} for first, second in ["12", "21"]),
    ]
    assert len({await get_namespace(api, **variant) for variant in variants}) == len(variants)


@pytest.mark.parametrize("name", CONVERSATION_FIELDS)
async def test_each_field_names_a_namespace(api, name):
    namespaces = [await get_namespace(api, **{name: value}) for value in ("a", "a", "b", 7, 7)]
    assert namespaces[0] == namespaces[1] != namespaces[2] != namespaces[3] == namespaces[4]


@pytest.mark.parametrize("value", ["", None, False, {}, []])
async def test_field_without_an_id_shares_nothing(api, value):
    assert await get_namespace(api, session_id=value) != await get_namespace(api, session_id=value)


async def test_empty_header_shares_nothing(api):
    assert await get_namespace(api, {"X-Session-Id": ""}) != await get_namespace(api, {"X-Session-Id": ""})


async def test_equal_id_shares_nothing_across_keys_users_salts_or_other_ids(api):
    headers = {"X-Session-Id": "a"}
    variants = [{}, {"user": "ada"}, {"cache_salt": "secret"}, {"chat_id": "b"}, {"prompt_cache_key": "b"}]
    namespaces = {await get_namespace(api, headers, **fields) for fields in variants}
    namespaces.add(await get_namespace(api, {**headers, "Authorization": f"Bearer {OTHER_API_KEY}"}))
    assert len(namespaces) == len(variants) + 1


async def test_header_applies_only_to_its_own_request(api):
    await get_namespace(api, {"X-Session-Id": "a"})
    assert await get_namespace(api) != await get_namespace(api)


def test_header_bytes_that_are_not_utf8_stay_distinct():
    first, second = (read_conversation_headers({"X-Session-Id": value}) for value in ("\udcfe", "\udcff"))
    assert len({value.encode() for value in first | second}) == 2


def test_only_a_personal_key_shares_its_cache_between_conversations(tmp_path):
    path = tmp_path / "keys.toml"
    tables = (f'[keys.{name}]\nkey = "sk-{index:016}"\n' for index, name in enumerate(("team", "ada", "bob")))
    path.write_text(next(tables) + "".join(f"{table}personal = true\n" for table in tables))
    team, ada, bob = map(Caller, load_api_keys({f"{API_KEYS_VARIABLE}_FILE": str(path)}))

    def create_namespace(caller, **fields):
        body = json.dumps({"prompt": "Hi", **fields}).encode()
        parsed = parse_generation_request(body, None, MODEL.backend, MODEL.tokenizer, CONFIG)
        return caller.create_cache_namespace(parsed, "request-id")

    assert create_namespace(team) == "request-id"
    assert create_namespace(ada) == create_namespace(ada, session_id="a") == create_namespace(ada, prompt_cache_key="b")
    others = {create_namespace(bob), create_namespace(ada, cache_salt="a"), create_namespace(ada, user="a")}
    assert len(others | {create_namespace(ada), "request-id"}) == 5
