"""The request's fields in a response object."""

import json

import msgspec
import pytest

from stagewire.api.errors import ApiError
from stagewire.api.rendering import create_format
from tests.api.test_parsing import parse_request
from tests.api.test_structured_output import EVENT_ADAPTER, SYNTAX, create_state, render_events


def create_response_state(**echoed_fields):
    presentation = parse_request({"input": "Hello", "instructions": "Be brief."}).presentation
    presentation = msgspec.structs.replace(
        presentation, syntax=SYNTAX, echoed_fields=presentation.echoed_fields | echoed_fields
    )
    state = create_state("responses")
    state.record = msgspec.structs.replace(state.record, presentation=msgspec.json.encode(presentation))
    return state


def test_response_has_the_instructions():
    assert create_format(create_response_state()).build_result()["instructions"] == "Be brief."


def test_token_before_the_first_item_does_not_repeat_the_tools():
    tools = [{"type": "function", "name": "f", "description": "d" * 10_000}]
    events = render_events(create_response_state(tools=tools))
    assert (events[2].event_id, EVENT_ADAPTER.validate_json(events[2].data).type) == (0, "response.in_progress")
    assert len(events[2].data) < 1000
    assert [json.loads(events[index].data)["response"]["tools"] for index in (0, 1, -2)] == [tools] * 3


def test_stored_instructions_are_bounded_by_the_token_count():
    instructions = "word       " * 30_000
    parsed = parse_request({"input": "Hello", "instructions": instructions})
    assert parsed.presentation.echoed_fields["instructions"] == instructions
    with pytest.raises(ApiError, match="`instructions` has 330000 characters"):
        parse_request({"input": "Hello", "instructions": " " * len(instructions)})
