"""One request's use of the segment store, from the parser's thread."""

import asyncio
import hashlib
from collections.abc import Sequence

from stagewire.entry.segment_store import SegmentStore

# A lookup blocks the parser's thread, so it may take only about as long as the tokenization that it can save.
TOKENIZATION_BYTE_TIME_S = 0.5e-6
MIN_LOOKUP_TIMEOUT_S = 0.05
_KEY_BYTES = 16


class PromptSegments:
    """A `SegmentCache`. Create it on the event loop. It stores nothing until `store_segments`."""

    def __init__(self, store: SegmentStore, namespace: str) -> None:
        self.namespace = namespace
        self.fingerprint = ""  # Of the model whose tokenizer calls next.
        self._store = store
        self._loop = asyncio.get_running_loop()
        self._keys: list[bytes] = []
        self._new_segments: dict[bytes, bytes] = {}

    def find_segments(self, segments: Sequence[bytes]) -> list[bytes | None]:
        salt = hashlib.sha256(repr((self.namespace, self.fingerprint)).encode()).digest()
        self._keys = [hashlib.sha256(salt + segment).digest()[:_KEY_BYTES] for segment in segments]
        timeout_s = max(MIN_LOOKUP_TIMEOUT_S, TOKENIZATION_BYTE_TIME_S * sum(map(len, segments)))
        lookup = self._store.find_segments(self.namespace, self._keys, timeout_s)
        try:  # The event loop may be waiting for this thread to end.
            found = asyncio.run_coroutine_threadsafe(lookup, self._loop).result(2 * timeout_s)
        except TimeoutError:
            found = {}
        return list(map(found.get, self._keys))

    def add_segment(self, index: int, packed_ids: bytes) -> None:
        self._new_segments[self._keys[index]] = packed_ids

    def store_segments(self, lifetime_s: float) -> None:
        """Call it only for an accepted request, because no DELETE could erase the segments of a refused one."""
        if self._keys:
            segments = {key: self._new_segments.get(key) for key in self._keys}
            self._store.store_segments(self.namespace, segments, lifetime_s)
