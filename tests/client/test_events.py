import pytest
from hypothesis import given
from hypothesis import strategies as st

from stagewire.client import ProtocolError
from stagewire.client.events import EventOrder, EventParser
from tests.support.scripted_entry import ALL_FRAMES, DONE_FRAME

BODY = b"".join(ALL_FRAMES)


@given(st.lists(st.integers(0, len(BODY))).map(sorted))
def test_events_do_not_depend_on_chunk_boundaries(offsets):
    parser = EventParser()
    chunks = [BODY[start:end] for start, end in zip([0, *offsets], [*offsets, len(BODY)], strict=True)]
    events = [event for chunk in chunks for event in parser.parse_chunk(chunk)]
    assert [event.raw for event in events] == ALL_FRAMES
    assert [event.event_id for event in events] == [None, 0, 1, 2, 3, 4, None, None]


def test_comments_are_not_data():
    (event,) = EventParser().parse_chunk(b": keep-alive\n\n: keep-alive\nevent: error\n: message\ndata: {}\n\n")
    assert (event.name, event.data, event.event_id) == (b"error", b"{}", None)


@pytest.mark.parametrize("received_count", range(9))
def test_response_items_between_tokens_are_passed_once_after_a_resume(received_count):
    names = ["created", "output_item.added", 0, "output_item.done", "output_item.added", 1, "output_item.done"]
    frames = [
        f"{'id: ' if isinstance(name, int) else 'event: response.'}{name}\n".encode()
        + b'data: {"sequence_number": %d}\n\n' % number
        for number, name in enumerate(names)
    ]
    events = EventParser().parse_chunk(b"".join(frames) + DONE_FRAME)
    order = EventOrder(None, is_first_index_known=True)
    passed = order.accept_events(events[:received_count])
    if not order.is_done:
        order.discard_held_events()
        resume_index = 0 if order.last_event_id is None else names.index(order.last_event_id) + 1
        passed += order.accept_events(events[resume_index:])
    assert passed == events


def test_unterminated_event_is_bounded(monkeypatch):
    monkeypatch.setattr("stagewire.client.events.MAX_EVENT_BYTES", max_bytes := 16 << 20)
    with pytest.raises(ProtocolError, match="longer than"):
        EventParser().parse_chunk(bytes(max_bytes + 1))


def test_closing_event_of_a_long_response_with_logprobs_is_parsed():
    parser, chunks = EventParser(), [b"data: ", *[b"x" * 2**16] * 300, b"\n", b"\n"]
    [event] = [event for chunk in chunks for event in parser.parse_chunk(chunk)]
    assert len(event.data) == 300 * 2**16
