"""Fetches copies from one peer, in messages whose size follows the speed of the link."""

import enum
from collections.abc import Callable, Iterator

from msgspec.structs import replace

from stagewire.actor import CallError
from stagewire.entry.request_log.copies import RequestCopy, merge_store_sets
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import FETCH_LANE, FetchCopies, FetchReply
from stagewire.entry.request_log.stores import Peer

MIN_FETCH_BYTES = 256 * 1024
MAX_FETCH_BYTES = 4 * 2**20
MAX_WRITE_BYTES = 256 * 1024  # A transaction must fit into the space that a nearly full disk leaves its log.
MAX_PAGE_DURATION_S = 1.0  # Then the next sync comes first, because it refreshes the peer's status.
MIN_TIMEOUT_FACTOR, MAX_TIMEOUT_FACTOR = 2, 128  # One copy may be much larger than `MAX_FETCH_BYTES`.


class FetchResult(enum.Enum):
    COMPLETE = enum.auto()
    PARTIAL = enum.auto()  # `MAX_PAGE_DURATION_S` has elapsed.
    FAILED = enum.auto()  # A call got no reply.
    UNREADABLE = enum.auto()  # The peer's disk failed.


class Fetcher:
    def __init__(self, context: LogContext, peer: Peer, count_copies: Callable[[int], None]) -> None:
        self.damaged_ids: list[str] = []  # The peer's rows supersede this store's, but are damaged.
        self._context = context
        self._peer = peer
        self._count_copies = count_copies
        self._max_bytes = MIN_FETCH_BYTES
        self._timeout_factor = MIN_TIMEOUT_FACTOR

    async def fetch_copies(self, request_ids: list[str]) -> FetchResult:
        """Write the peer's copies of `request_ids` and of `damaged_ids` to the log. Raises `DiskError`."""
        context, damaged_ids = self._context, []
        request_ids = list(dict.fromkeys(request_ids + self.damaged_ids))
        context.environment.random.shuffle(request_ids)  # Several peers list the same rows, and each supplies a part.
        deadline = context.clock.now() + MAX_PAGE_DURATION_S
        while request_ids:
            if context.clock.now() > deadline:
                return FetchResult.PARTIAL
            if (reply := await self._call_peer(request_ids)) is None:
                return FetchResult.FAILED
            if reply.copies is None:
                return FetchResult.UNREADABLE
            for copies in _split_copies([copy for copy in reply.copies if not await self._may_revive_request(copy)]):
                context.stores.mark_stale(self._peer.status.unsynced_stores)
                await context.write_copies(
                    [replace(copy, holders=merge_store_sets(copy.holders, [context.log.store_id])) for copy in copies]
                )
                self._count_copies(len(copies))
            request_ids = reply.remaining_ids
            damaged_ids += reply.damaged_ids
        self.damaged_ids = [each for each in damaged_ids if (await context.log.read_copies([each], 1)).copies]
        return FetchResult.COMPLETE

    async def _may_revive_request(self, copy: RequestCopy) -> bool:
        """Only an accepted request replaces a tombstone. Another copy may be a refused attempt of the erased one."""
        if copy.is_accepted:
            return False
        return any(each.is_tombstone for each in (await self._context.log.read_copies([copy.request_id], 1)).copies)

    async def _call_peer(self, request_ids: list[str]) -> FetchReply | None:
        context, peer = self._context, self._peer
        request, sent_at = FetchCopies(request_ids, self._max_bytes), context.clock.now()
        timeout_s = context.stores.get_call_timeout_s(peer)
        try:
            reply = await context.actor.call(
                peer.address, request, FetchReply, self._timeout_factor * timeout_s, FETCH_LANE
            )
        except CallError:
            self._max_bytes = MIN_FETCH_BYTES
            if context.clock.now() - sent_at > timeout_s:
                self._timeout_factor = min(2 * self._timeout_factor, MAX_TIMEOUT_FACTOR)
            return None
        if context.clock.now() - sent_at > timeout_s / 2:
            self._max_bytes = max(self._max_bytes // 2, MIN_FETCH_BYTES)
        else:
            self._timeout_factor = MIN_TIMEOUT_FACTOR
            if reply.remaining_ids:
                self._max_bytes = min(2 * self._max_bytes, MAX_FETCH_BYTES)
        return reply


def _split_copies(copies: list[RequestCopy]) -> Iterator[list[RequestCopy]]:
    """Yield batches that end with the copy that reaches `MAX_WRITE_BYTES`."""
    start_index = byte_count = 0
    for stop_index, copy in enumerate(copies, 1):
        byte_count += copy.byte_count
        if byte_count >= MAX_WRITE_BYTES or stop_index == len(copies):
            yield copies[start_index:stop_index]
            start_index, byte_count = stop_index, 0
