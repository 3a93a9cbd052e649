"""Stops the database from growing before its filesystem is full.

A delete needs room in the write-ahead log, which SQLite reuses only after a complete checkpoint. If the checkpoint
cannot extend the database file, no transaction succeeds again, not even one that deletes expired requests.
"""

import math
import shutil
import sqlite3
import time
from pathlib import Path

from stagewire.entry.request_log.wal import MAX_PAGE_COUNT

MAX_CHECKPOINT_BYTES = 16 * 2**20
CHECKPOINT_FILESYSTEM_FRACTION = 1 / 8
UPDATE_INTERVAL_S = 1.0


class SizeLimiter:
    def __init__(self, connection: sqlite3.Connection, database_path: Path) -> None:
        self.checkpoint_bytes = MAX_CHECKPOINT_BYTES  # The size at which the write-ahead log must be truncated.
        self._connection = connection
        self._paths = database_path, database_path.with_name(f"{database_path.name}-wal")
        (self._page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
        self._updated_at = -math.inf

    def update_limits(self) -> None:
        """Leave the write-ahead log twice the size at which it is checkpointed. Call this between transactions."""
        if (now := time.monotonic()) - self._updated_at < UPDATE_INTERVAL_S:
            return
        self._updated_at = now
        usage = shutil.disk_usage(self._paths[0])
        if usage.total == 0:  # The filesystem reports no size.
            return
        self.checkpoint_bytes = min(MAX_CHECKPOINT_BYTES, int(usage.total * CHECKPOINT_FILESYSTEM_FRACTION))
        available_bytes = usage.free + sum(path.stat().st_size for path in self._paths if path.exists())
        page_count = (available_bytes - 2 * self.checkpoint_bytes) // self._page_bytes
        self._connection.executescript(f"PRAGMA max_page_count = {min(max(page_count, 1), MAX_PAGE_COUNT)}")
