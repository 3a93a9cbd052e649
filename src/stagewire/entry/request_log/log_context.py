"""What the components of the request log share."""

import msgspec
from msgspec.structs import replace

from stagewire.actor import Actor
from stagewire.entry.request_log.directory import StoreDirectory
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.request_log.groups import GroupMonitor
from stagewire.entry.request_log.interface import ERASURE_DELAY_S, Content, get_lifetime_s
from stagewire.entry.request_log.local_rows import LocalRows
from stagewire.entry.request_log.old_roster import OldRoster
from stagewire.entry.request_log.registers import Value
from stagewire.entry.request_log.store import Store
from stagewire.entry.request_log.store_calls import StoreCalls
from stagewire.entry.request_log.view_table import ViewTable

MAX_DECISION_TIME_S = 2.0  # A longer one does not count towards the retention.


class LogContext:
    def __init__(self, actor: Actor, disk: Disk, retention_s: float) -> None:
        self.actor = actor
        self.retention_s = retention_s
        self.environment = actor.system.environment
        self.clock = self.environment.clock
        self.store = Store(disk, self.environment)
        self.views = ViewTable(self.clock)
        self.rows = LocalRows(self.store, self.views)
        self.old_roster = OldRoster(self.views)
        self.stores = StoreDirectory(actor, self.store, self.views, self.old_roster)
        self.groups = GroupMonitor(self.stores, self.views)
        self.calls = StoreCalls(actor, self.stores, self.views, self.rows)

    def create_random_id(self) -> int:
        return self.environment.random.getrandbits(62) + 1

    def create_value(self, group_id: str, nonce: int, content: Content, lifetime_s: float | None = None) -> Value:
        """`lifetime_s` is set exactly if the request has ended."""
        if lifetime_s is None:
            return Value(nonce, msgspec.msgpack.encode(content))
        expires_at_ms = round(1000 * (self.views.get_time_s(group_id) + max(lifetime_s, 0.0)))
        body = msgspec.msgpack.encode(replace(content, lifetime_s=lifetime_s))
        return Value(nonce, body, expires_at_ms, is_ephemeral=lifetime_s <= ERASURE_DELAY_S)

    def renew_expiry(self, group_id: str, proposed: Value) -> Value:
        """Restart the retention of an outcome that no client can have read, because a majority has it only as proposed.

        A concurrent proposer changes nothing, so that the members normally have equal rows.
        """
        lifetime_s = msgspec.msgpack.decode(proposed.body, type=Content).lifetime_s
        if lifetime_s is None:  # Format 4 did not store it.
            lifetime_s = get_lifetime_s(self.retention_s, not proposed.is_ephemeral)
        expires_at_ms = round(1000 * (self.views.get_time_s(group_id) + lifetime_s))
        is_late = expires_at_ms - proposed.expires_at_ms > 1000 * min(MAX_DECISION_TIME_S, lifetime_s / 2)
        return replace(proposed, expires_at_ms=expires_at_ms) if is_late else proposed
