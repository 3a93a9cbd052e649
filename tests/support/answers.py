"""Renders a finished request as an entry node does, without a server."""

import msgspec

from stagewire.api.rendering import create_format, find_last_event_id
from stagewire.client.events import EventParser
from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.requests.request_state import RequestState


def create_state(tokenizer, request, output, request_id="resp_1"):
    """`output` is the `ReferenceOutput` of the parsed `request`."""
    presentation = msgspec.json.encode(request.presentation)
    record = RequestRecord(request_id, "", "", 0, "", request.prompt_ids, request.sampling, presentation)
    state = RequestState(record, tokenizer.create_detokenizer())
    state.append_tokens(output.token_ids, output.logprobs)
    state.set_outcome(Outcome("completed", output.finish_reason))
    return state


def answer_request(model, preferred_text="", **body):
    """`model` is a `TinyModel`."""
    request = model.parse_request(**body)
    return create_state(model.tokenizer, request, model.generate(request, preferred_text))


def build_result(state):
    return msgspec.json.decode(msgspec.json.encode(create_format(state).build_result()))


def render_events(state, last_event_id=None, starting_after=-1):
    last_event_id = find_last_event_id(state.record, last_event_id, starting_after)
    output_format = create_format(state, last_event_id, starting_after)
    indexes = range(0 if last_event_id is None else last_event_id + 1, len(state.texts))
    frames = [output_format.render_opening(), *(output_format.render_token(i, state.texts[i]) for i in indexes)]
    return EventParser().parse_chunk(b"".join(frames) + output_format.render_ending(state.outcome))


def check_resumes(state):
    """Check that each token has one event, and that a resume after it gives the rest of the stream."""
    events = render_events(state)
    positions = [position for position, event in enumerate(events) if event.event_id is not None]
    assert [events[position].event_id for position in positions] == list(range(len(state.texts)))
    for index, position in enumerate(positions):
        assert render_events(state, index) == events[position + 1 :]
