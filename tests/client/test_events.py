import pytest
from hypothesis import given
from hypothesis import strategies as st

from stagewire.client import ProtocolError
from stagewire.client.events import MAX_EVENT_BYTES, EventParser
from tests.support.scripted_entry import ALL_FRAMES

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


def test_unterminated_event_is_bounded():
    with pytest.raises(ProtocolError, match="longer than"):
        EventParser().parse_chunk(bytes(MAX_EVENT_BYTES + 1))
