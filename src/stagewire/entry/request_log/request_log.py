"""One data directory's store of requests, and its change feed."""

import dataclasses
import math
import sqlite3
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import contextmanager, suppress
from typing import Any, TypeVar

import msgspec

from stagewire.entry.request_log import log_schema, queries
from stagewire.entry.request_log.copies import RequestCopy, StoreId, StoreSet, merge_copies, merge_store_sets
from stagewire.entry.request_log.disk import CorruptionError, Disk, DiskError
from stagewire.entry.request_log.disk_space import DECISION_RESERVE_FRACTION, ERASURE_RESERVE_FRACTION
from stagewire.entry.request_log.disk_timeout import DISK_TIMEOUT_S, DiskWatchdog
from stagewire.entry.request_log.log_messages import ChangeCursor, Downtime
from stagewire.entry.request_log.retention import MAX_ABSENCE_S, REQUEST_KINDS, RetentionPolicy, RowKind
from stagewire.entry.request_log.roster import Roster
from stagewire.entry.request_log.store_clock import ClockState, StoreClock
from stagewire.errors import UsageError
from stagewire.transport.interface import Environment

PAGE_ROW_COUNT = 256
EXPIRY_TOMBSTONE_VERSION = 3
REBUILD_BACKOFF_FACTOR = 10
MAX_RUN_COUNT = 64
MIN_REPORTED_DOWNTIME_S = 60.0  # An ordinary restart does not replace the downtime in `get_downtime`.
MAX_DELETE_BYTES = 256 * 1024  # Deleted bytes are overwritten, so they need room in the write-ahead log.
MAX_VERIFY_BYTES = 2**20
STORE_ID_KEYS = ("store_id", "store_id_copy")  # Nothing else can restore it.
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
        self.has_long_downtime = False  # Or its wall clock is wrong.
        self.has_dormant_outcomes = False
        self.is_writable = False
        self._read_failed_at = -math.inf
        self.has_erased_content = False  # The write-ahead log may still contain it.
        self.damaged_ids: dict[str, None] = {}
        self.last_change_number = 0
        self.pending_write_count = 0
        self.holder_sets: dict[StoreSet, int] = {}  # The holders of every row, with a bound on their change numbers.
        self.unwritten_tombstones: dict[str, RequestCopy] = {}  # They hide their rows until a write succeeds.
        self.acknowledged_cursors: dict[StoreId, ChangeCursor] = {}  # The peers' saved positions in this log's feed.
        self.watchdog = DiskWatchdog(disk)
        self._disk = disk
        self._environment = environment
        self._clock = StoreClock(environment.clock, ClockState())
        self._policy = RetentionPolicy(retention_s)
        self._downtime_started_at = 0.0  # Unix seconds.
        self._downtime_ended_at = 0.0  # Store time.
        self._first_downtime_at = 0.0  # The start of the long downtimes that under `retention_s` of uptime separate.
        self._is_downtime_unsaved = False
        self._has_corrupt_index = False
        self._rebuild_at = 0.0
        self._may_have_dropped_pages = True  # See `probe_disk`.
        self._format_version = log_schema.FORMAT_VERSION
        self._initial_metadata: dict[str, bytes | None] = {}
        self._runs: list[ChangeCursor] = []
        self._unwritten_holders: dict[StoreSet, StoreSet] = {}
        self._feed_generations: Counter[StoreId] = Counter()

    @property
    def is_readable(self) -> bool:
        return self._environment.clock.now() - self._read_failed_at > DISK_TIMEOUT_S

    @property
    def long_downtime_s(self) -> float:
        return self._policy.long_downtime_s

    def get_downtime(self) -> Downtime | None:
        if not self._downtime_started_at:
            return None
        uptime_s, retention_s = self._clock.now() - self._downtime_ended_at, self._policy.retention_s
        ended_at = self._environment.clock.get_unix_time() - uptime_s
        has_tombstones = ended_at - self._first_downtime_at < MAX_ABSENCE_S
        lifetime_s = retention_s + (self._downtime_started_at - self._first_downtime_at if has_tombstones else 0.0)
        is_recent = uptime_s < self._policy.max_downtime_s
        return Downtime(self._downtime_started_at, ended_at, lifetime_s if uptime_s < retention_s else 0.0, is_recent)

    async def open(self) -> None:
        try:
            await self._load_store()
        except CorruptionError as error:  # SQLite also reports a failed read so, and the file may be the only copy.
            message = f"cannot open the request log: {error}; use an empty --data-dir, which other entry nodes fill"
            raise UsageError(message) from error
        except DiskError as error:
            raise UsageError(f"cannot open the request log: {error}") from error
        await self.probe_disk()

    async def _load_store(self) -> None:
        version = await self._read(log_schema.read_version)
        self.is_new = version == 0
        if self.is_new:
            new_id = msgspec.msgpack.encode(f"{self._environment.random.getrandbits(64):016x}")
            await self._write(log_schema.migrate_schema, version, {"store_id": new_id})
        else:
            if version < log_schema.TABLES_VERSION:
                await self._write(log_schema.migrate_schema, version, {}, log_schema.TABLES_VERSION)
            # The first write updates it together with the clock, so a full disk does not prevent the start.
            self._format_version = max(version, log_schema.TABLES_VERSION)
        await self._read(log_schema.check_columns)
        self._initial_metadata = await self._read(log_schema.read_metadata)
        last_change_number = await self._read(queries.read_last_change_number)
        last_write_time = await self._read(queries.read_last_write_time, PAGE_ROW_COUNT, MAX_VERIFY_BYTES)
        self.holder_sets = dict.fromkeys(await self._read(queries.list_holder_sets), last_change_number)
        await self.list_unfinished_requests()  # The node cannot start without them.
        store_id = next(filter(None, [self.pop_metadata(key, str) for key in STORE_ID_KEYS]), None)
        if store_id is None:
            raise CorruptionError("the store id is damaged")
        clock_state = self.pop_metadata("clock", ClockState)
        max_downtime_s = self._get_max_downtime_s(version, store_id)
        self._clock = StoreClock(self._environment.clock, clock_state, last_write_time, max_downtime_s)
        self.has_long_downtime = self._clock.has_long_downtime
        runs = self.pop_metadata("runs", list[ChangeCursor])[-MAX_RUN_COUNT:]
        self.last_change_number = max([last_change_number, *(run.change_number for run in runs)])
        self._runs = [*runs, self.get_cursor()]
        await self._load_policy(version)
        self.store_id = store_id

    def _get_max_downtime_s(self, version: int, store_id: StoreId) -> float:
        """Return the downtime within which no other store can have erased and forgotten one of this log's requests."""
        if version < EXPIRY_TOMBSTONE_VERSION:  # Those versions left no tombstone at an expiry.
            return self._policy.retention_s
        roster = Roster()
        roster.merge_versions({holder: 0 for holders in self.holder_sets for holder in holders})
        with suppress(ValueError):
            roster.merge_versions(self._decode_metadata("roster", dict[StoreId, int]))
        was_last_store = roster.active_stores == (store_id,)
        return max(self._policy.max_downtime_s, MAX_ABSENCE_S if was_last_store else 0.0)

    async def _load_policy(self, version: int) -> None:
        resumed_at, downtime_s = (self.pop_metadata(key, float) for key in ("resumed_at", "long_downtime_s"))
        clock = self._clock
        self.acknowledged_cursors = self.pop_metadata("acknowledged_cursors", dict[StoreId, ChangeCursor])
        numbers = {holder: self.resolve_cursor(cursor) for holder, cursor in self.acknowledged_cursors.items()}
        self._policy = RetentionPolicy(
            self._policy.retention_s, resumed_at, clock.now(), clock.skipped_s, downtime_s, numbers
        )
        await self.check_dormant_outcomes()
        self._load_downtime()
        if self.has_long_downtime:
            self._is_downtime_unsaved = True
            if version >= EXPIRY_TOMBSTONE_VERSION:  # An outcome that is still dormant has aged in neither downtime.
                downtime_s = clock.downtime_s + (downtime_s if self.has_dormant_outcomes else 0.0)
            self._policy = dataclasses.replace(self._policy, resumed_at=clock.now(), long_downtime_s=downtime_s)
            await self.check_dormant_outcomes()

    def _load_downtime(self) -> None:
        """A shorter downtime counts too, because this disk may be a backup, and the other holders may return later."""
        self._downtime_started_at = self.pop_metadata("downtime_started_at", float)
        self._downtime_ended_at = self.pop_metadata("downtime_ended_at", float)
        self._first_downtime_at = self.pop_metadata("first_downtime_at", float)
        clock, retention_s = self._clock, self._policy.retention_s
        uptime_s = clock.now() - (clock.downtime_s - clock.skipped_s) - self._downtime_ended_at
        follows_downtime = bool(self._first_downtime_at) and uptime_s <= retention_s
        if clock.has_long_downtime or clock.downtime_s > (retention_s if follows_downtime else MIN_REPORTED_DOWNTIME_S):
            self._downtime_started_at = self._environment.clock.get_unix_time() - clock.downtime_s
            self._downtime_ended_at = clock.now()
            # As if the downtimes were adjacent, because requests have aged between them.
            self._first_downtime_at = (
                self._first_downtime_at + uptime_s if follows_downtime else self._downtime_started_at
            )

    async def probe_disk(self) -> None:
        """Record this run, and enable writes if that succeeds.

        A crashed run may have left a commit without its fsync. If the next fsync fails, Linux drops those pages, and
        recovery would stop at them and ignore every later commit. The write-ahead log is therefore emptied first.
        """
        with suppress(DiskError):
            await self.truncate_wal()
            if self._has_corrupt_index:
                await self._rebuild_indexes()
            await self.refresh_holder_sets()
            values: dict[str, object] = {"runs": self._runs, "probe": bytes(WRITE_PROBE_BYTES)}
            await self._write_metadata(values | dict.fromkeys(STORE_ID_KEYS, self.store_id))
            await self._write_metadata({"probe": b"", **self._get_clock_metadata()})
            self.is_writable = True

    async def _rebuild_indexes(self) -> None:
        """It reads the whole log, so it has no timeout, and after a failure it leaves the disk to the other calls."""
        clock = self._environment.clock
        if (started_at := clock.now()) < self._rebuild_at:
            raise DiskError("the database is damaged")
        try:
            await self._disk.run_transaction(log_schema.rebuild_indexes, durable=True)
        except DiskError:
            self._rebuild_at = clock.now() + REBUILD_BACKOFF_FACTOR * (clock.now() - started_at)
            self._may_have_dropped_pages = True
            raise
        self._has_corrupt_index = False

    async def truncate_wal(self) -> None:
        self.has_erased_content = False
        with self._track_write():
            async with self.watchdog.limit_duration():
                await self._disk.truncate_wal()
        self._may_have_dropped_pages = False

    async def save_clock(self) -> None:
        self._check_writable()
        await self._write_metadata(self._get_clock_metadata())

    def _get_clock_metadata(self) -> dict[str, object]:
        return {
            "clock": self._clock.get_state(),
            "resumed_at": self._policy.resumed_at,
            "downtime_started_at": self._downtime_started_at,
            "downtime_ended_at": self._downtime_ended_at,
            "first_downtime_at": self._first_downtime_at,
            "long_downtime_s": self.long_downtime_s,
        }

    def pop_metadata(self, key: str, value_type: type[T]) -> T:
        """Return the value that `key` had at start-up, or an empty `value_type` if it was missing or damaged."""
        if key in self._initial_metadata:
            try:
                return self._decode_metadata(key, value_type)
            except ValueError:
                self._environment.log.write_event("request_log_metadata_damaged", key=key)
            finally:
                del self._initial_metadata[key]
        return value_type()

    def _decode_metadata(self, key: str, value_type: type[T]) -> T:
        return msgspec.msgpack.decode(self._initial_metadata.get(key) or b"", type=value_type)

    async def write_metadata(self, key: str, value: object) -> None:
        self._check_writable()
        await self._write_metadata({key: value})

    async def delete_metadata(self, key: str) -> None:
        await self._write(log_schema.delete_metadata, key, durable=False, reserve_fraction=ERASURE_RESERVE_FRACTION)

    async def has_requests(self) -> bool:
        """Return whether any row is not a tombstone."""
        return await self._read(queries.has_requests)

    async def read_last_change_number(self) -> int:
        """Unlike `last_change_number`, it belongs to a row."""
        return await self._read(queries.read_last_change_number)

    async def list_unfinished_requests(self) -> list[tuple[str, StoreSet]]:
        return await self._read(queries.list_unfinished_requests)

    async def read_copies(self, request_ids: Sequence[str], max_bytes: int) -> queries.ReadResult:
        """Read about `max_bytes` of retained copies."""
        result = await self._read(queries.read_copies, request_ids, self._policy, self._clock.now(), max_bytes)
        self.damaged_ids |= dict.fromkeys(result.damaged_ids)
        return result._replace(copies=self._apply_unwritten_tombstones(result.copies))

    async def list_dormant_outcomes(
        self, kind: RowKind, after: queries.DormantRow, row_limit: int
    ) -> list[queries.DormantRow]:
        return await self._read(queries.list_dormant_outcomes, kind, self._policy, after, row_limit)

    async def check_dormant_outcomes(self) -> None:
        self.has_dormant_outcomes = bool(self.long_downtime_s) and any(
            [await self.list_dormant_outcomes(kind, queries.DormantRow(), 1) for kind in REQUEST_KINDS]
        )

    async def delete_row(self, change_number: int) -> None:
        """Delete a row without a tombstone, unless it has been written again since."""
        await self._write(queries.delete_rows, [change_number], reserve_fraction=ERASURE_RESERVE_FRACTION)
        self.has_erased_content = True

    async def verify_rows(self, after_change_number: int) -> int | None:
        """Check one page of rows. Return its last change number, or None at the end of the log."""
        arguments = after_change_number, PAGE_ROW_COUNT, MAX_VERIFY_BYTES
        damaged_ids, change_number = await self._read(queries.verify_rows, *arguments)
        self.damaged_ids |= dict.fromkeys(damaged_ids)
        return change_number

    async def write_copies(self, copies: Sequence[RequestCopy]) -> list[RequestCopy]:
        """Merge `copies` into the log, and return the merged copies after an fsync.

        A full disk takes tombstones, and the decisions of the requests that it has.
        """
        copies = self._apply_unwritten_tombstones(copies)
        tombstones = {copy.request_id: copy for copy in copies if copy.is_tombstone}
        self.unwritten_tombstones |= tombstones
        if not all(copy.is_tombstone for copy in copies):
            try:
                self._check_writable()
                return await self._merge_copies(copies)
            except DiskError:
                if not all(copy.has_decision for copy in copies):
                    raise
                request_ids = {
                    *tombstones,
                    *await self._read(queries.list_stored_ids, [copy.request_id for copy in copies]),
                }
                if len(updates := [copy for copy in copies if copy.request_id in request_ids]) < len(copies):
                    await self._write_from_reserve(updates)
                    raise
        return await self._write_from_reserve(copies)

    async def _write_from_reserve(self, copies: Sequence[RequestCopy]) -> list[RequestCopy]:
        if self._may_have_dropped_pages:
            await self.truncate_wal()
        is_erasure = all(copy.is_tombstone for copy in copies)
        return await self._merge_copies(copies, ERASURE_RESERVE_FRACTION if is_erasure else DECISION_RESERVE_FRACTION)

    async def _merge_copies(self, copies: Sequence[RequestCopy], reserve_fraction: float = 0.0) -> list[RequestCopy]:
        copies = [
            msgspec.structs.replace(copy, recorded_on=merge_store_sets(copy.recorded_on, [self.store_id]))
            for copy in copies
        ]
        base_change_number = self._allocate_change_numbers(len(copies))
        arguments = copies, base_change_number, self._policy, self._clock.now()
        merged = await self._write(queries.write_copies, *arguments, reserve_fraction=reserve_fraction)
        for copy in copies:
            if copy.is_tombstone:
                self.unwritten_tombstones.pop(copy.request_id, None)
        for copy in merged:
            self.holder_sets[copy.holders] = base_change_number + len(copies)
            self.damaged_ids.pop(copy.request_id, None)
            self.has_erased_content |= copy.is_tombstone
        return merged

    def get_cursor(self, holder: StoreId = "") -> ChangeCursor:
        return ChangeCursor(self._environment.node_id, self.last_change_number, self._feed_generations[holder])

    def resolve_cursor(self, cursor: ChangeCursor, holder: StoreId = "") -> int:
        """Return the change number up to which `holder`, the owner of `cursor`, has read this disk's feed."""
        generation = self._feed_generations[holder]
        if generation and (cursor.run_id, cursor.generation) != (self._environment.node_id, generation):
            return 0
        for run, next_run in zip(self._runs, [*self._runs[1:], self.get_cursor()], strict=True):
            if run.run_id == cursor.run_id:
                return min(cursor.change_number, next_run.change_number)
        return 0

    async def list_changes(self, holder: StoreId, after_change_number: int) -> tuple[str, ChangeCursor, bool]:
        """Return one page of the feed for `holder`, the cursor after it, and whether more pages follow."""
        end = self.get_cursor(holder)
        if after_change_number == end.change_number:
            return "[]", end, False
        extra_holder_sets = [holders for holders, added in self._unwritten_holders.items() if holder in added]
        summaries, change_number = await self._read(
            queries.list_changes,
            holder,
            extra_holder_sets,
            after_change_number,
            PAGE_ROW_COUNT,
            self._policy.dormancy_cutoff,
        )
        if change_number is None:
            return summaries, end, False
        return summaries, msgspec.structs.replace(end, change_number=change_number), True

    async def find_outdated_requests(self, summaries: str) -> list[str]:
        """Compare a page of another store's feed with this log."""
        if summaries == "[]":
            return []
        self._check_writable()
        base_change_number = self._allocate_change_numbers(PAGE_ROW_COUNT)
        request_ids, holder_sets = await self._write(
            queries.find_outdated_requests,
            summaries,
            base_change_number,
            self._policy,
            self._clock.now(),
            durable=False,
        )
        self.holder_sets |= dict.fromkeys(holder_sets, base_change_number + PAGE_ROW_COUNT)
        return request_ids

    async def find_outdated_rows(self, summaries: str) -> list[str]:
        """Like `find_outdated_requests`, but write nothing, and ignore the requests that have no row in this log."""
        return [] if summaries == "[]" else await self._read(queries.find_outdated_rows, summaries)

    async def find_damaged_rows(self, summaries: str) -> list[str]:
        """Verify the rows that seem as current as those in a page of another store's feed.

        Raise `DiskError` if a damaged row seems newer. It may be a tombstone, so only a lookup may restore it.
        """
        is_newer = {} if summaries == "[]" else await self._read(queries.find_current_rows, summaries)
        request_ids, damaged_ids = list(is_newer), []
        while request_ids:
            result = await self.read_copies(request_ids, MAX_VERIFY_BYTES)
            request_ids = result.unread_ids
            damaged_ids += result.damaged_ids
        if any(map(is_newer.get, damaged_ids)):
            raise DiskError("a damaged row has a higher precedence than the peer's copy")
        return damaged_ids

    def rewind_feeds(self, store_ids: Iterable[StoreId]) -> None:
        """Make `store_ids` read and acknowledge the whole feed again."""
        self._feed_generations.update(store_ids)

    def get_all_holders(self, holders: StoreSet) -> StoreSet:
        """Return `holders` with the stores that `add_unwritten_holders` has added."""
        return merge_store_sets(holders, self._unwritten_holders.get(holders, holders))

    def add_unwritten_holders(self, holders: StoreSet, store_ids: Sequence[StoreId]) -> None:
        """List the rows that have `holders` in the feeds for `store_ids`, without a write.

        The rows keep their change numbers, so those feeds get a new generation, which rewinds their cursors.
        """
        self._unwritten_holders[holders] = merge_store_sets(self._unwritten_holders.get(holders, ()), store_ids)
        self.rewind_feeds(store_ids)

    async def refresh_holder_sets(self) -> None:
        """Forget the holder sets whose rows have expired, and add those of writes that ended after their timeout."""
        change_number = self.last_change_number
        stored = {
            holders: self.holder_sets.get(holders, change_number)
            for holders in await self._read(queries.list_holder_sets)
        }
        self.holder_sets = stored | {
            holders: number for holders, number in self.holder_sets.items() if number > change_number
        }

    async def add_holders(self, holders: StoreSet, store_ids: Sequence[StoreId]) -> int:
        """Add `store_ids` to the holders of one page of the rows that have `holders`. Return the row count."""
        self._check_writable()
        new_holders = merge_store_sets(self.get_all_holders(holders), store_ids)
        base_change_number = self._allocate_change_numbers(PAGE_ROW_COUNT)
        row_count = await self._write(
            queries.replace_holders, holders, new_holders, base_change_number, PAGE_ROW_COUNT, self._policy
        )
        if row_count:
            self.holder_sets[new_holders] = base_change_number + row_count
        if row_count < PAGE_ROW_COUNT:
            self.holder_sets.pop(holders, None)
            self._unwritten_holders.pop(holders, None)
        return row_count

    async def delete_expired_requests(self, present_stores: Sequence[StoreId] = ()) -> None:
        """Runs also while the disk is full, because deleted rows make room for new ones."""
        self._policy = dataclasses.replace(self._policy, present_stores=frozenset(present_stores))
        arguments = self._policy, self._clock.now(), PAGE_ROW_COUNT
        while await self._write(
            queries.delete_expired_tombstones, *arguments, durable=False, reserve_fraction=ERASURE_RESERVE_FRACTION
        ):
            pass
        for kind in REQUEST_KINDS:
            for time_range in self._policy.list_expired_ranges(kind, self._clock.now()):
                await self._erase_rows(kind, time_range)

    async def _erase_rows(self, kind: RowKind, time_range: tuple[float, float]) -> None:
        arguments = kind, time_range, self._policy, self._clock.now(), PAGE_ROW_COUNT, MAX_DELETE_BYTES
        while await self._read(queries.has_erasable_rows, kind, time_range):
            base_change_number = self._allocate_change_numbers(PAGE_ROW_COUNT)
            await self._write(
                queries.erase_expired_rows, base_change_number, *arguments, reserve_fraction=ERASURE_RESERVE_FRACTION
            )
            self.has_erased_content |= kind is RowKind.NOT_STORED

    def _apply_unwritten_tombstones(self, copies: Sequence[RequestCopy]) -> list[RequestCopy]:
        tombstones = self.unwritten_tombstones
        return [
            merge_copies(tombstones[copy.request_id], copy) if copy.request_id in tombstones else copy
            for copy in copies
        ]

    async def _write_metadata(self, values: dict[str, object]) -> None:
        await self._write(log_schema.write_metadata, _encode_values(values))

    def _allocate_change_numbers(self, count: int) -> int:
        """Return the number before the allocated ones. The caller must start its transaction without yielding."""
        self.last_change_number += count
        return self.last_change_number - count

    def _check_writable(self) -> None:
        if not self.is_writable:
            raise DiskError("an earlier write failed, and the disk has not recovered")

    async def _read(self, function: Callable[..., T], *arguments: Any) -> T:
        try:
            async with self.watchdog.limit_duration():
                return await self._disk.run_transaction(_bind_arguments(function, arguments), durable=False)
        except DiskError as error:
            self._read_failed_at = self._environment.clock.now()
            self._handle_disk_error(error)  # Copies that cannot be read must not count.
            raise

    async def _write(
        self, function: Callable[..., T], *arguments: Any, durable: bool = True, reserve_fraction: float = 0.0
    ) -> T:
        version = self._format_version
        # Without the clock, a new row's time would hide the downtime from the next run.
        needs_clock = version < log_schema.FORMAT_VERSION or self._is_downtime_unsaved
        metadata = _encode_values(self._get_clock_metadata()) if needs_clock else {}

        def run_function(connection: sqlite3.Connection) -> T:
            if needs_clock:
                log_schema.migrate_schema(connection, version, metadata)
            return function(connection, *arguments)

        with self._track_write():
            async with self.watchdog.limit_duration():
                result = await self._disk.run_transaction(
                    run_function, durable=durable, reserve_fraction=reserve_fraction
                )
        self._format_version, self._is_downtime_unsaved = log_schema.FORMAT_VERSION, False
        return result

    @contextmanager
    def _track_write(self) -> Iterator[None]:
        self.pending_write_count += 1
        try:
            yield
        except DiskError as error:
            self._handle_disk_error(error)
            raise
        finally:
            self.pending_write_count -= 1

    def _handle_disk_error(self, error: DiskError) -> None:
        if self.is_writable:
            self._environment.log.write_event("request_log_write_failed", error=str(error))
        self.is_writable = False
        self._may_have_dropped_pages = True
        self._has_corrupt_index |= isinstance(error, CorruptionError)


def _encode_values(values: dict[str, object]) -> dict[str, bytes]:
    return {key: msgspec.msgpack.encode(value) for key, value in values.items()}


def _bind_arguments(function: Callable[..., T], arguments: tuple[Any, ...]) -> Callable[[sqlite3.Connection], T]:
    return lambda connection: function(connection, *arguments)
