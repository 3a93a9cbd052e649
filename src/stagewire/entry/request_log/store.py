"""One data directory: its identity, its incarnation, its clock, and the state of its disk."""

import asyncio
import enum
import sqlite3
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial
from typing import TypeVar

import msgspec

from stagewire.entry.request_log import index_checks, integrity, log_schema, tables
from stagewire.entry.request_log.disk import CorruptionError, Disk, DiskError, ReadError
from stagewire.entry.request_log.disk_space import ERASURE_RESERVE_FRACTION
from stagewire.entry.request_log.disk_timeout import CHECK_INTERVAL_S, DISK_TIMEOUT_S, DiskWatchdog
from stagewire.entry.request_log.interface import StoreId
from stagewire.entry.request_log.salvage import salvage_rows
from stagewire.errors import UsageError
from stagewire.transport.interface import Environment

DAMAGE_CONFIRMATION_COUNT = 3
REPAIR_BACKOFF_FACTOR = 10
STATE_KEY = "store_state"
STORE_ID_KEYS = ("store_id", "store_id_copy")
WRITE_PROBE_BYTES = 256 * 1024  # A disk counts as writable again once it has room for a long prompt.

T = TypeVar("T")


class StoreState(msgspec.Struct, frozen=True, array_like=True):
    """Every transaction that changes the database saves it."""

    incarnation: int = 0
    transaction_number: int = 0
    time_s: float = 0.0
    offset_s: float = 0.0  # Store time minus the monotonic time of the boot in which it was saved.


class _Condition(enum.Enum):
    INTACT = enum.auto()
    SUSPECTED = enum.auto()  # SQLite has reported damage. No transaction runs until it is confirmed or not.
    UNREADABLE = enum.auto()  # A read error explains that report. The store is unwritable, but still erases and votes.
    DAMAGED = enum.auto()  # No transaction runs until the repair.


class Store:
    """It keeps its incarnation only as long as it provably has everything that it has acknowledged."""

    def __init__(self, disk: Disk, environment: Environment) -> None:
        self.store_id: StoreId = ""
        self.incarnation = 0
        self.first_address = ""
        self.is_writable = False
        self.has_erased_content = False  # The write-ahead log may still contain it.
        self.damaged_row_count = 0
        self.handle_status_change: Callable[[], None] = lambda: None
        self.damage_detected = asyncio.Event()
        self.database_reset = asyncio.Event()
        self.reset_time_s = 0.0  # Store time of this process's last reset.
        self.has_old_data = False  # The database was migrated from formats 1 to 3, and has not been reset since.
        self.watchdog = DiskWatchdog(disk)
        self._disk = disk
        self._environment = environment
        self._offset_s = 0.0
        self._transaction_number = 0
        self._marked_number = 0
        self._condition = _Condition.INTACT
        self._repair_at = self._indexing_at = 0.0
        self._may_have_dropped_pages = True  # See `probe_disk`.
        self._initial_metadata: dict[str, bytes | None] = {}

    @property
    def _is_blocked(self) -> bool:
        return self._condition in (_Condition.SUSPECTED, _Condition.DAMAGED)

    def get_time_s(self) -> float:
        """Return the store time. It follows the monotonic clock, and stands still while the machine is off."""
        return self._environment.clock.now() + self._offset_s

    async def open(self) -> None:
        deadline = self._environment.clock.now() + DISK_TIMEOUT_S
        while True:
            try:
                try:
                    return await self._confirm_damage(self._load_store)
                except CorruptionError:
                    await self._reset_database()
                    return await self._load_store()
            except DiskError as error:
                if not isinstance(error, ReadError) or self._environment.clock.now() > deadline:
                    raise UsageError(f"cannot open the request log: {error}") from error
            await asyncio.sleep(CHECK_INTERVAL_S)

    async def _confirm_damage(self, operation: Callable[[], Awaitable[None]]) -> None:
        """Run `operation`. Raise `CorruptionError` only if it keeps failing although every byte can be read.

        Damage fails every attempt. An attempt with a failed read raises `ReadError`. A read error that goes
        undetected also fails `read_files`, or has ended and lets an attempt succeed.
        """
        for _ in range(DAMAGE_CONFIRMATION_COUNT):
            try:
                return await operation()
            except CorruptionError as error:
                last_error = error
                await self._disk.read_files()
        raise last_error

    async def _load_store(self) -> None:
        version = await self._run_unchecked(log_schema.read_version)
        if version:
            await self._run_unchecked(partial(log_schema.check_columns, version=version))
        if version < log_schema.FORMAT_VERSION:
            await self._migrate_schema(version)
        self._initial_metadata = await self._run_unchecked(log_schema.read_metadata)
        self.has_old_data = "previous_version" in self._initial_metadata
        store_id = next(filter(None, [self.pop_metadata(key, str) for key in STORE_ID_KEYS]), None)
        self.store_id = store_id or f"{self._environment.random.getrandbits(64):016x}"
        self.first_address = self.pop_metadata("first_address", str)
        state = self.pop_metadata(STATE_KEY, StoreState)
        self._transaction_number = state.transaction_number
        self._offset_s = state.time_s - self._environment.clock.now()
        incarnation, _, number = self._disk.read_marker().partition(b" ")
        # The last commit before a crash may lack its marker, but then it had no reply either.
        if incarnation == b"%d" % state.incarnation and number.isdigit() and int(number) <= state.transaction_number:
            self.incarnation, self._offset_s = state.incarnation, max(self._offset_s, state.offset_s)
        else:
            self._renew_incarnation()
        with suppress(DiskError):  # `probe_disk` repairs the damage.
            await self._run_checked(integrity.verify_at_start, 0.0)

    async def _migrate_schema(self, version: int) -> None:
        values: dict[str, object] = {} if version else {"first_address": self._environment.network.address}
        if 0 < version < log_schema.FIRST_GROUP_VERSION:
            values["previous_version"] = version
        migrate = partial(log_schema.migrate_schema, version=version, metadata=_encode_values(values))
        await self.truncate_wal()
        async with self.watchdog.limit_duration():
            await self._disk.run_transaction(migrate, durable=True, reserve_fraction=ERASURE_RESERVE_FRACTION)

    async def _reset_database(self) -> None:
        self.has_old_data, self.reset_time_s = False, self.get_time_s() if self.store_id else 0.0
        await self._disk.reset_database()
        row_count = 0
        try:
            await self._migrate_schema(0)
            row_count = await salvage_rows(self._disk)
        finally:
            self.database_reset.set()
            self._environment.log.write_event("request_log_database_reset", salvaged_row_count=row_count)

    def _renew_incarnation(self) -> None:
        self.incarnation = self._environment.random.getrandbits(62) + 1
        self._disk.write_marker(b"")

    async def probe_disk(self) -> None:
        """Repair any damage, and enable writes if a large one succeeds.

        A crashed run may have left a commit without its fsync. If the next fsync fails, Linux drops those pages, and
        recovery would stop at them and ignore every later commit. The write-ahead log is therefore emptied first.
        """
        with suppress(DiskError):
            if self._condition is not _Condition.INTACT:
                await self._recover_database()
            await self.truncate_wal()
            for probe in (bytes(WRITE_PROBE_BYTES), b""):
                values = _encode_values({"probe": probe, **dict.fromkeys(STORE_ID_KEYS, self.store_id)})
                await self._run_checked(partial(log_schema.write_metadata, values=values), 0.0)
            if await self._run_checked(log_schema.list_deferred_indexes, 0.0):
                await self._create_indexes()
            self.is_writable = self._condition is _Condition.INTACT
            self.handle_status_change()

    async def _create_indexes(self) -> None:
        """As `_recover_database`, it has no timeout, and pauses after a failure."""
        clock = self._environment.clock
        if (started_at := clock.now()) < self._indexing_at:
            raise DiskError("the disk had no room for the indexes")
        try:
            await self._disk.run_transaction(log_schema.create_deferred_indexes, durable=True)
        except DiskError as error:
            self._indexing_at = clock.now() + REPAIR_BACKOFF_FACTOR * (clock.now() - started_at)
            self._handle_disk_error(error)
            raise

    async def _recover_database(self) -> None:
        """It reads the whole log, so it has no timeout, and after a failure it leaves the disk alone for a while."""
        clock = self._environment.clock
        if self.watchdog.is_hung or (started_at := clock.now()) < self._repair_at:
            raise DiskError("the database is damaged or unreadable")
        try:
            if self._condition is not _Condition.DAMAGED:
                await self._check_database()
            if self._condition is _Condition.DAMAGED:
                try:
                    await self._confirm_damage(self._repair_database)
                except CorruptionError:
                    await self._reset_database()
        except DiskError:
            self._repair_at = clock.now() + REPAIR_BACKOFF_FACTOR * (clock.now() - started_at)
            raise
        self._condition = _Condition.INTACT

    async def _check_database(self) -> None:
        try:
            await self._confirm_damage(partial(self._disk.run_transaction, integrity.verify_database, durable=False))
        except CorruptionError as error:
            self._record_damage(error)
        except DiskError as error:
            if self._condition is _Condition.SUSPECTED:
                self._environment.log.write_event("request_log_read_failed", error=str(error))
                self._condition = _Condition.UNREADABLE
            raise

    async def _repair_database(self) -> None:
        if await self._disk.run_transaction(log_schema.read_version, durable=False):
            row_ids = await self._disk.run_transaction(tables.list_damaged_rows, durable=False)
            repair = partial(tables.repair_tables, damaged_row_ids=row_ids)
            await self._disk.run_transaction(repair, durable=True, reserve_fraction=ERASURE_RESERVE_FRACTION)
            self.damaged_row_count += len(row_ids)
        else:  # An earlier repair reset the database, and then failed.
            await self._migrate_schema(0)

    async def truncate_wal(self) -> None:
        self.has_erased_content = False
        try:
            async with self.watchdog.limit_duration():
                await self._disk.truncate_wal()
        except DiskError as error:
            self.has_erased_content = True
            self._handle_disk_error(error)
            raise
        self._may_have_dropped_pages = False

    def pop_metadata(self, key: str, value_type: type[T]) -> T:
        if key in self._initial_metadata:
            try:
                return msgspec.msgpack.decode(self._initial_metadata.pop(key) or b"", type=value_type)
            except ValueError:
                self._environment.log.write_event("request_log_metadata_damaged", key=key)
        return value_type()

    def list_metadata_keys(self, prefix: str) -> list[str]:
        return [key for key in self._initial_metadata if isinstance(key, str) and key.startswith(prefix)]

    async def write_metadata(self, key: str, value: object) -> None:
        await (self.update_metadata({}, [key]) if value is None else self.update_metadata({key: value}, []))

    async def update_metadata(self, values: dict[str, object], deleted_keys: list[str]) -> None:
        encoded_values = _encode_values(values)

        def update_rows(connection: sqlite3.Connection) -> None:
            for key in deleted_keys:
                log_schema.delete_metadata(connection, key)
            log_schema.write_metadata(connection, encoded_values)

        if not values:
            await self.prepare_transaction()
        await self.run_transaction(update_rows, 0.0 if values else ERASURE_RESERVE_FRACTION)

    async def save_time(self) -> None:
        """It also shows whether an idle disk still works."""
        await self.write_metadata("probe", b"")

    async def prepare_transaction(self) -> None:
        """After a disk error, a transaction can write only once this has succeeded. See `probe_disk`."""
        if self._may_have_dropped_pages and not self._is_blocked:
            with suppress(DiskError):
                await self.truncate_wal()

    async def run_transaction(
        self, function: Callable[[sqlite3.Connection], T], reserve_fraction: float = ERASURE_RESERVE_FRACTION
    ) -> T:
        """Queue `function` without yielding. Without a `reserve_fraction`, it needs a writable store."""
        if not (self.is_writable or reserve_fraction):
            raise DiskError("an earlier write failed, and the disk has not recovered")
        return await self._run_checked(function, reserve_fraction)

    async def _run_checked(self, function: Callable[[sqlite3.Connection], T], reserve_fraction: float) -> T:
        if self._is_blocked:
            raise DiskError("the database is damaged or unreadable")
        self._transaction_number += 1
        state = StoreState(self.incarnation, self._transaction_number, self.get_time_s(), self._offset_s)
        may_write = not self._may_have_dropped_pages

        def run_function(connection: sqlite3.Connection) -> tuple[T, bool]:
            change_count = connection.total_changes
            result = function(connection)
            if has_changes := connection.total_changes != change_count:
                if not may_write:
                    raise DiskError("the write-ahead log may lack pages, and cannot be truncated")
                log_schema.write_metadata(connection, _encode_values({STATE_KEY: state}))
            return result, has_changes

        try:
            result, has_changes = await self._run_unchecked(run_function, reserve_fraction)
        except DiskError as error:
            self._handle_disk_error(error)
            raise
        if state.incarnation != self.incarnation:
            raise DiskError("the database is damaged")
        if has_changes and state.transaction_number > self._marked_number:
            self._marked_number = state.transaction_number
            self._disk.write_marker(b"%d %d" % (state.incarnation, state.transaction_number))
        return result

    async def _run_unchecked(self, function: Callable[[sqlite3.Connection], T], reserve_fraction: float = 0.0) -> T:
        async with self.watchdog.limit_duration():
            return await self._disk.run_transaction(function, durable=False, reserve_fraction=reserve_fraction)

    def request_damage_check(self) -> None:
        """Stop serving until the whole file has been checked, and repair what that finds."""
        self._handle_disk_error(CorruptionError("a backup has found damage"))

    def _handle_disk_error(self, error: DiskError) -> None:
        if self.is_writable:
            self._environment.log.write_event("request_log_write_failed", error=str(error))
        self.is_writable = False
        self._may_have_dropped_pages = True
        if isinstance(error, tables.DamagedRowError | index_checks.DamagedIndexError):  # The bytes were read.
            self._record_damage(error)
        elif isinstance(error, CorruptionError | ReadError) and self.store_id and self._condition is _Condition.INTACT:
            self._condition = _Condition.SUSPECTED
            self.damage_detected.set()
        self.handle_status_change()

    def _record_damage(self, error: CorruptionError) -> None:
        if self._condition is not _Condition.DAMAGED:
            self._environment.log.write_event("request_log_damaged", error=str(error))
            self._condition = _Condition.DAMAGED
            self._renew_incarnation()
            self.damage_detected.set()
            self.handle_status_change()


def _encode_values(values: dict[str, object]) -> dict[str, bytes]:
    return {key: msgspec.msgpack.encode(value) for key, value in values.items()}
