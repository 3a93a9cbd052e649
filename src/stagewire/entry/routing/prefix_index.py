"""Remembers which pipeline last served a prompt prefix. It is a routing hint: stages verify their own keys."""

from collections import OrderedDict

from xxhash import xxh3_64_intdigest

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.messages import TOKEN_ID_BYTES

MAX_ENTRY_COUNT = 50_000


def hash_prefixes(cache_namespace: str, packed_token_ids: bytes) -> list[int]:
    """Return a hash of each prefix of 1, 2, 4, ... blocks."""
    seed, size, hashes = xxh3_64_intdigest(cache_namespace.encode()), BLOCK_POSITIONS * TOKEN_ID_BYTES, []
    while size < len(packed_token_ids):
        hashes.append(xxh3_64_intdigest(memoryview(packed_token_ids)[:size], seed))
        size *= 2
    return hashes


class PrefixIndex:
    def __init__(self) -> None:
        self._pipelines: OrderedDict[int, int] = OrderedDict()

    def find_pipeline(self, hashes: list[int]) -> tuple[int | None, float]:
        """Return the pipeline with the longest known prefix, and that prefix's share of the longest one hashed."""
        for halving_count, prefix_hash in enumerate(reversed(hashes)):
            if prefix_hash in self._pipelines:
                return self._pipelines[prefix_hash], 0.5**halving_count
        return None, 0.0

    def record_pipeline(self, hashes: list[int], pipeline: int) -> None:
        for prefix_hash in hashes:
            self._pipelines[prefix_hash] = pipeline
            self._pipelines.move_to_end(prefix_hash)
        while len(self._pipelines) > MAX_ENTRY_COUNT:
            self._pipelines.popitem(last=False)
