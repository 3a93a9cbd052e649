"""Combines concurrent operations on one store into one message, one task and one SQL statement."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Iterable, Iterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Generic, TypeVar

from stagewire.actor import Actor, CallError
from stagewire.transport.interface import Timer

MIN_FLUSH_INTERVAL_S = 0.01
MAX_BATCH_LENGTH = 64
MAX_BATCH_BYTES = 256 * 1024
MAX_MESSAGE_BYTES = 2**20  # Of a message with several items.

Peer = TypeVar("Peer")
Item = TypeVar("Item")
Reply = TypeVar("Reply")


def split_items(
    items: Iterable[Item], count_bytes: Callable[[Item], int], max_bytes: int = MAX_MESSAGE_BYTES
) -> Iterator[list[Item]]:
    """Yield at least one list. Each has at most `max_bytes`, or one item."""
    part: list[Item] = []
    part_bytes = 0
    for item in items:
        item_bytes = count_bytes(item)
        if part and part_bytes + item_bytes > max_bytes:
            yield part
            part, part_bytes = [], 0
        part.append(item)
        part_bytes += item_bytes
    yield part


class ByteSemaphore:
    """Admits its callers in their order of arrival, while fewer than `capacity_bytes` are in use."""

    def __init__(self, capacity_bytes: int) -> None:
        self._free_bytes = capacity_bytes
        self._lock, self._released = asyncio.Lock(), asyncio.Event()

    @asynccontextmanager
    async def reserve_bytes(self, byte_count: int) -> AsyncIterator[None]:
        async with self._lock:
            while self._free_bytes <= 0:
                self._released.clear()
                await self._released.wait()
            self._free_bytes -= byte_count
        try:
            yield
        finally:
            self._free_bytes += byte_count
            self._released.set()


@dataclass(slots=True)
class _Batch(Generic[Item, Reply]):
    items: list[Item] = field(default_factory=list)
    callbacks: list[Callable[[Reply | None], None]] = field(default_factory=list)
    byte_count: int = 0


class Batcher(Generic[Peer, Item, Reply]):
    """An item waits for others only while an earlier batch is in flight."""

    def __init__(
        self, actor: Actor, send_items: Callable[[Peer, list[Item]], Awaitable[Sequence[Reply | None]]]
    ) -> None:
        self._actor = actor
        self._clock = actor.system.environment.clock
        self._send_items = send_items
        self._batches: dict[Peer, _Batch[Item, Reply]] = {}
        self._in_flight_count = 0
        self._flush_timer: Timer | None = None
        self._flushed_at = self._clock.now()

    def submit_item(
        self, peer: Peer, item: Item, callback: Callable[[Reply | None], None], byte_count: int = 0
    ) -> None:
        """`callback` later receives the store's reply, or None if it gave none."""
        if self._flush_timer is None:
            delay_s = self._flushed_at + MIN_FLUSH_INTERVAL_S - self._clock.now()
            if delay_s > 0 and self._in_flight_count:
                self._flush_timer = self._clock.call_later(delay_s, self._flush_batches)
            else:
                self._flush_timer = self._clock.call_soon(self._flush_batches)
        if peer in self._batches and self._batches[peer].byte_count + byte_count > MAX_BATCH_BYTES:
            self._flush_batch(peer)
        batch = self._batches.get(peer) or self._batches.setdefault(peer, _Batch())
        batch.items.append(item)
        batch.callbacks.append(callback)
        batch.byte_count += byte_count
        if len(batch.items) >= MAX_BATCH_LENGTH or batch.byte_count >= MAX_BATCH_BYTES:
            self._flush_batch(peer)

    def _flush_batches(self) -> None:
        if self._flush_timer is not None:
            self._flush_timer.cancel()
        self._flush_timer, self._flushed_at = None, self._clock.now()
        for peer in list(self._batches):
            self._flush_batch(peer)

    def _flush_batch(self, peer: Peer) -> None:
        self._in_flight_count += 1
        self._actor.spawn_task(self._send_batch(peer, self._batches.pop(peer)))

    async def _send_batch(self, peer: Peer, batch: _Batch[Item, Reply]) -> None:
        """A store may answer only the first items, to bound the size of its reply. The others are sent again."""
        index, is_cancelled = 0, False
        try:
            while index < len(batch.items) and (replies := await self._send_items(peer, batch.items[index:])):
                for reply in replies:
                    index += 1
                    batch.callbacks[index - 1](reply)
        except CallError:
            pass
        except (asyncio.CancelledError, GeneratorExit):
            is_cancelled = True
            raise
        finally:
            self._in_flight_count -= 1
            if self._batches and not self._in_flight_count:
                self._flush_batches()
            for callback in batch.callbacks[index:] if not is_cancelled else ():
                callback(None)
