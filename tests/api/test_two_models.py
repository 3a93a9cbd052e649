"""The HTTP API of an entry node that serves two models."""

import pytest
from msgspec.structs import replace

from stagewire.api.submission import create_record
from stagewire.entry.scheduler import ServedModel
from tests.support.http_api import CONFIG, serve_scripted_api

OLD = ServedModel.load(replace(CONFIG, model=replace(CONFIG.model, name="old", aliases=("assistant", "legacy"))))
NEW_MODEL_CONFIG = replace(CONFIG.model, name="new", aliases=("assistant",), activation_bytes=64, max_output_tokens=8)
NEW = ServedModel.load(replace(CONFIG, model=NEW_MODEL_CONFIG))


@pytest.fixture
async def api():
    async with serve_scripted_api(models=[NEW, OLD]) as api:
        yield api


@pytest.mark.parametrize(
    ("ranked_models", "fields", "expected"),
    [
        ([NEW, OLD], {}, NEW),
        ([OLD, NEW], {}, OLD),
        ([NEW, OLD], {"model": "assistant"}, NEW),
        ([OLD, NEW], {"model": "assistant"}, OLD),
        ([OLD, NEW], {"model": "new"}, NEW),
        ([NEW, OLD], {"model": "legacy"}, OLD),
        ([NEW, OLD], {"model": "assistant", "max_tokens": 9}, OLD),
    ],
)
async def test_request_uses_the_first_model_that_accepts_it(api, ranked_models, fields, expected):
    api.service.ranked_models = ranked_models
    response = await api.session.post("/v1/completions", json={"prompt": "Hello", "max_tokens": 3} | fields)
    assert (await response.json())["model"] == expected.backend.model_id
    assert api.service.submissions.get_nowait().record.fingerprint == expected.backend.fingerprint


@pytest.mark.parametrize(
    ("fields", "status", "code"),
    [
        ({"model": "other"}, 404, "model_not_found"),
        ({"model": "legacy", "prompt": ""}, 400, "empty_prompt"),
        ({"model": "legacy"}, 503, "model_retiring"),
    ],
)
async def test_refusal_names_its_cause(api, fields, status, code):
    api.service.ranked_models = [NEW]
    response = await api.session.post("/v1/completions", json={"prompt": "Hello"} | fields)
    assert (response.status, (await response.json())["error"]["code"]) == (status, code)


async def test_request_for_a_retiring_model_can_be_resumed(api):
    body, headers = {"model": "legacy", "prompt": "Hello", "max_tokens": 3, "stream": True}, {"Idempotency-Key": "key"}
    await (await api.session.post("/v1/completions", json=body, headers=headers)).read()
    api.service.ranked_models = [NEW]
    response = await api.session.post("/v1/completions", json=body, headers=headers | {"Last-Event-ID": "1"})
    assert "id: 2\n" in await response.text()


async def test_ids_of_both_models_are_listed(api):
    models = (await (await api.session.get("/v1/models")).json())["data"]
    limits = {model["id"]: model["max_output_tokens"] for model in models}
    assert limits == {"new": 8, "assistant": 8, "old": 512, "legacy": 512}
    assert (await api.session.get("/v1/models/legacy")).status == 200


@pytest.mark.parametrize(("model_id", "expected"), [("legacy", "model_retiring"), ("assistant", NEW.backend.model_id)])
async def test_model_that_retires_while_a_body_is_parsed_does_not_get_it(api, monkeypatch, model_id, expected):
    def retire_and_parse(*arguments):
        api.service.ranked_models = [NEW]
        return create_record(*arguments)

    api.service.ranked_models = [OLD, NEW]
    monkeypatch.setattr("stagewire.api.generation_routes.create_record", retire_and_parse)
    body = await (
        await api.session.post("/v1/completions", json={"model": model_id, "prompt": "Hello", "max_tokens": 3})
    ).json()
    assert (body.get("model") or body["error"]["code"]) == expected
