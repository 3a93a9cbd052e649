"""What the components of the request log share."""

import msgspec

from stagewire.actor import Actor
from stagewire.entry.request_log.directory import StoreDirectory
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.request_log.groups import GroupMonitor
from stagewire.entry.request_log.interface import ERASURE_DELAY_S, Content
from stagewire.entry.request_log.local_rows import LocalRows
from stagewire.entry.request_log.old_roster import OldRoster
from stagewire.entry.request_log.pending_imports import PendingImports
from stagewire.entry.request_log.registers import NONCE_RANDOM_BITS, TIMED_NONCE_BASE, Value
from stagewire.entry.request_log.store import Store
from stagewire.entry.request_log.store_calls import StoreCalls
from stagewire.entry.request_log.view_table import ViewTable


class LogContext:
    def __init__(self, actor: Actor, disk: Disk, retention_s: float) -> None:
        self.actor = actor
        self.retention_s = retention_s
        self.environment = actor.system.environment
        self.clock = self.environment.clock
        self.store = Store(disk, self.environment)
        self.views = ViewTable(self.clock, lambda: self.store.store_id)
        self.rows = LocalRows(self.store, self.views)
        self.old_roster = OldRoster(self.views)
        self.stores = StoreDirectory(actor, self.store, self.views, self.old_roster)
        self.groups = GroupMonitor(self.stores, self.views)
        self.pending_imports = PendingImports(self.clock, self.store, self.views, self.rows, self.groups)
        self.calls = StoreCalls(actor, self.stores, self.views, self.rows)

    def create_random_id(self) -> int:
        return self.environment.random.getrandbits(62) + 1

    def create_nonce(self, group_id: str) -> int:
        created_at_ms = int(1000 * self.views.estimate_time_s(group_id)) + 1
        random_bits = self.environment.random.getrandbits(NONCE_RANDOM_BITS)
        return TIMED_NONCE_BASE + (created_at_ms << NONCE_RANDOM_BITS) + random_bits

    def create_value(self, group_id: str, nonce: int, content: Content, lifetime_s: float | None = None) -> Value:
        """`lifetime_s` is set exactly if the request has ended."""
        if lifetime_s is None:
            return Value(nonce, msgspec.msgpack.encode(content))
        expires_at_ms = round(1000 * (self.views.estimate_time_s(group_id) + max(lifetime_s, 0.0)))
        return Value(nonce, msgspec.msgpack.encode(content), expires_at_ms, is_ephemeral=lifetime_s <= ERASURE_DELAY_S)
