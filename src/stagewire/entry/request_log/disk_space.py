"""Stops the database from growing before its filesystem is full, and keeps room to erase requests.

A delete needs room in the write-ahead log, which SQLite reuses only after a complete checkpoint. If the checkpoint
cannot extend the database file, no transaction succeeds again, not even one that deletes expired requests.

Another program may take any space that the store frees. So the write-ahead log is preallocated, and on a full disk it
is emptied in place. The database grows there only by what it takes from the reserve file at that moment.
"""

import errno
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
TRANSFER_BYTES = 64 * 1024  # Another program can take at most this much in one step of `extend_database`.
DECISION_RESERVE_FRACTION = 1 / 2
ERASURE_RESERVE_FRACTION = 3 / 4  # A tombstone may need a new page.
VIEW_CHANGE_RESERVE_FRACTION = 7 / 8  # Only a view change drops tombstones.
_SAVED_WAL_SUFFIX = "-reserve"


class SizeLimiter:
    def __init__(self, connection: sqlite3.Connection, database_path: Path) -> None:
        self.checkpoint_bytes = MAX_CHECKPOINT_BYTES  # The size at which the write-ahead log must be truncated.
        self.is_full = False  # Less than a reserve's size is free, as after another program's writes.
        self._connection = connection
        self._paths = database_path, database_path.with_name(f"{database_path.name}-wal")
        self._reserve_path = database_path.with_name(f"{database_path.name}-reserve")
        (self._page_bytes,) = connection.execute("PRAGMA page_size").fetchone()
        self._updated_at = -math.inf
        total_bytes = shutil.disk_usage(database_path).total
        self.reserve_bytes = min(MAX_RESERVE_BYTES, int(total_bytes * RESERVE_FILESYSTEM_FRACTION))  # For each file.

    def update_limits(self) -> None:
        """Leave the write-ahead log twice the size at which it is checkpointed. Call this between transactions."""
        if (now := time.monotonic()) - self._updated_at < UPDATE_INTERVAL_S:
            return
        self._updated_at = now
        usage = shutil.disk_usage(self._paths[0])
        if usage.total == 0:  # The filesystem reports no size.
            return
        self.checkpoint_bytes = min(MAX_CHECKPOINT_BYTES, int(usage.total * CHECKPOINT_FILESYSTEM_FRACTION))
        database_bytes, wal_bytes = map(_get_size_bytes, self._paths)
        self.is_full = usage.free + max(wal_bytes - self.reserve_bytes, 0) < self.reserve_bytes
        page_count = (usage.free + database_bytes + wal_bytes - 2 * self.checkpoint_bytes) // self._page_bytes
        self._set_page_limit(page_count)

    def must_keep_wal(self) -> bool:
        """Return whether the write-ahead log has its reserve, and might not get it back after a truncation."""
        has_reserve = _get_size_bytes(self._paths[1]) >= self.reserve_bytes
        return has_reserve and shutil.disk_usage(self._paths[0]).free < 2 * self.checkpoint_bytes

    def allocate_reserve(self) -> None:
        """Occupy space for the database's growth and for the write-ahead log, which another program could take."""
        with suppress(OSError), open(os.open(self._reserve_path, os.O_WRONLY | os.O_CREAT, 0o600), "ab", 0) as file:
            # A filesystem may compress zeroes.
            file.write(os.urandom(max(self.reserve_bytes - file.tell(), 0)))
        if hasattr(os, "posix_fallocate") and shutil.disk_usage(self._paths[0]).free >= 2 * self.reserve_bytes:
            with suppress(OSError), self._paths[1].open("r+b") as file:
                os.posix_fallocate(file.fileno(), 0, self.reserve_bytes)

    def allow_growth(self, fraction: float) -> None:
        """Let the next transaction grow the database until `fraction` of the reserve is used.

        A new page may need room both in the write-ahead log and in the database.
        """
        (page_count,) = self._connection.execute("PRAGMA page_count").fetchone()
        free_bytes = shutil.disk_usage(self._paths[0]).free + _get_size_bytes(self._reserve_path)
        usable_bytes = max(free_bytes - int(self.reserve_bytes * (1 - fraction)), 0)
        self._set_page_limit(page_count + usable_bytes // 2 // self._page_bytes)
        self._updated_at = -math.inf

    def extend_database(self, descriptor: int) -> None:
        """Move the space that the next checkpoint needs from the reserve to the database file, if it is available.

        A step whose space another program took is repeated, because a failed checkpoint would cost the whole reserve.
        """
        size_bytes = self._connection.execute("PRAGMA page_count").fetchone()[0] * self._page_bytes
        with suppress(OSError), self._reserve_path.open("r+b", 0) as reserve:
            while (count := min(size_bytes - (offset := os.fstat(descriptor).st_size), TRANSFER_BYTES)) > 0:
                zeroes, remaining_bytes = bytes(count), max(os.fstat(reserve.fileno()).st_size - count, 0)
                reserve.truncate(remaining_bytes)
                try:
                    os.pwrite(descriptor, zeroes, offset)
                except OSError as error:
                    if error.errno != errno.ENOSPC or not remaining_bytes:
                        raise

    def release_reserve(self) -> None:
        """Free the whole reserve, for a write-ahead log that has too little room of its own."""
        self._reserve_path.unlink(missing_ok=True)

    def save_wal_space(self) -> None:
        """Call this on an empty write-ahead log, before SQLite closes and deletes it. The disk may fill meanwhile."""
        if _get_size_bytes(self._paths[1]) >= self.reserve_bytes:
            self._paths[1].replace(f"{self._paths[1]}{_SAVED_WAL_SUFFIX}")

    def _set_page_limit(self, page_count: int) -> None:
        self._connection.executescript(f"PRAGMA max_page_count = {min(max(page_count, 1), MAX_PAGE_COUNT)}")


def restore_wal_space(wal_path: Path) -> None:
    """Undo `SizeLimiter.save_wal_space`, before SQLite opens the database."""
    with suppress(FileNotFoundError):
        saved_path = Path(f"{wal_path}{_SAVED_WAL_SUFFIX}")
        saved_path.unlink() if wal_path.exists() else saved_path.rename(wal_path)


def _get_size_bytes(path: Path) -> int:
    return path.stat().st_size if path.exists() else 0
