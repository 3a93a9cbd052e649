"""Runs SQLite transactions on a thread, with group commit."""

import asyncio
import fcntl
import itertools
import os
import queue
import sqlite3
import threading
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeVar

from stagewire.entry.request_log.disk_space import ERASURE_RESERVE_FRACTION, SizeLimiter
from stagewire.entry.request_log.wal import WriteAheadLog, check_wal_continuity
from stagewire.errors import UsageError

DATABASE_NAME = "requests.sqlite3"
MIN_SQLITE_VERSION = (3, 33)  # For UPDATE FROM.
MAX_GROUP_SIZE = 256
MAX_QUEUE_LENGTH = 16384
# Each batch size is a statement of its own, and a cached statement keeps a copy of the last rows that it wrote.
CACHED_STATEMENT_COUNT = 16

T = TypeVar("T")


class DiskError(Exception):
    """The transaction failed because the disk is full, or the database cannot be read or written."""


class CorruptionError(DiskError):
    """SQLite found its file inconsistent."""


class Disk(Protocol):
    async def run_transaction(
        self, function: Callable[[sqlite3.Connection], T], *, durable: bool, reserve_fraction: float = 0.0
    ) -> T:
        """Run `function` atomically, after all earlier transactions. Return after an fsync if it changed anything.

        `durable` demands the fsync in any case. No change goes without one, because Linux drops the pages of a failed
        fsync, and recovery ignores every commit that follows a dropped one.

        `function` may run on another thread and more than once, so it must change nothing but the database.
        On a full disk, it may grow the database until `reserve_fraction` of the reserved space is used.
        """

    async def truncate_wal(self) -> None:
        """Move all earlier transactions into the database file, and empty the write-ahead log."""

    async def reset_database(self) -> None:
        """Set the damaged database aside, after all earlier transactions, and continue with an empty one."""

    def read_marker(self) -> bytes:
        """Return the last argument of `write_marker` on this machine, or nothing after a reboot."""

    def write_marker(self, marker: bytes) -> None:
        """Save `marker` in memory that outlasts the process, and that no backup of the data directory contains."""

    async def close(self) -> None: ...


class Transaction(NamedTuple):
    function: Callable[[sqlite3.Connection], Any]
    is_durable: bool
    future: "asyncio.Future[Any]"
    reserve_fraction: float


class SqliteDisk:
    """Transactions that arrive during one commit share the next commit and its fsync."""

    def __init__(
        self, connection: sqlite3.Connection, wal: WriteAheadLog, size_limiter: SizeLimiter, resources: ExitStack
    ) -> None:
        self._connection = connection
        self._wal = wal
        self._size_limiter = size_limiter
        self._resources = resources
        self._queue: queue.SimpleQueue[Transaction | None] = queue.SimpleQueue()
        self._is_closed = False
        self._thread = threading.Thread(target=self._process_queue, name="request-log", daemon=True)
        self._thread.start()

    async def run_transaction(
        self, function: Callable[[sqlite3.Connection], T], *, durable: bool, reserve_fraction: float = 0.0
    ) -> T:
        if self._is_closed:
            raise DiskError("the request log is closed")
        if self._queue.qsize() >= MAX_QUEUE_LENGTH:
            raise DiskError(f"{MAX_QUEUE_LENGTH} transactions already wait for the disk")
        future: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._queue.put(Transaction(function, durable, future, reserve_fraction))
        return await future

    async def truncate_wal(self) -> None:
        await self.run_transaction(mark_truncation, durable=False, reserve_fraction=ERASURE_RESERVE_FRACTION)

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._queue.put(None)
        await asyncio.to_thread(self._thread.join)

    def _process_queue(self) -> None:
        with self._resources:
            while True:
                items = [self._queue.get()]
                while len(items) < MAX_GROUP_SIZE and not self._queue.empty():
                    items.append(self._queue.get())
                for _, transactions in itertools.groupby(filter(None, items), _is_truncation):
                    group = list(transactions)
                    results = self._run_group(group)
                    with suppress(RuntimeError):  # The event loop is closed.
                        group[0].future.get_loop().call_soon_threadsafe(resolve_futures, group, results)
                is_closing = items[-1] is None
                with suppress(sqlite3.Error, OSError):  # The log stays valid. `truncate_wal` reports the error.
                    if is_closing or self._wal.get_size_bytes() >= self._size_limiter.checkpoint_bytes:
                        self._wal.truncate()
                if is_closing:
                    return

    def _run_group(self, group: list[Transaction], *, uses_reserve: bool = False) -> list[Any]:
        """Return each transaction's result or exception. One failure does not fail the rest of the group."""
        try:
            if uses_reserve:
                self._size_limiter.release_reserve(group[0].reserve_fraction)
            else:
                self._size_limiter.update_limits()
            return self._commit_group(group)
        except Exception as error:
            with suppress(sqlite3.Error):
                self._connection.rollback()
            if len(group) > 1:
                return [self._run_group([transaction])[0] for transaction in group]
            is_full = getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL
            if is_full and group[0].reserve_fraction and not uses_reserve:
                results = self._run_group(group, uses_reserve=True)
                with suppress(sqlite3.Error, OSError):  # Later commits would take the space that a checkpoint needs.
                    self._truncate_wal()
                return results
            return [convert_error(error)]

    def _truncate_wal(self) -> None:
        self._wal.truncate()
        self._size_limiter.allocate_reserve()

    def _commit_group(self, group: list[Transaction]) -> list[Any]:
        if _is_truncation(group[0]):
            self._truncate_wal()
            return [None] * len(group)
        is_durable = any(transaction.is_durable for transaction in group)
        # SQLite skips the fsync of a commit that changed no page. Setting application_id always changes one.
        pragma = f"PRAGMA application_id = {self._wal.next_commit_number}"
        change_count = self._connection.total_changes
        self._connection.executescript(f"BEGIN; {pragma}" if is_durable else "BEGIN")
        results = [transaction.function(self._connection) for transaction in group]
        has_changes = self._connection.total_changes != change_count
        if has_changes and not is_durable:
            self._connection.execute(pragma)
        self._connection.commit()
        if has_changes or is_durable:
            self._wal.record_commit()
        return results


def mark_truncation(connection: sqlite3.Connection) -> None:
    """Stands for `Disk.truncate_wal` in a queue of transactions."""


def _is_truncation(transaction: Transaction) -> bool:
    """A checkpoint cannot run inside a transaction."""
    return transaction.function is mark_truncation


def convert_error(error: Exception) -> Exception:
    """Return a `DiskError` if the disk caused `error`."""
    if type(error) in (sqlite3.DatabaseError, sqlite3.IntegrityError):  # Only a damaged index violates a constraint.
        return CorruptionError(str(error))
    return DiskError(str(error)) if isinstance(error, OSError | sqlite3.OperationalError) else error


def decode_text(value: bytes) -> str:
    """A damaged text value must reach the checksum, and not fail its whole query."""
    return value.decode(errors="replace")


def resolve_futures(group: list[Transaction], results: list[Any]) -> None:
    for transaction, result in zip(group, results, strict=True):
        if transaction.future.cancelled():
            continue
        if isinstance(result, Exception):
            transaction.future.set_exception(result)
        else:
            transaction.future.set_result(result)


def open_disk(data_directory: Path) -> Disk:
    """Open the database in `data_directory`, which only this process may use and only its owner may read."""
    if sqlite3.sqlite_version_info < MIN_SQLITE_VERSION:
        raise UsageError(f"an entry node needs SQLite 3.33 or later, but Python uses SQLite {sqlite3.sqlite_version}")
    with ExitStack() as resources:
        try:
            _create_directory(data_directory.absolute())
            # A directory with other content, such as /tmp, keeps its mode. The database's files are private anyway.
            if all(path.name.startswith(DATABASE_NAME) for path in data_directory.iterdir()):
                data_directory.chmod(0o700)
            descriptor = os.open(data_directory, os.O_RDONLY | os.O_DIRECTORY)
            resources.callback(os.close, descriptor)
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            database_path = data_directory / DATABASE_NAME
            # It is closed last, because closing any descriptor of the file releases SQLite's lock.
            database_descriptor = os.open(database_path, os.O_RDWR | os.O_CREAT, 0o600)
            resources.callback(os.close, database_descriptor)
            wal_path = Path(f"{database_path}-wal")
            check_wal_continuity(database_descriptor, wal_path)
            for path in (database_path, wal_path):  # A restored file has the mode of its backup.
                with suppress(FileNotFoundError, PermissionError):
                    path.chmod(0o600)
            os.fsync(descriptor)
            connection = sqlite3.connect(
                database_path, isolation_level=None, check_same_thread=False, cached_statements=CACHED_STATEMENT_COUNT
            )
            resources.callback(connection.close)
            connection.text_factory = decode_text
            connection.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;"
                "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
                "PRAGMA temp_store = MEMORY; PRAGMA cache_size = -16384; PRAGMA secure_delete = ON"
            )
            wal = WriteAheadLog(connection, database_descriptor, wal_path)
            size_limiter = SizeLimiter(connection, database_path)
        except BlockingIOError:
            raise UsageError(f"data directory {data_directory} is in use by another process") from None
        except (OSError, sqlite3.Error, UnicodeDecodeError) as error:  # An error message may quote a damaged schema.
            raise UsageError(f"cannot open data directory {data_directory}: {error}") from error
        return SqliteDisk(connection, wal, size_limiter, resources.pop_all())


def _create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents, so that they survive a power loss."""
    if directory.is_dir():
        return
    _create_directory(directory.parent)
    directory.mkdir(exist_ok=True)
    descriptor = os.open(directory.parent, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
