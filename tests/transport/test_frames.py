import pytest
from hypothesis import given
from hypothesis import strategies as st

from stagewire.transport import frames as frames_module
from stagewire.transport.frames import FRAME_KEY_BYTES, FRAME_PREFIX, NO_PAYLOAD, FrameDecoder, FrameEncoder
from stagewire.transport.interface import MAX_FRAME_BYTES
from stagewire.transport.protocol import ProtocolError

KEY = bytes(range(FRAME_KEY_BYTES))


def encode_frames(frames):
    encoder = FrameEncoder(KEY)
    return [bytes(encoder.encode_frame(header, payload)) for header, payload in frames]


def create_decoder():
    decoded = []
    return FrameDecoder(KEY, lambda *frame: decoded.append(frame), decoded.append), decoded


@given(st.lists(st.tuples(st.binary(), st.none() | st.binary())), st.randoms(use_true_random=False))
def test_any_segmentation_decodes_to_the_same_frames(frames, random):
    decoder, decoded = create_decoder()
    stream = memoryview(b"".join(encode_frames(frames)))
    while stream:
        size = random.randint(1, 80)
        if decoder.unfilled is not None and random.random() < 0.5:
            size = min(size, len(decoder.unfilled))
            decoder.unfilled[:size] = stream[:size]
            decoder.commit_bytes(size)
        else:
            decoder.feed_bytes(stream[:size])
        stream = stream[size:]
    assert decoded == frames
    assert decoder.unfilled is None


@pytest.mark.parametrize("payload", [None, b"", b"payload"])
def test_every_changed_bit_is_rejected_without_further_input(payload):
    (frame,) = encode_frames([(b"header", payload)])
    for bit_index in range(8 * len(frame)):
        changed = bytearray(frame)
        changed[bit_index // 8] ^= 1 << bit_index % 8
        decoder, decoded = create_decoder()
        with pytest.raises(ProtocolError, match="corrupt_frame"):
            decoder.feed_bytes(memoryview(changed))
        assert decoded == []


def test_both_ends_replace_the_key_at_the_data_limit(monkeypatch):
    frames = [(b"header", bytes(400))] * 20
    with_one_key = encode_frames(frames)
    monkeypatch.setattr(frames_module, "REKEY_BYTES", 1000)
    encoded = encode_frames(frames)
    assert encoded[:3] == with_one_key[:3]
    assert len({*encoded[3:], *with_one_key}) == 17 + 20  # Equal ciphertexts would mean a reused key and nonce.
    decoder, decoded = create_decoder()
    decoder.feed_bytes(memoryview(b"".join(encoded)))
    assert decoded == frames


def test_oversized_frame_is_rejected_before_its_body_arrives():
    size = MAX_FRAME_BYTES + 1
    with pytest.raises(ProtocolError, match="frame_too_large"):
        create_decoder()[0].feed_bytes(memoryview(FRAME_PREFIX.pack(size, NO_PAYLOAD, ~size)))
