"""Parses long answers in slices, so that tokens and the replies of other nodes pass in between."""

import asyncio
from collections.abc import Iterator
from time import monotonic

from stagewire.api.formats.interface import OutputFormat
from stagewire.entry.requests.time_slice import MAX_SLICE_S

_TOKENS_PER_STEP = 32


class RenderQueue:
    def __init__(self) -> None:
        self._lock = asyncio.Lock()  # Only one long answer is being expanded in memory at a time.

    async def prepare_tokens(self, output_format: OutputFormat, token_count: int) -> None:
        """An answer that needs only one slice waits for no other."""
        counts = reversed(range(token_count, 0, -_TOKENS_PER_STEP))
        if not _run_slice(output_format, counts):
            async with self._lock:
                await asyncio.sleep(0)
                while not _run_slice(output_format, counts):
                    await asyncio.sleep(0)


def _run_slice(output_format: OutputFormat, token_counts: Iterator[int]) -> bool:
    """Return whether `token_counts` is exhausted."""
    deadline = monotonic() + MAX_SLICE_S
    for token_count in token_counts:
        output_format.prepare_tokens(token_count)
        if monotonic() >= deadline:
            return False
    return True
