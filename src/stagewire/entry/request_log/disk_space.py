"""Stops the database from growing before its filesystem is full, and keeps room to erase requests.

A delete needs room in the write-ahead log, which SQLite reuses only after a complete checkpoint. If the checkpoint
cannot extend the database file, no transaction succeeds again, not even one that deletes expired requests.
"""

import math
import os
import shutil
import sqlite3
import time
from contextlib import suppress
from pathlib import Path

from stagewire.entry.request_log.wal import MAX_PAGE_COUNT

MAX_CHECKPOINT_BYTES = 16 * 2**20
CHECKPOINT_FILESYSTEM_FRACTION = 1 / 8
UPDATE_INTERVAL_S = 1.0
MAX_RESERVE_BYTES = 4 * 2**20
RESERVE_FILESYSTEM_FRACTION = 1 / 16
DECISION_RESERVE_FRACTION = 1 / 2
ERASURE_RESERVE_FRACTION = 3 / 4  # A tombstone may need a new page.
VIEW_CHANGE_RESERVE_FRACTION = 7 / 8  # Only a view change drops tombstones. The remainder is for the write-ahead log.


class SizeLimiter:
    def __init__(self, connection: sqlite3.Connection, database_path: Path) -> None:
        self.checkpoint_bytes = MAX_CHECKPOINT_BYTES  # The size at which the write-ahead log must be truncated.
        self.is_full = False  # The write-ahead log has less room than the reserve, as after another program's writes.
        self._connection = connection
        self._paths = database_path, database_path.with_name(f"{database_path.name}-wal")
        self._reserve_path = database_path.with_name(f"{database_path.name}-reserve")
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
        database_bytes, wal_bytes = (path.stat().st_size if path.exists() else 0 for path in self._paths)
        self.is_full = usage.free + wal_bytes < self._get_reserve_bytes()
        page_count = (usage.free + database_bytes + wal_bytes - 2 * self.checkpoint_bytes) // self._page_bytes
        self._set_page_limit(page_count)

    def allocate_reserve(self) -> None:
        """Occupy space that `release_reserve` frees, because another program may fill the filesystem."""
        with suppress(OSError), open(os.open(self._reserve_path, os.O_WRONLY | os.O_CREAT, 0o600), "ab", 0) as file:
            # A filesystem may compress zeroes.
            file.write(os.urandom(max(self._get_reserve_bytes() - file.tell(), 0)))

    def release_reserve(self, fraction: float) -> None:
        """Let the next transaction use the reserve, and grow the database until `fraction` of it is used.

        A new page needs room both in the write-ahead log and in the database.
        """
        self._reserve_path.unlink(missing_ok=True)
        (page_count,) = self._connection.execute("PRAGMA page_count").fetchone()
        min_free_bytes = int(self._get_reserve_bytes() * (1 - fraction))
        usable_bytes = max(shutil.disk_usage(self._paths[0]).free - min_free_bytes, 0)
        self._set_page_limit(page_count + usable_bytes // 2 // self._page_bytes)
        self._updated_at = -math.inf

    def _get_reserve_bytes(self) -> int:
        return min(MAX_RESERVE_BYTES, int(shutil.disk_usage(self._paths[0]).total * RESERVE_FILESYSTEM_FRACTION))

    def _set_page_limit(self, page_count: int) -> None:
        self._connection.executescript(f"PRAGMA max_page_count = {min(max(page_count, 1), MAX_PAGE_COUNT)}")
