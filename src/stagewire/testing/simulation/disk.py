"""A data directory in memory, with the difference between written and fsynced data."""

import asyncio
import sqlite3
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from typing import Any, TypeVar

from stagewire.entry.request_log.disk import (
    CorruptionError,
    Disk,
    DiskError,
    ReadError,
    Transaction,
    convert_error,
    decode_text,
    mark_truncation,
    resolve_futures,
)
from stagewire.entry.request_log.wal import MAX_PAGE_COUNT
from stagewire.testing.simulation.world import SimulatedProcess, World

T = TypeVar("T")

_WRITE_LATENCY_S = 0.0002
_HUNG_POLL_INTERVAL_S = 0.25
_WRITEBACK_PROBABILITY = 0.05  # That the kernel persists a commit before its fsync has finished.


class SimulatedDisk:
    """Outlives the processes that open it. A killed process loses no commit, and a power loss keeps the fsynced."""

    def __init__(self, world: World, image: bytes = b"") -> None:
        self.is_full = False  # While true, every transaction that changes the database fails, unless it is an erasure.
        self.max_page_count = MAX_PAGE_COUNT  # Of 1 KiB. A transaction may add its fraction of `reserve_page_count`.
        self.reserve_page_count = 0
        self.failing_fsync_count = 0  # This many of the next fsyncs fail with EIO.
        # As on Linux, a failed fsync drops the unsynced pages of earlier commits from the write-ahead log.
        # Recovery stops at them, so no later commit is durable until that log is truncated.
        self.has_dropped_pages = False
        self.fsync_latency_s = 0.002
        self.transaction_time_s = 0.0  # The disk thread's time for each transaction, also for one that only reads.
        self.is_hung = False  # While true, no fsync ends.
        self.is_unreadable = False  # While true, every read fails with EIO, which SQLite reports as damage.
        self.failing_read_count = 0  # This many of the next transactions and `read_files` calls fail in that way.
        self.damaged_images: dict[str, bytes] = {}  # What each reset has set aside, by file name.
        self.marker = b""  # In the memory of the machine that has the disk, so a reboot clears it.
        self.last_process: SimulatedProcess | None = None  # Since that machine's boot.
        self.image = self.durable_image = image  # Serialized SQLite databases.
        self.random = world.create_random()
        self._world = world
        self._open_disk: _OpenDisk | None = None

    def open(self, process: SimulatedProcess) -> Disk:
        if self.last_process is not None and self.last_process.host != process.host:
            self.marker = b""
        self.last_process, self._open_disk = process, _OpenDisk(self, process)
        return self._open_disk

    def lose_power(self) -> None:
        """Drop the commits after the last fsync, and the marker. The caller kills the process first."""
        self.image, self.has_dropped_pages = self.durable_image, False
        self.marker, self.last_process = b"", None

    def damage_rows(self, statement: str) -> None:
        """Execute the SQL `statement` on the database of the running node, which is not told."""
        assert self._open_disk is not None
        connection = self._open_disk.connection
        if not connection.execute(statement).rowcount:
            raise LookupError(f"{statement!r} changed no row")
        self.image = self.durable_image = connection.serialize()

    def flip_bit(self, content: bytes, byte_index: int = 0) -> None:
        """Damage each occurrence of `content` in the database file. The caller kills the process first."""
        damaged = bytearray(content)
        damaged[byte_index] ^= 1
        if content not in self.image:
            raise LookupError(f"the database does not contain {content!r}")
        self.image, self.durable_image = (image.replace(content, damaged) for image in (self.image, self.durable_image))

    def create_snapshot(self) -> "SimulatedDisk":
        """Return a copy of the fsynced data, as a backup would restore it."""
        return SimulatedDisk(self._world, self.durable_image)

    def query_durable_rows(self, query: str) -> list[Any]:
        if not self.durable_image:
            return []
        with closing(_load_image(self.durable_image)) as connection:
            return connection.execute(query).fetchall()


def _load_image(image: bytes) -> sqlite3.Connection:
    connection = sqlite3.connect(":memory:", isolation_level=None)
    connection.text_factory = decode_text
    connection.execute("PRAGMA secure_delete = ON")
    if image:
        connection.deserialize(image)
    else:
        connection.executescript("PRAGMA page_size = 1024; PRAGMA auto_vacuum = FULL")  # Each commit copies the image.
    return connection


class _OpenDisk:
    """As on a real disk, transactions that arrive during one commit share the next commit."""

    def __init__(self, disk: SimulatedDisk, process: SimulatedProcess) -> None:
        self._disk = disk
        self._loop = process.loop
        self.connection = _load_image(disk.image)
        self._queue: list[Transaction] = []
        self._is_busy = False
        self._is_closed = False

    async def run_transaction(
        self, function: Callable[[sqlite3.Connection], T], *, durable: bool, reserve_fraction: float = 0.0
    ) -> T:
        if self._is_closed:
            raise DiskError("the request log is closed")
        future: asyncio.Future[T] = self._loop.create_future()
        self._queue.append(Transaction(function, durable, future, reserve_fraction))
        if not self._is_busy:
            self._is_busy = True
            self._loop.call_later(_WRITE_LATENCY_S, self._write_group)
        return await future

    async def truncate_wal(self) -> None:
        await self.run_transaction(mark_truncation, durable=True)

    async def reset_database(self) -> None:
        with suppress(CorruptionError):  # A rename reads no page.
            await self.run_transaction(lambda connection: None, durable=False)
        self._disk.damaged_images[f"damaged-{self._loop.time()}"] = self._disk.image
        self._disk.image = self._disk.durable_image = b""
        self.connection = _load_image(b"")

    async def read_files(self) -> None:
        try:
            await self.run_transaction(lambda connection: None, durable=False)
        except CorruptionError as error:
            raise ReadError("Input/output error") from error

    async def read_damaged_database(self, function: Callable[[sqlite3.Connection], T]) -> T:
        try:
            with closing(_load_image(next(reversed(self._disk.damaged_images.values()), b""))) as connection:
                return function(connection)
        except (sqlite3.Error, UnicodeDecodeError) as error:
            raise DiskError(str(error)) from error

    async def list_damaged_files(self) -> list[str]:
        return list(self._disk.damaged_images)

    async def erase_damaged_files(self, names: Sequence[str]) -> None:
        for name in names:
            del self._disk.damaged_images[name]

    def read_marker(self) -> bytes:
        return self._disk.marker

    def write_marker(self, marker: bytes) -> None:
        self._disk.marker = marker

    async def close(self) -> None:
        with suppress(CorruptionError):
            await self.run_transaction(lambda connection: None, durable=False)
        self._is_closed = True

    def _write_group(self) -> None:
        group, self._queue = self._queue, []
        if self._disk.transaction_time_s:
            self._loop.call_later(len(group) * self._disk.transaction_time_s, self._commit_group, group)
        else:
            self._commit_group(group)

    def _commit_group(self, group: list[Transaction]) -> None:
        disk, change_count = self._disk, self.connection.total_changes
        results = list(map(self._run_transaction, group))
        has_changed = self.connection.total_changes != change_count
        if not (has_changed or any(transaction.is_durable for transaction in group)):
            self._finish_group(group, results)
            return
        previous_image, disk.image = disk.image, self.connection.serialize()
        if disk.random.random() < _WRITEBACK_PROBABILITY and not (disk.has_dropped_pages or disk.failing_fsync_count):
            disk.durable_image = disk.image
        latency_s = disk.fsync_latency_s * disk.random.uniform(0.5, 1.5)
        self._loop.call_later(latency_s, self._finish_fsync, group, results, previous_image)

    def _finish_fsync(self, group: list[Transaction], results: list[Any], previous_image: bytes) -> None:
        disk = self._disk
        if disk.is_hung:
            self._loop.call_later(_HUNG_POLL_INTERVAL_S, self._finish_fsync, group, results, previous_image)
            return
        if disk.failing_fsync_count:
            disk.failing_fsync_count -= 1
            disk.has_dropped_pages |= previous_image != disk.durable_image
            disk.image, self.connection = previous_image, _load_image(previous_image)
            results = [DiskError("disk I/O error") for _ in group]
        else:
            disk.has_dropped_pages &= all(transaction.function is not mark_truncation for transaction in group)
            if not disk.has_dropped_pages:
                disk.durable_image = disk.image
        self._finish_group(group, results)

    def _run_transaction(self, transaction: Transaction) -> Any:
        connection, change_count = self.connection, self.connection.total_changes
        if self._disk.is_unreadable or self._disk.failing_read_count:
            self._disk.failing_read_count = max(self._disk.failing_read_count - 1, 0)
            return CorruptionError("database disk image is malformed")
        try:
            if self._disk.reserve_page_count:
                reserve_count = int(transaction.reserve_fraction * self._disk.reserve_page_count)
                connection.execute(f"PRAGMA max_page_count = {self._disk.max_page_count + reserve_count}")
            with connection:
                connection.execute("BEGIN")
                result = transaction.function(connection)
                if self._disk.is_full and not transaction.reserve_fraction and connection.total_changes != change_count:
                    raise DiskError("database or disk is full")
        except Exception as error:
            return convert_error(error)
        return result

    def _finish_group(self, group: list[Transaction], results: list[Any]) -> None:
        resolve_futures(group, results)
        self._is_busy = bool(self._queue)
        if self._is_busy:
            self._loop.call_later(_WRITE_LATENCY_S, self._write_group)
