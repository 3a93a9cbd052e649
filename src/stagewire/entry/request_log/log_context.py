"""What the components of the request log share."""

from stagewire.actor import Actor
from stagewire.entry.request_log.directory import StoreDirectory
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.request_log.groups import GroupMonitor
from stagewire.entry.request_log.local_rows import LocalRows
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
        self.views = ViewTable(self.clock)
        self.rows = LocalRows(self.store, self.views)
        self.stores = StoreDirectory(actor, self.store, self.views)
        self.groups = GroupMonitor(self.stores, self.views)
        self.calls = StoreCalls(actor, self.stores, self.views, self.rows)

    def create_random_id(self) -> int:
        return self.environment.random.getrandbits(62) + 1
