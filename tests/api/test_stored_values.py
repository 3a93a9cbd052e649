"""Every accepted request can be decoded again, and a stored one that cannot gets an explicit error."""

import json

import msgspec
import pytest
from msgspec.structs import replace

from stagewire.api import fields, parsing
from stagewire.api.json_depth import MAX_JSON_DEPTH, exceeds_depth
from stagewire.entry.records import Outcome, RequestRecord, load_record
from stagewire.model.interface import SamplingParams


@pytest.mark.parametrize("value", ["null", "NULL", "nan", "inf", 2**70, ["null"], {"null": "null"}])
async def test_unusual_value_in_any_field_is_refused_or_stored_decodably(api, value):
    for name in fields.FIELD_TYPES:
        response = await api.session.post("/v1/responses", json={"input": "Hi", "max_tokens": 1, name: value})
        assert response.status in (200, 400, 404), name
        assert response.status == 200 or (await response.json())["error"]["param"] == name
    for state in api.service.states.values():
        assert msgspec.msgpack.decode(msgspec.msgpack.encode(state.record), type=RequestRecord) == state.record


async def test_record_that_does_not_decode_is_refused(api, monkeypatch):
    monkeypatch.setattr(parsing, "_read_sampling", lambda *arguments: SamplingParams(1, temperature=None))
    response = await api.session.post("/v1/completions", json={"prompt": "Hi"})
    assert (response.status, api.service.states) == (400, {})
    assert "temperature" in await response.text()


@pytest.mark.parametrize(("depth", "expected_status"), [(MAX_JSON_DEPTH, 200), (MAX_JSON_DEPTH + 1, 400)])
async def test_echoed_parameter_has_a_depth_limit(api, depth, expected_status):
    tool = {"type": "function", "name": "f", "parameters": {"a": "NESTED"}}
    body = json.dumps({"input": "Hi", "max_tokens": 1, "tool_choice": "none", "tools": [tool], "stream": True})
    body = body.replace('"NESTED"', "[" * (depth - 3) + "]" * (depth - 3))
    response = await api.session.post("/v1/responses", data=body)
    assert response.status == expected_status
    assert ("[DONE]" if expected_status == 200 else "512 levels") in await response.text()


def test_brackets_in_strings_are_not_nesting():
    document = json.dumps([['[["[[', "\\", "{{{"], []]).encode()
    assert (exceeds_depth(document, 1), exceeds_depth(document, 2)) == (True, False)


@pytest.mark.parametrize(
    "field", [b'"metadata":null', b'"echoed_fields":{"tools":%b}' % (b"[" * 980 + b"]" * 980)], ids=["null", "nested"]
)
async def test_invalid_presentation_of_an_earlier_release_gets_an_explicit_error(api, field):
    await api.session.post("/v1/responses", json={"input": "Hi", "max_tokens": 1})
    [(request_id, state)] = api.service.states.items()
    state.record = replace(state.record, presentation=b'{"endpoint":"responses","model":"m",%b}' % field)
    for query in ("", "?stream=true", "?stream=true&starting_after=4"):
        response = await api.session.get(f"/v1/responses/{request_id}{query}")
        assert (response.status, (await response.json())["error"]["code"]) == (422, "invalid_stored_request")
    assert (await api.session.get(f"/v1/requests/{request_id}")).status == 200
    assert (await api.session.delete(f"/v1/responses/{request_id}")).status == 200


async def test_undecodable_record_of_an_earlier_release_reports_its_failure_on_every_route(api):
    api.service.is_automatic = False
    await api.session.post("/v1/responses", json={"input": "Hi", "background": True})
    [(request_id, state)] = api.service.states.items()
    invalid_record = replace(state.record, sampling=SamplingParams(1, temperature=None))
    state.record = load_record(msgspec.msgpack.encode(invalid_record))
    state.set_outcome(Outcome("failed", error_code="generation_failed"))
    for path in ("responses/{}", "responses/{}?stream=true&starting_after=4", "requests/{}", "requests/{}/stream"):
        response = await api.session.get("/v1/" + path.format(request_id))
        assert response.status == 200 and "generation_failed" in await response.text()
    assert (await api.session.delete(f"/v1/responses/{request_id}")).status == 200
