"""Prompts of token ids, and the routes that count and encode tokens, with the synthetic model."""

import tracemalloc

import pytest
from msgspec.structs import replace

from stagewire.api.errors import ApiError
from stagewire.api.parsing import parse_generation_request
from stagewire.entry.scheduler import ServedModel
from tests.support.http_api import CONFIG, MODEL, OTHER_API_KEY, compute_reference_text, serve_scripted_api

CONTEXT_TOKENS = MODEL.backend.max_context_tokens
MESSAGES = [{"role": "user", "content": "Hello there"}]


async def post_json(api, path, body, **options):
    response = await api.session.post(path, json=body, **options)
    return response.status, await response.json()


@pytest.mark.parametrize("fields", [{"prompt": "Hello there"}, {"messages": MESSAGES}])
async def test_token_ids_give_the_answer_of_their_text(api, fields):
    _, encoded = await post_json(api, "/tokenize", fields)
    assert (encoded["count"], encoded["max_model_len"]) == (len(encoded["tokens"]), CONTEXT_TOKENS)
    for prompt in (encoded["tokens"], [encoded["tokens"]]):
        _, result = await post_json(api, "/v1/completions", {"prompt": prompt, "max_tokens": 4})
        assert result["choices"][0]["text"] == compute_reference_text(max_tokens=4, **fields)


@pytest.mark.parametrize(
    ("prompt", "expected_text"),
    [
        ([1, -1], "index 1"),
        ([[1, 2, MODEL.tokenizer.vocabulary_size]], "index 2"),
        ([2**70], "index 0"),
        ([1, 2.5], "prompt[1]"),
        ([True], "prompt[0]"),
        ([1, "a"], "one list of token ids"),
        ([[1], [2]], "several prompts"),
        ([], "no tokens"),
        ([[]], "no tokens"),
        ([1] * CONTEXT_TOKENS, "context_length_exceeded"),
    ],
    ids=lambda value: str(value)[:30],
)
async def test_invalid_token_ids_are_refused(api, prompt, expected_text):
    status, body = await post_json(api, "/v1/completions", {"prompt": prompt})
    assert (status, body["error"]["param"]) == (400, "prompt")
    assert expected_text in body["error"]["message"]


@pytest.mark.parametrize("last_item", [b"1", b'"a"'])
def test_oversized_list_is_refused_without_being_decoded(last_item):
    body = b'{"prompt": [%b%b]}' % (b"[]," * 1_000_000, last_item)
    tracemalloc.start()
    with pytest.raises(ApiError):
        parse_generation_request(body, None, MODEL.backend, MODEL.tokenizer, CONFIG)
    _, peak_bytes = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak_bytes < 5 * len(body)


async def test_token_ids_reach_only_the_cache_of_their_key_and_user(api):
    namespaces = []
    for prompt, headers in [("badefi", {}), ([18], {}), ([18], {"Authorization": f"Bearer {OTHER_API_KEY}"})]:
        await post_json(api, "/v1/completions", {"prompt": prompt, "user": "a", "max_tokens": 1}, headers=headers)
        namespaces.append((await api.service.submissions.get()).record.cache_namespace)
    assert namespaces[0] == namespaces[1] != namespaces[2]


async def test_token_ids_need_a_model_id_with_one_tokenizer(monkeypatch):
    configs = (replace(CONFIG, model=replace(CONFIG.model, name=name, aliases=("both",))) for name in ("new", "old"))
    models = list(map(ServedModel.load, configs))
    monkeypatch.setattr(type(models[0].backend), "shares_tokenizer", lambda backend, fingerprint: False)
    async with serve_scripted_api(models=models) as api:
        for prompt, model_id, expected in [([1], "old", 200), ("a", "both", 200), ([1], "both", 400), ([1], None, 400)]:
            body = {"prompt": prompt, "model": model_id, "max_tokens": 1}
            assert (await post_json(api, "/v1/completions", body))[0] == expected


@pytest.mark.parametrize("path", ["/v1/responses/input_tokens", "/v1/messages/count_tokens"])
async def test_count_may_exceed_the_context_within_a_bound(api, path):
    def create_body(word_count):
        return {"input" if "responses" in path else "messages": [{"role": "user", "content": "a " * word_count}]}

    assert (await post_json(api, path, create_body(CONTEXT_TOKENS)))[1]["input_tokens"] == CONTEXT_TOKENS + 3
    status, body = await post_json(api, path, create_body(2 * CONTEXT_TOKENS))
    assert status == 400 and f"context length is {CONTEXT_TOKENS} " in body["error"]["message"]
    assert api.service.submissions.empty()


@pytest.mark.parametrize("path", ["/tokenize", "/detokenize", "/v1/responses/input_tokens", "/tokenizer_info"])
async def test_tokenizer_route_needs_a_key_and_a_known_model(api, path):
    method, options = ("GET", {"params": {"model": "x"}}) if "info" in path else ("POST", {"json": {"model": "x"}})
    assert (await api.session.request(method, path, headers={"Authorization": ""}, **options)).status == 401
    assert (await api.session.request(method, path, **options)).status == 404
