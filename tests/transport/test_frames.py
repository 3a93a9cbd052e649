from contextlib import suppress

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from stagewire.transport.frames import FRAME_PREFIX, HEADER_FRAME, PAYLOAD_FRAME, FrameDecoder, encode_frame_start
from stagewire.transport.interface import MAX_FRAME_BYTES
from stagewire.transport.protocol import PROTOCOL_VERSION, ProtocolError

FRAME_LISTS = st.lists(
    st.tuples(st.just(HEADER_FRAME), st.binary(), st.none())
    | st.tuples(st.just(PAYLOAD_FRAME), st.binary(), st.binary())
)


def encode_frames(frames):
    return b"".join(
        encode_frame_start(frame_type, bytes(header), len(payload or b"")) + bytes(payload or b"")
        for frame_type, header, payload in frames
    )


@settings(deadline=None)
@given(FRAME_LISTS, st.randoms(use_true_random=False))
def test_any_segmentation_decodes_to_the_same_frames(frames, random):
    decoded = []
    decoder = FrameDecoder(lambda *frame: decoded.append(frame))
    stream = memoryview(encode_frames(frames))
    while stream:
        size = random.randint(1, 40)
        if decoder.unfilled is not None and random.random() < 0.5:
            size = min(size, len(decoder.unfilled))
            decoder.unfilled[:size] = stream[:size]
            decoder.commit_bytes(size)
        else:
            decoder.feed_bytes(stream[:size])
        stream = stream[size:]
    assert decoded == frames


@settings(deadline=None, max_examples=500)
@given(FRAME_LISTS, st.integers(0, 60), st.binary(min_size=1))
def test_corrupt_stream_decodes_to_a_prefix_or_raises_protocol_error(frames, offset, corruption):
    stream = bytearray(encode_frames(frames))
    stream[offset : offset + len(corruption)] = corruption
    decoded = []
    with suppress(ProtocolError):
        FrameDecoder(lambda *frame: decoded.append(frame), 2**16).feed_bytes(memoryview(stream))
    assert stream.startswith(encode_frames(decoded))


@pytest.mark.parametrize(
    ("prefix", "expected_reason"),
    [
        ((PROTOCOL_VERSION + 1, HEADER_FRAME, 0, 0), "wrong_protocol_version"),
        ((PROTOCOL_VERSION, 99, 0, 0), "malformed"),
        ((PROTOCOL_VERSION, HEADER_FRAME, 0, 1), "malformed"),
        ((PROTOCOL_VERSION, PAYLOAD_FRAME, 1, MAX_FRAME_BYTES), "frame_too_large"),
    ],
)
def test_invalid_prefix_is_rejected_before_the_body_arrives(prefix, expected_reason):
    with pytest.raises(ProtocolError, match=expected_reason):
        FrameDecoder(pytest.fail).feed_bytes(memoryview(FRAME_PREFIX.pack(*prefix)))
