"""Combines concurrent operations on one store into one message, one task and one SQL statement."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from itertools import zip_longest
from typing import Generic, TypeVar

from stagewire.actor import Actor, CallError
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.stores import Peer

MIN_FLUSH_INTERVAL_S = 0.01
MAX_BATCH_LENGTH = 64
MAX_BATCH_BYTES = 256 * 1024

Item = TypeVar("Item")
Reply = TypeVar("Reply")


@dataclass(slots=True)
class _Batch(Generic[Item, Reply]):
    items: list[Item] = field(default_factory=list)
    callbacks: list[Callable[[Reply | None], None]] = field(default_factory=list)
    byte_count: int = 0


class Batcher(Generic[Item, Reply]):
    """An item waits for others only while an earlier batch is in flight. The peer None is the local store."""

    def __init__(
        self, actor: Actor, send_items: Callable[[Peer | None, list[Item]], Awaitable[Sequence[Reply | None]]]
    ) -> None:
        self._actor = actor
        self._clock = actor.system.environment.clock
        self._send_items = send_items
        self._batches: dict[Peer | None, _Batch[Item, Reply]] = {}
        self._in_flight_count = 0
        self._is_flush_scheduled = False
        self._flushed_at = self._clock.now()

    def submit_item(
        self, peer: Peer | None, item: Item, callback: Callable[[Reply | None], None], byte_count: int = 0
    ) -> None:
        """`callback` later receives the store's reply, or None if it gave none."""
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            delay_s = self._flushed_at + MIN_FLUSH_INTERVAL_S - self._clock.now()
            if delay_s > 0 and self._in_flight_count:
                self._clock.call_later(delay_s, self._flush_batches)
            else:
                self._clock.call_soon(self._flush_batches)
        batch = self._batches.get(peer) or self._batches.setdefault(peer, _Batch())
        batch.items.append(item)
        batch.callbacks.append(callback)
        batch.byte_count += byte_count
        if len(batch.items) >= MAX_BATCH_LENGTH or batch.byte_count >= MAX_BATCH_BYTES:
            self._flush_batch(peer)

    def _flush_batches(self) -> None:
        self._is_flush_scheduled, self._flushed_at = False, self._clock.now()
        for peer in list(self._batches):
            self._flush_batch(peer)

    def _flush_batch(self, peer: Peer | None) -> None:
        self._in_flight_count += 1
        self._actor.spawn_task(self._send_batch(peer, self._batches.pop(peer)))

    async def _send_batch(self, peer: Peer | None, batch: _Batch[Item, Reply]) -> None:
        try:
            replies = await self._send_items(peer, batch.items)
        except (CallError, DiskError):
            replies = ()
        finally:
            self._in_flight_count -= 1
        for callback, reply in zip_longest(batch.callbacks, replies):
            callback(reply)
