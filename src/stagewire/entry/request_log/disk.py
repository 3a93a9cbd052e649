"""Runs SQLite transactions on a thread, with group commit."""

import asyncio
import fcntl
import itertools
import os
import queue
import sqlite3
import threading
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple, Protocol, TypeVar

from stagewire.entry.request_log import damaged_files
from stagewire.entry.request_log.disk_space import ERASURE_RESERVE_FRACTION, SizeLimiter, restore_wal_space
from stagewire.entry.request_log.marker import MarkerFile
from stagewire.entry.request_log.read_errors import clear_read_error, get_read_error
from stagewire.entry.request_log.wal import WriteAheadLog, check_wal_continuity
from stagewire.errors import UsageError

DATABASE_NAME = "requests.sqlite3"
MIN_SQLITE_VERSION = (3, 33)  # For UPDATE FROM.
MAX_GROUP_SIZE = 256
MAX_QUEUE_LENGTH = 16384
COPY_STEP_PAGE_COUNT = 256  # A transaction waits for at most one step of a backup.
# Each batch size is a statement of its own, and a cached statement keeps a copy of the last rows that it wrote.
CACHED_STATEMENT_COUNT = 16
READ_CHUNK_BYTES = 2**20

T = TypeVar("T")


class DiskError(Exception):
    """The transaction failed because the disk is full, or the database cannot be read or written."""


class CorruptionError(DiskError):
    """SQLite found its file inconsistent, or a read failed with EIO, which SQLite reports with the same code."""


class ReadError(DiskError):
    """A read failed, in a transaction or in `Disk.read_files`, so an earlier `CorruptionError` proves no damage."""


class _FilesystemFullError(DiskError):
    """The filesystem had no space for a commit or a checkpoint. The limit on the database's size was not the cause."""


class DirectoryInUseError(UsageError):
    """Another process has locked the data directory."""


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

    async def read_files(self) -> None:
        """Read every byte of the database and its write-ahead log, without SQLite. Raise `ReadError` on a failure."""

    async def reset_database(self) -> None:
        """Set the damaged database aside, after all earlier transactions, and continue with an empty one."""

    async def read_damaged_database(self, function: Callable[[sqlite3.Connection], T]) -> T:
        """Run `function`, which must only read, on the database that the last `reset_database` set aside."""

    async def list_damaged_files(self) -> list[str]:
        """Return the names of the files that `reset_database` has set aside, also in earlier runs."""

    async def erase_damaged_files(self, names: Sequence[str]) -> None: ...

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


class _Database(NamedTuple):
    connection: sqlite3.Connection
    descriptor: int
    wal: WriteAheadLog
    size_limiter: SizeLimiter
    resources: ExitStack


class SqliteDisk:
    """Transactions that arrive during one commit share the next commit and its fsync."""

    def __init__(self, data_directory: Path, directory_descriptor: int, resources: ExitStack) -> None:
        self._path = data_directory / DATABASE_NAME
        self._directory_descriptor = directory_descriptor
        self._damaged_path: Path | None = None
        self._database: _Database | None = None  # None while the file is damaged or unreadable.
        try:
            self._open_database()
        except Exception as error:
            if not _may_be_damaged(error):
                raise
        marker_file = resources.enter_context(closing(MarkerFile(directory_descriptor)))
        self.read_marker, self.write_marker = marker_file.read_marker, marker_file.write_marker
        resources.callback(self._close_database)
        self._resources = resources.pop_all()
        self._queue: queue.SimpleQueue[Transaction | None] = queue.SimpleQueue()
        self._is_closed = self._has_stopped = self._is_copying = False
        self._copy_job: Transaction | None = None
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

    async def reset_database(self) -> None:
        await self.run_transaction(mark_reset, durable=False)

    async def read_files(self) -> None:
        await self.run_transaction(mark_read, durable=False)

    async def read_damaged_database(self, function: Callable[[sqlite3.Connection], T]) -> T:
        def read_database(path: Path) -> T:
            with closing(sqlite3.connect(f"{path.absolute().as_uri()}?mode=rw", uri=True)) as connection:
                connection.text_factory = decode_text
                connection.execute("PRAGMA locking_mode = EXCLUSIVE")  # It then creates no -shm file.
                return function(connection)

        assert self._damaged_path is not None
        return await _run_in_thread(read_database, self._damaged_path)

    async def list_damaged_files(self) -> list[str]:
        return await _run_in_thread(damaged_files.list_names, self._path)

    async def erase_damaged_files(self, names: Sequence[str]) -> None:
        for name in names:
            await _run_in_thread(damaged_files.erase_file, self._path.with_name(name))

    async def copy_database(self, target_path: Path) -> None:
        """Fill the empty file at `target_path`, without an fsync. Transactions continue, and the copy includes them."""
        if self._copy_job is not None:
            raise DiskError("another backup is in progress")
        future: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        copied_count, has_restarted = 0, False

        def handle_step(status: int, remaining_count: int, page_count: int) -> None:
            nonlocal copied_count, has_restarted
            # A rollback restarts the copy. A full disk has one each second, so the copy then runs without a pause.
            has_restarted |= page_count - remaining_count <= copied_count
            copied_count = page_count - remaining_count
            if remaining_count and not (has_restarted or self._queue.empty()):
                self._run_queued_transactions()
            if future.cancelled() or self._has_stopped:
                raise DiskError("the node has stopped")

        def copy_pages(connection: sqlite3.Connection) -> None:
            with closing(sqlite3.connect(f"{target_path.as_uri()}?mode=rw", uri=True)) as target:
                target.executescript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF")
                connection.backup(target, pages=COPY_STEP_PAGE_COUNT, progress=handle_step)

        self._copy_job = Transaction(copy_pages, False, future, 0.0)
        try:
            await self.run_transaction(lambda connection: None, durable=False)  # It wakes the thread.
            await future
        finally:
            future.cancel()

    async def close(self) -> None:
        if not self._is_closed:
            self._is_closed = True
            self._queue.put(None)
        await asyncio.to_thread(self._thread.join)

    def _open_database(self) -> _Database:
        with ExitStack() as resources:
            # It is closed last, because closing any descriptor of the file releases SQLite's lock.
            descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, 0o600)
            resources.callback(os.close, descriptor)
            wal_path = Path(f"{self._path}-wal")
            restore_wal_space(wal_path)
            check_wal_continuity(descriptor, wal_path)
            for path in (self._path, wal_path):  # A restored file has the mode of its backup.
                with suppress(FileNotFoundError, PermissionError):
                    path.chmod(0o600)
            os.fsync(self._directory_descriptor)
            connection = sqlite3.connect(
                self._path, isolation_level=None, check_same_thread=False, cached_statements=CACHED_STATEMENT_COUNT
            )
            resources.callback(connection.close)
            connection.text_factory = decode_text
            connection.executescript(
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;"
                "PRAGMA synchronous = FULL; PRAGMA fullfsync = ON;"
                "PRAGMA temp_store = MEMORY; PRAGMA cache_size = -16384; PRAGMA secure_delete = ON"
            )
            wal, size_limiter = WriteAheadLog(connection, descriptor, wal_path), SizeLimiter(connection, self._path)
            self._database = _Database(connection, descriptor, wal, size_limiter, resources.pop_all())
            return self._database

    def _close_database(self) -> None:
        database, self._database = self._database, None
        if database is not None:
            database.resources.close()

    def _replace_database(self) -> None:
        """The file may have a request's only copy, so it is kept."""
        if self._is_copying:  # SQLite would close the file after the copy, and then delete the new write-ahead log.
            raise DiskError("a backup is in progress")
        self._close_database()
        self._damaged_path = damaged_files.rename_database(self._path)
        self._open_database()

    def _read_files(self) -> None:
        try:
            with ExitStack() as files:
                # Closing another descriptor of an open database would release SQLite's lock.
                database = self._database
                descriptors = [database.descriptor if database else files.enter_context(self._path.open("rb")).fileno()]
                with suppress(FileNotFoundError):
                    descriptors.append(files.enter_context(open(f"{self._path}-wal", "rb")).fileno())
                for descriptor in descriptors:
                    for offset in range(0, os.fstat(descriptor).st_size, READ_CHUNK_BYTES):
                        os.pread(descriptor, READ_CHUNK_BYTES, offset)
        except OSError as error:
            raise ReadError(f"cannot read {self._path}: {error.strerror}") from error

    def _process_queue(self) -> None:
        with self._resources:
            while not self._has_stopped:
                self._run_queued_transactions()
                if job := self._copy_job:
                    self._run_copy(job)

    def _run_queued_transactions(self) -> None:
        items = [self._queue.get()]
        while len(items) < MAX_GROUP_SIZE and not self._queue.empty():
            items.append(self._queue.get())
        for _, transactions in itertools.groupby(filter(None, items), _get_mark):
            group = list(transactions)
            _deliver_results(group, self._run_group(group))
        self._has_stopped, database = None in items, self._database
        with suppress(sqlite3.Error, OSError):  # The log stays valid. `truncate_wal` reports the error.
            if database and self._has_stopped:
                database.wal.truncate(database.size_limiter.reserve_bytes)
                database.size_limiter.save_wal_space()
            elif database and database.wal.get_size_bytes() >= database.size_limiter.checkpoint_bytes:
                _truncate_wal(database)

    def _run_copy(self, job: Transaction) -> None:
        result = None
        try:
            if self._database is None:
                raise CorruptionError(f"{self._path} is not a valid database")
            self._is_copying = True
            job.function(self._database.connection)
        except Exception as error:
            result = convert_error(error)
        self._is_copying, self._copy_job = False, None
        _deliver_results([job], [result])

    def _run_group(self, group: list[Transaction], *, uses_reserve: bool = False) -> list[Any]:
        """Return each transaction's result or exception. One failure does not fail the rest of the group."""
        database = self._database
        clear_read_error()
        try:
            if group[0].function is mark_reset:
                self._replace_database()
                return [None] * len(group)
            if group[0].function is mark_read:
                self._read_files()
                return [None] * len(group)
            database = database or self._open_database()
            if uses_reserve:
                database.size_limiter.allow_growth(group[0].reserve_fraction)
            else:
                database.size_limiter.update_limits()
            return _commit_group(database, group)
        except Exception as error:
            if (reason := get_read_error()) and (_may_be_damaged(error) or isinstance(error, CorruptionError)):
                error = ReadError(f"cannot read {self._path}: {reason}")
            if database is None:
                message = f"{self._path} is not a valid database: {error}"
                return [CorruptionError(message) if _may_be_damaged(error) else convert_error(error) for _ in group]
            with suppress(sqlite3.Error):
                database.connection.rollback()
            if len(group) > 1:
                return [self._run_group([transaction])[0] for transaction in group]
            if _is_full(error) and group[0].reserve_fraction and not uses_reserve:
                return self._run_with_reserve(database, group)
            return [convert_error(error)]

    def _run_with_reserve(self, database: _Database, group: list[Transaction]) -> list[Any]:
        """The reserve file is freed only if the write-ahead log cannot take the commit, even when it is empty."""

        def run_checkpoint() -> None:
            with suppress(sqlite3.Error, OSError):
                database.size_limiter.extend_database(database.descriptor)
                _empty_wal(database)

        run_checkpoint()
        results = self._run_group(group, uses_reserve=True)
        if isinstance(results[0], _FilesystemFullError):
            with suppress(OSError):
                database.size_limiter.release_reserve()
            run_checkpoint()
            results = self._run_group(group, uses_reserve=True)
        run_checkpoint()  # Later commits would take the space that this one needs in the database file.
        with suppress(OSError):
            database.size_limiter.allocate_reserve()
        return results


def _may_be_damaged(open_error: Exception) -> bool:
    if isinstance(open_error, sqlite3.OperationalError):
        return open_error.sqlite_errorcode == sqlite3.SQLITE_ERROR
    return isinstance(open_error, sqlite3.DatabaseError | UnicodeDecodeError)  # A message may quote a damaged schema.


async def _run_in_thread(function: Callable[[Path], T], path: Path) -> T:
    try:
        return await asyncio.to_thread(function, path)
    except (OSError, sqlite3.Error, UnicodeDecodeError) as error:
        raise DiskError(str(error)) from error


def _empty_wal(database: _Database) -> None:
    database.wal.truncate(database.size_limiter.reserve_bytes if database.size_limiter.must_keep_wal() else 0)


def _truncate_wal(database: _Database) -> None:
    _empty_wal(database)
    database.size_limiter.allocate_reserve()


@contextmanager
def _detect_full_filesystem() -> Iterator[None]:
    try:
        yield
    except sqlite3.OperationalError as error:
        if _is_full(error):
            raise _FilesystemFullError(str(error)) from error
        raise


def _is_full(error: Exception) -> bool:
    return isinstance(error, _FilesystemFullError) or getattr(error, "sqlite_errorcode", None) == sqlite3.SQLITE_FULL


def _commit_group(database: _Database, group: list[Transaction]) -> list[Any]:
    if group[0].function is mark_truncation:
        with _detect_full_filesystem():
            _truncate_wal(database)
        return [None] * len(group)
    connection, is_durable = database.connection, any(transaction.is_durable for transaction in group)
    # SQLite skips the fsync of a commit that changed no page. Setting application_id always changes one.
    pragma = f"PRAGMA application_id = {database.wal.next_commit_number}"
    change_count = connection.total_changes
    connection.executescript(f"BEGIN; {pragma}" if is_durable else "BEGIN")
    results = [transaction.function(connection) for transaction in group]
    has_changes = connection.total_changes != change_count
    if has_changes and database.size_limiter.is_full and not all(each.reserve_fraction for each in group):
        raise DiskError("database or disk is full")  # Small writes could reuse free pages, and would hide it.
    if has_changes and not is_durable:
        connection.execute(pragma)
    with _detect_full_filesystem():
        connection.commit()
    if has_changes or is_durable:
        database.wal.record_commit()
    return results


def mark_truncation(connection: sqlite3.Connection) -> None:
    """Stands for `Disk.truncate_wal` in a queue of transactions."""


def mark_reset(connection: sqlite3.Connection) -> None:
    """Stands for `Disk.reset_database` in a queue of transactions."""


def mark_read(connection: sqlite3.Connection) -> None:
    """Stands for `Disk.read_files` in a queue of transactions."""


def _get_mark(transaction: Transaction) -> object:
    """What a mark stands for cannot run inside a transaction."""
    return transaction.function if transaction.function in (mark_truncation, mark_reset, mark_read) else None


def convert_error(error: Exception) -> Exception:
    """Return a `DiskError` if the disk caused `error`."""
    # Only a damaged index violates a constraint, and only a damaged schema gives an error message that is not UTF-8.
    if type(error) in (sqlite3.DatabaseError, sqlite3.IntegrityError, UnicodeDecodeError):
        return CorruptionError(str(error))
    return DiskError(str(error)) if isinstance(error, OSError | sqlite3.OperationalError) else error


def decode_text(value: bytes) -> str:
    """A damaged text value must reach the checksum, and not fail its whole query."""
    return value.decode(errors="replace")


def _deliver_results(group: list[Transaction], results: list[Any]) -> None:
    with suppress(RuntimeError):  # The event loop is closed.
        group[0].future.get_loop().call_soon_threadsafe(resolve_futures, group, results)


def resolve_futures(group: list[Transaction], results: list[Any]) -> None:
    for transaction, result in zip(group, results, strict=True):
        if transaction.future.cancelled():
            continue
        if isinstance(result, Exception):
            transaction.future.set_exception(result)
        else:
            transaction.future.set_result(result)


def open_disk(data_directory: Path) -> SqliteDisk:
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
            return SqliteDisk(data_directory, descriptor, resources)
        except BlockingIOError:
            raise DirectoryInUseError(f"data directory {data_directory} is in use by another process") from None
        except (OSError, sqlite3.Error) as error:
            raise UsageError(f"cannot open data directory {data_directory}: {error}") from error


def _create_directory(directory: Path) -> None:
    """Create `directory` and its missing parents, so that they survive a power loss."""
    if directory.is_dir():
        return
    _create_directory(directory.parent)
    directory.mkdir(exist_ok=True)
    sync_path(directory.parent)


def sync_path(path: Path) -> None:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
