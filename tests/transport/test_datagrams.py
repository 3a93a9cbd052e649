import pytest
from hypothesis import given
from hypothesis import strategies as st

from stagewire.transport import datagrams
from stagewire.transport.datagrams import Datagram, DatagramDecoder, DatagramEncoder
from stagewire.transport.interface import MAX_DATAGRAM_PAYLOAD_BYTES
from stagewire.transport.keys import ClusterKeys
from stagewire.transport.protocol import PROTOCOL_VERSION, ProtocolError

KEYS = ClusterKeys((bytes(32),))
SENDER = ("0123456789abcdef", "localhost:7000")


@given(st.lists(st.integers(0, 19)))
def test_reordered_and_duplicated_datagrams_are_delivered_once(arrival_order):
    encoder, decoder = DatagramEncoder(KEYS, *SENDER), DatagramDecoder(KEYS)
    encoded = [encoder.encode_datagram(bytes([index])) for index in range(20)]
    delivered = [datagram for index in arrival_order if (datagram := decoder.decode_datagram(encoded[index]))]
    assert delivered == [Datagram(*SENDER, bytes([index])) for index in dict.fromkeys(arrival_order)]


def test_every_bit_flip_and_truncation_is_rejected():
    encoded, decoder = DatagramEncoder(KEYS, *SENDER).encode_datagram(b"payload"), DatagramDecoder(KEYS)
    flipped = [(int.from_bytes(encoded) ^ (1 << index)).to_bytes(len(encoded)) for index in range(len(encoded) * 8)]
    for corrupted in flipped + [encoded[:size] for size in range(len(encoded))]:
        with pytest.raises(ProtocolError):
            decoder.decode_datagram(corrupted)
    assert decoder.decode_datagram(encoded).payload == b"payload"


@given(st.sampled_from([b"", b"SW", b"SW\x01" + bytes(20)]), st.binary(max_size=2000))
def test_arbitrary_bytes_raise_protocol_error(prefix, data):
    with pytest.raises(ProtocolError):
        DatagramDecoder(KEYS).decode_datagram(prefix + data)


@pytest.mark.parametrize(("newest", "oldest"), [(PROTOCOL_VERSION + 2, PROTOCOL_VERSION + 1), (4, 0)])
def test_a_disjoint_version_range_is_named(monkeypatch, newest, oldest):
    monkeypatch.setattr(datagrams, "VERSION_RANGE", bytes((newest, oldest)))
    encoded = DatagramEncoder(KEYS, *SENDER).encode_datagram(b"")
    with pytest.raises(ProtocolError, match=f"protocol version {newest}"):
        DatagramDecoder(KEYS).decode_datagram(encoded)


def test_a_later_release_that_supports_this_version_is_accepted(monkeypatch):
    monkeypatch.setattr(datagrams, "VERSION_RANGE", bytes((PROTOCOL_VERSION + 1, PROTOCOL_VERSION)))
    encoded = DatagramEncoder(KEYS, *SENDER).encode_datagram(b"payload")
    assert DatagramDecoder(KEYS).decode_datagram(encoded).payload == b"payload"


def test_largest_datagram_fits_the_limit_and_is_encrypted():
    encoder = DatagramEncoder(KEYS, SENDER[0], "a" * datagrams.MAX_ADVERTISED_ADDRESS_BYTES)
    encoded = encoder.encode_datagram(b"a" * MAX_DATAGRAM_PAYLOAD_BYTES)
    assert len(encoded) < 1400
    assert b"a" * 8 not in encoded
    with pytest.raises(ValueError, match="exceeds the limit"):
        encoder.encode_datagram(bytes(MAX_DATAGRAM_PAYLOAD_BYTES + 1))


def test_sender_replaces_its_key_and_receiver_cache_is_bounded(monkeypatch):
    monkeypatch.setattr(datagrams, "MAX_DATAGRAMS_PER_KEY", 2)
    monkeypatch.setattr(datagrams, "MAX_CACHED_SENDERS", 3)
    encoder, decoder = DatagramEncoder(KEYS, *SENDER), DatagramDecoder(KEYS)
    encoded = [encoder.encode_datagram(b"payload") for _ in range(10)]
    assert len({data[4:20] for data in encoded}) == 5
    assert [decoder.decode_datagram(data).payload for data in encoded] == [b"payload"] * 10
    assert len(decoder._senders) == 3
