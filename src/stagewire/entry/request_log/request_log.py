"""One data directory's store of requests, and its change feed."""

import sqlite3
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any, TypeVar

import msgspec

from stagewire.entry.request_log import log_schema
from stagewire.entry.request_log.copies import RequestCopy, StoreId, StoreSet, merge_store_sets
from stagewire.entry.request_log.disk import Disk, DiskError
from stagewire.entry.request_log.log_messages import ChangeCursor
from stagewire.errors import UsageError
from stagewire.transport.interface import Environment

PAGE_ROW_COUNT = 256
MAX_RUN_COUNT = 64
MAX_DELETE_BYTES = 256 * 1024  # Deleted bytes are overwritten, so they need room in the write-ahead log.
WRITE_PROBE_BYTES = 256 * 1024  # A disk counts as writable again once it has room for a long prompt.

T = TypeVar("T")


class RequestLog:
    """Each write gives its row the next change number. Peers follow these numbers, so no step scans the log.

    A restart may have restored an old disk, which reuses change numbers. The log therefore records the number at
    which each run started, and rewinds a cursor from an earlier run to the start of the following run.
    """

    def __init__(self, disk: Disk, environment: Environment, retention_s: float) -> None:
        self.store_id: StoreId = ""
        self.is_new = False  # This process created the store, so the store has lost nothing.
        self.is_writable = False
        self.last_change_number = 0
        self.pending_write_count = 0
        self.holder_sets: dict[StoreSet, int] = {}  # The holders of every row, with a bound on their change numbers.
        self._disk = disk
        self._environment = environment
        self._retention_s = retention_s
        self._initial_metadata: dict[str, bytes] = {}
        self._runs: list[ChangeCursor] = []

    async def open(self) -> None:
        try:
            self.is_new = not await self._read(log_schema.check_schema)
            if self.is_new:
                await self._write(log_schema.create_schema, f"{self._environment.random.getrandbits(64):016x}")
            self._initial_metadata = await self._read(log_schema.read_metadata)
            last_change_number = await self._read(log_schema.read_last_change_number)
            self.holder_sets = dict.fromkeys(await self._read(log_schema.list_holder_sets), last_change_number)
        except DiskError as error:
            raise UsageError(f"cannot open the request log: {error}") from error
        runs = self.pop_metadata("runs", list[ChangeCursor])[-MAX_RUN_COUNT:]
        self.last_change_number = max([last_change_number, *(run.change_number for run in runs)])
        self._runs = [*runs, self.get_cursor()]
        await self.probe_disk()
        self.store_id = self.pop_metadata("store_id", str)

    async def probe_disk(self) -> None:
        """Record this run, which also fsyncs whatever a crashed run left unsynced. Success enables writes."""
        with suppress(DiskError):
            values = {"runs": msgspec.msgpack.encode(self._runs), "probe": bytes(WRITE_PROBE_BYTES)}
            await self._write(log_schema.write_metadata, values)
            await self._write(log_schema.write_metadata, {"probe": b""}, durable=False)
            self.is_writable = True

    def pop_metadata(self, key: str, value_type: type[T]) -> T:
        """Return the value that `key` had at start-up, or an empty `value_type`."""
        value = self._initial_metadata.pop(key, None)
        return value_type() if value is None else msgspec.msgpack.decode(value, type=value_type)

    async def write_metadata(self, key: str, value: object) -> None:
        self._check_writable()
        await self._write(log_schema.write_metadata, {key: msgspec.msgpack.encode(value)})

    async def list_unfinished_requests(self) -> list[tuple[str, StoreSet]]:
        return await self._read(log_schema.list_unfinished_requests)

    async def read_copies(self, request_ids: Sequence[str], max_bytes: int) -> tuple[list[RequestCopy], list[str]]:
        """Return about `max_bytes` of retained copies, and the ids that remain to be read."""
        return await self._read(log_schema.read_copies, request_ids, self._get_expiry_time(), max_bytes)

    async def write_copies(self, copies: Sequence[RequestCopy]) -> list[RequestCopy]:
        """Merge `copies` into the log, and return the merged copies after an fsync."""
        self._check_writable()
        copies = [
            msgspec.structs.replace(copy, recorded_on=merge_store_sets(copy.recorded_on, [self.store_id]))
            for copy in copies
        ]
        base_change_number = self._allocate_change_numbers(len(copies))
        unix_time = self._environment.clock.get_unix_time()
        merged = await self._write(
            log_schema.write_copies, copies, base_change_number, unix_time, self._get_expiry_time()
        )
        for copy in merged:
            self.holder_sets[copy.holders] = base_change_number + len(copies)
        return merged

    def get_cursor(self) -> ChangeCursor:
        return ChangeCursor(self._environment.node_id, self.last_change_number)

    def resolve_cursor(self, cursor: ChangeCursor) -> int:
        """Return the change number up to which the owner of `cursor` has read this disk's feed."""
        for run, next_run in zip(self._runs, [*self._runs[1:], self.get_cursor()], strict=True):
            if run.run_id == cursor.run_id:
                return min(cursor.change_number, next_run.change_number)
        return 0

    async def list_changes(self, holder: StoreId, after_change_number: int) -> tuple[str, ChangeCursor, bool]:
        """Return one page of the feed for `holder`, the cursor after it, and whether more pages follow."""
        end = self.get_cursor()
        if after_change_number == end.change_number:
            return "[]", end, False
        summaries, change_number = await self._read(
            log_schema.list_changes, holder, after_change_number, PAGE_ROW_COUNT
        )
        if change_number is None:
            return summaries, end, False
        return summaries, ChangeCursor(end.run_id, change_number), True

    async def find_outdated_requests(self, summaries: str) -> list[str]:
        """Compare a page of another store's feed with this log."""
        if summaries == "[]":
            return []
        self._check_writable()
        base_change_number = self._allocate_change_numbers(PAGE_ROW_COUNT)
        request_ids, holder_sets = await self._write(
            log_schema.find_outdated_requests, summaries, base_change_number, durable=False
        )
        self.holder_sets |= dict.fromkeys(holder_sets, base_change_number + PAGE_ROW_COUNT)
        return request_ids

    async def add_holders(self, holders: StoreSet, store_ids: Sequence[StoreId]) -> int:
        """Add `store_ids` to the holders of one page of the rows that have `holders`. Return the row count."""
        self._check_writable()
        new_holders = merge_store_sets(holders, store_ids)
        base_change_number = self._allocate_change_numbers(PAGE_ROW_COUNT)
        row_count = await self._write(
            log_schema.replace_holders, holders, new_holders, base_change_number, PAGE_ROW_COUNT
        )
        if row_count:
            self.holder_sets[new_holders] = base_change_number + row_count
        if row_count < PAGE_ROW_COUNT:
            del self.holder_sets[holders]
        return row_count

    async def delete_expired_requests(self) -> None:
        """Runs also while the disk is full, because deleted rows make room for new ones."""
        arguments = self._get_expiry_time(), PAGE_ROW_COUNT, MAX_DELETE_BYTES
        while await self._write(log_schema.delete_expired_requests, *arguments, durable=False):
            pass

    def _get_expiry_time(self) -> float:
        return self._environment.clock.get_unix_time() - self._retention_s

    def _allocate_change_numbers(self, count: int) -> int:
        """Return the number before the allocated ones. The caller must start its transaction without yielding."""
        self.last_change_number += count
        return self.last_change_number - count

    def _check_writable(self) -> None:
        if not self.is_writable:
            raise DiskError("an earlier write failed, and the disk has not recovered")

    async def _read(self, function: Callable[..., T], *arguments: Any) -> T:
        return await self._disk.run_transaction(_bind_arguments(function, arguments), durable=False)

    async def _write(self, function: Callable[..., T], *arguments: Any, durable: bool = True) -> T:
        self.pending_write_count += 1
        try:
            return await self._disk.run_transaction(_bind_arguments(function, arguments), durable=durable)
        except DiskError as error:
            if self.is_writable:
                self._environment.log.write_event("request_log_write_failed", error=str(error))
            self.is_writable = False
            raise
        finally:
            self.pending_write_count -= 1


def _bind_arguments(function: Callable[..., T], arguments: tuple[Any, ...]) -> Callable[[sqlite3.Connection], T]:
    return lambda connection: function(connection, *arguments)
