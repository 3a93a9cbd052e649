"""What the components of the entry service share."""

import asyncio
import math
from collections.abc import Callable
from dataclasses import dataclass

from stagewire.actor import Actor
from stagewire.entry.request_log.copies import RequestCopy, StoreId
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.request_log.stores import CALL_TIMEOUT_S, StoreDirectory
from stagewire.transport.interface import Clock, Environment


@dataclass(frozen=True, slots=True)
class LogContext:
    actor: Actor
    environment: Environment
    clock: Clock
    log: RequestLog
    stores: StoreDirectory
    handle_copy: Callable[[RequestCopy], None]  # Applies a stored copy to the requests in memory.
    handle_peer_copy: Callable[[RequestCopy], None]  # The same for a copy that this store may not hold.
    merge_unstored_progress: Callable[[RequestCopy], RequestCopy]  # Adds what this node has only in memory.

    def is_store_silent(self, store_id: StoreId) -> bool:
        """Return whether the last sync with each of the store's processes failed. A new peer has not failed."""
        stores = self.stores
        if store_id == self.log.store_id or store_id in stores.responsive_peers:
            return False
        return all(peer.is_synced for peer in stores.peers.values() if peer.store_id == store_id)

    def find_hidden_stores(self) -> set[StoreId]:
        """Return the silent stores that a peer still reached a call timeout later, as when this node was cut off."""
        reached_at = {peer.store_id: peer.status_requested_at for peer in self.stores.peers.values()}
        return {
            store_id
            for peer in self.stores.responsive_peers.values()
            for store_id in filter(self.is_store_silent, peer.status.writable_stores)
            if peer.status_requested_at > reached_at.get(store_id, -math.inf) + CALL_TIMEOUT_S
        }

    def find_cut_off_stores(self) -> set[StoreId]:
        """Return the stores that do not answer, and may be alive. Gossip can announce one long before it answers."""
        stores = self.stores
        store_ids = {*stores.roster.active_stores, *stores.roster.lost_stores} - stores.responsive_peers.keys()
        return {each for each in store_ids if each != self.log.store_id and not stores.has_store_stopped(each)}

    async def write_copies(self, copies: list[RequestCopy]) -> list[RequestCopy]:
        """Merge `copies` into the log and into the requests in memory. Return the merged copies after an fsync."""
        for copy in copies:  # An outcome ends the request even if the disk fails or hangs.
            if copy.outcome is not None and not copy.is_expiry_tombstone:
                self.handle_copy(copy)
        merged_copies = await self.log.write_copies(copies)
        for copy in merged_copies:
            self.handle_copy(copy)
        return merged_copies

    async def wait_for_event(self, event: asyncio.Event, timeout_s: float) -> None:
        """Return once `event` is set or after `timeout_s`, and clear it."""
        timer = self.clock.call_later(timeout_s, event.set)
        try:
            await event.wait()
        finally:
            timer.cancel()
            event.clear()
