"""How a response of the Responses API ends, and what a resume after its ending returns."""

import json

import pytest
from openai.types.responses import Response

from stagewire.api.rendering import create_format, is_event_unknown
from stagewire.entry.records import Outcome
from tests.api.test_streams import FAILURE, open_stream, read_events
from tests.api.test_structured_output import create_state, render_events
from tests.support.http_api import ScriptedState


@pytest.mark.parametrize("event_name", [b"response.failed", b"error"])
async def test_resume_after_a_failure_event_skips_no_token(api, event_name):
    api.service.is_automatic = False
    response = await open_stream(api, "responses")
    state = await api.service.submissions.get()
    state.append_token(1)
    state.set_outcome(FAILURE)
    [event] = [event for event in await read_events(response) if event.name == event_name]
    request_id = state.record.request_id
    path = f"/v1/responses/{request_id}?stream=true&starting_after={json.loads(event.data)['sequence_number']}"
    assert [event.name for event in await read_events(await api.session.get(path))] == [b"error", b""]

    continued = api.service.states[request_id] = ScriptedState(state.record, [])  # As on another entry node.
    continued.append_tokens([1, 2, 3, 4, 5])
    continued.set_outcome(Outcome("completed", "length"))
    response = await api.session.get(path)
    assert response.status == 400
    assert (await response.json())["error"]["code"] == "invalid_cursor"


def test_client_with_later_events_of_a_structured_response_is_recognized():
    stored = create_format(create_state("responses", 6, FAILURE))
    for event in render_events(create_state("responses")):
        if event.event_id is not None:
            assert is_event_unknown(stored, json.loads(event.data)["sequence_number"]) == (event.event_id >= 6)


@pytest.mark.parametrize("token_count", [10, 11])
def test_call_that_a_stop_string_truncates_is_incomplete(token_count):
    state = create_state("responses", token_count, Outcome("completed", "stop"))
    result = Response.model_validate(create_format(state).build_result())
    assert (result.status, result.output[-1].status) == ("incomplete", "incomplete")
    *_, item_event, response_event, _ = render_events(state)
    assert json.loads(item_event.data)["item"]["status"] == "incomplete"
    assert response_event.name == b"response.incomplete"
