"""What the components of the request log share."""

import msgspec
from msgspec.structs import asdict, replace

from stagewire.actor import Actor
from stagewire.entry.request_log.directory import StoreDirectory
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.request_log.groups import GroupMonitor
from stagewire.entry.request_log.interface import ERASURE_DELAY_S, Content
from stagewire.entry.request_log.local_rows import LocalRows
from stagewire.entry.request_log.old_roster import OldRoster
from stagewire.entry.request_log.pending_imports import PendingImports
from stagewire.entry.request_log.registers import CLOSED_GROUP_BIT, NONCE_RANDOM_BITS, TIMED_NONCE_BASE, Value
from stagewire.entry.request_log.store import Store
from stagewire.entry.request_log.store_calls import StoreCalls
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import View

MAX_DECISION_TIME_S = 5.0  # A shorter one keeps the proposed expiry, so that concurrent proposers write equal rows.


class _EndedContent(Content, frozen=True, omit_defaults=True, gc=False):
    lifetime_s: float | None = None  # None if an older format stored it.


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
        random_bits = self.environment.random.getrandbits(NONCE_RANDOM_BITS) & ~CLOSED_GROUP_BIT
        random_bits |= CLOSED_GROUP_BIT if self.views.views[group_id].is_closed else 0
        return TIMED_NONCE_BASE + (created_at_ms << NONCE_RANDOM_BITS) + random_bits

    def create_value(self, group_id: str, nonce: int, content: Content, lifetime_s: float | None = None) -> Value:
        """`lifetime_s` is set exactly if the request has ended."""
        if lifetime_s is None:
            return Value(nonce, msgspec.msgpack.encode(content))
        expires_at_ms = round(1000 * (self.views.estimate_time_s(group_id) + max(lifetime_s, 0.0)))
        body = msgspec.msgpack.encode(_EndedContent(**asdict(content), lifetime_s=lifetime_s))
        return Value(nonce, body, expires_at_ms, is_ephemeral=lifetime_s <= ERASURE_DELAY_S)

    def renew_expiry(self, view: View, proposed: Value) -> Value:
        """Start the retention of a proposed outcome when its group last became able to answer, if that was later.

        One that has expired may never have been readable, whatever delayed it, so its retention starts now.
        """
        content = msgspec.msgpack.decode(proposed.body, type=_EndedContent) if proposed.body else None
        if content is None or content.lifetime_s is None:
            return proposed
        time_s, expires_at_s = self.views.estimate_time_s(view.group_id), proposed.expires_at_ms / 1000
        start_s = max(view.floor_s, time_s - self.stores.stable_time_s) if time_s < expires_at_s else time_s
        if start_s + content.lifetime_s - expires_at_s <= min(MAX_DECISION_TIME_S, content.lifetime_s / 2):
            return proposed
        return replace(proposed, expires_at_ms=round(1000 * (start_s + content.lifetime_s)))
