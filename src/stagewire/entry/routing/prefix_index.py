"""Remembers where a prompt prefix was last computed. It only guides routing: stages verify their own keys."""

from collections import OrderedDict

from xxhash import xxh3_64_intdigest

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.messages import TOKEN_ID_BYTES, Location

MAX_ENTRY_COUNT = 50_000
_BLOCK_BYTES = BLOCK_POSITIONS * TOKEN_ID_BYTES


def hash_prefixes(cache_namespace: str, packed_token_ids: bytes) -> list[int]:
    """Return a hash of each prefix of whole blocks that a request with these tokens could reuse."""
    value, hashes = xxh3_64_intdigest(cache_namespace.encode()), []
    for end in range(_BLOCK_BYTES, len(packed_token_ids), _BLOCK_BYTES):
        hashes.append(value := xxh3_64_intdigest(packed_token_ids[end - _BLOCK_BYTES : end], value))
    return hashes


def select_announced_hashes(hashes: list[int]) -> list[int]:
    """Return those of 1, 2, 4, ... blocks, which find a shared beginning, and the last, which finds the next turn."""
    return [hashes[2**exponent - 1] for exponent in range(len(hashes).bit_length())] + hashes[-1:]


class PrefixIndex:
    def __init__(self) -> None:
        self._locations: OrderedDict[int, Location] = OrderedDict()

    def find_prefix(self, hashes: list[int]) -> tuple[Location, int] | None:
        """Return the location of the longest known prefix, and its number of positions."""
        for index in reversed(range(len(hashes))):
            if (location := self._locations.get(hashes[index])) is not None:
                return location, (index + 1) * BLOCK_POSITIONS
        return None

    def record_prefixes(self, hashes: list[int], location: Location) -> None:
        for prefix_hash in hashes:
            self._locations[prefix_hash] = location
            self._locations.move_to_end(prefix_hash)
        while len(self._locations) > MAX_ENTRY_COUNT:
            self._locations.popitem(last=False)
