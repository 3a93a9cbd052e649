"""Saves the progress of unfinished requests in the request log's metadata, at a cost that follows the new tokens.

One value has every request's latest tokens. Once those exceed `MAX_INLINE_BYTES`, they move to a value of their own, a
segment, which is written once. Formats up to 4 have no segments.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field

from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.requests.follower_table import SavedProgress
from stagewire.entry.token_range import TokenRange

PROGRESS_KEY = "progress"
SEGMENT_PREFIX = "progress/"
MAX_INLINE_BYTES = 8 * 2**10  # A segment's row costs about as much: a page of the table, and one of its index.


@dataclass
class _Segments:
    tokens: TokenRange  # The follower's own object, which only grows.
    end_index: int = 0
    keys: list[str] = field(default_factory=list)


class ProgressStore:
    def __init__(self, log: RequestLog, build_progress: Callable[[], dict[str, SavedProgress]]) -> None:
        self.saved_ids: set[str] = set()  # Of the requests whose tokens the disk may have.
        self._log = log
        self._build_progress = build_progress
        self._segments: dict[str, _Segments] = {}  # By request id.
        self._stale_keys = {PROGRESS_KEY}  # The disk may have them, and the next write replaces or deletes them.
        self._lock = asyncio.Lock()

    def load_progress(self) -> dict[str, SavedProgress]:
        """A request's tokens end before its first segment that is damaged or missing."""
        saved = self._log.pop_metadata(PROGRESS_KEY, dict[str, SavedProgress])
        keys = self._log.list_metadata_keys(SEGMENT_PREFIX)
        segments = {key: self._log.pop_metadata(key, list[TokenRange]) for key in keys}
        for request_id, progress in saved.items():
            tokens = TokenRange(progress.tokens.digest)
            while parts := segments.pop(_format_segment_key(request_id, tokens.end_index), None):
                tokens.extend_range(*parts)
            tokens.extend_range(progress.tokens)
            progress.tokens = tokens
        self._stale_keys.update(keys)
        self.saved_ids = {*saved, *(key.removeprefix(SEGMENT_PREFIX).rpartition("/")[0] for key in keys)}
        return saved

    async def write_progress(self) -> None:
        """If the write fails, delete all saved progress, which also works on a full disk."""
        async with self._lock:
            if saved := self._build_progress():
                with suppress(DiskError):
                    return await self._write_changes(saved)
            self._discard_segments(list(self._segments))
            if self._stale_keys:
                with suppress(DiskError):
                    await self._log.update_metadata({}, list(self._stale_keys))
                    self._stale_keys, self.saved_ids = set(), set()

    async def _write_changes(self, saved: dict[str, SavedProgress]) -> None:
        self._discard_segments(
            [key for key, item in self._segments.items() if key not in saved or saved[key].tokens is not item.tokens]
        )
        values: dict[str, object] = {PROGRESS_KEY: saved}
        for request_id, progress in saved.items():
            tokens, segments = progress.tokens, self._segments.get(request_id)
            new_tokens = tokens.copy_range(segments.end_index) if segments else tokens
            if new_tokens.count_bytes() > MAX_INLINE_BYTES:
                segments = self._segments.setdefault(request_id, _Segments(tokens))
                segments.keys.append(key := _format_segment_key(request_id, segments.end_index))
                segments.end_index, values[key] = tokens.end_index, [new_tokens]
                new_tokens = tokens.copy_range(tokens.end_index)
            progress.tokens = new_tokens
        self.saved_ids.update(saved)
        self._stale_keys.add(PROGRESS_KEY)
        await self._log.update_metadata(values, list(self._stale_keys.difference(values)))
        self._stale_keys, self.saved_ids = {PROGRESS_KEY}, set(saved)

    def _discard_segments(self, request_ids: list[str]) -> None:
        for request_id in request_ids:
            self._stale_keys.update(self._segments.pop(request_id).keys)


def _format_segment_key(request_id: str, start_index: int) -> str:
    return f"{SEGMENT_PREFIX}{request_id}/{start_index}"
