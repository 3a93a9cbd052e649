"""The table `requests`, which formats 1 to 3 wrote. Each function runs inside one transaction."""

import sqlite3
from collections.abc import Sequence
from contextlib import suppress
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from stagewire.entry.records import Outcome, load_record
from stagewire.entry.request_log import log_schema
from stagewire.entry.request_log.batching import MAX_MESSAGE_BYTES
from stagewire.entry.request_log.interface import StoreId, get_lifetime_s
from stagewire.entry.request_log.tables import MAX_DELETE_BYTES, PAGE_BYTES, DamagedRowError
from stagewire.entry.request_log.views import compute_hash

PAGE_ROW_COUNT = 128
MAX_DOWNTIME_S = 3600.0  # Format 3 added a downtime to its clock if it exceeded `retention_s` plus this time.
MIN_DELETION_LIFETIME_S = 7 * 24 * 3600.0  # Formats 2 and 3 kept the tombstone of a DELETE for longer.
STORED_KIND, NOT_STORED_KIND, TOMBSTONE_KIND = 0, 1, 3
FIRST_VERSION_WITH_AGREEMENT = 3
PROGRESS_KEY = "checkpoints"

_ROW_BYTES = "length(record) + length(output) + coalesce(length(logprobs), 0)"
_encode = msgspec.msgpack.encode


class Proposal(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """An outcome that may have been chosen, or that a client may have received."""

    ballot: tuple[int, int]
    outcome: Outcome


class Output(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """The column `output`. Formats 1 and 2 wrote the first two fields."""

    token_ids: list[int]
    outcome: Outcome | None
    promise: tuple[int, int] = (-1, 0)
    proposal: Proposal | None = None
    has_conflict: bool = False


class OldCopy(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """One store's row. A damaged one has no `output`."""

    output: Output | None = None
    record: bytes = b""
    logprobs: list[bytes] = []
    holders: list[StoreId] = []
    recorded_on: list[StoreId] = []
    age_s: float = 0.0  # Of the outcome, without the downtimes.
    byte_count: int = 0
    has_agreed_outcomes: bool = True  # Before format 3, one holder could record and report an outcome alone.


class _SavedProgress(msgspec.Struct, array_like=True):
    token_ids: list[int]
    recorded_on: list[StoreId]
    stalled_s: float
    logprobs: list[bytes] = []
    content_hash: int = 0
    delivered_count: int = 0
    completion: Proposal | None = None


class OldClock(NamedTuple):
    """The clock of the column `finished_at`. It continues from `stopped_at` with the time of the new store."""

    stopped_at: float
    resumed_at: float  # The end of the last downtime that the clock counted.
    long_downtime_s: float
    retention_s: float
    elapsed_s: float = 0.0

    def get_age_s(self, finished_at: float) -> float:
        if self.long_downtime_s and finished_at < self.resumed_at - self.retention_s - MAX_DOWNTIME_S:
            finished_at = min(finished_at + self.long_downtime_s, self.resumed_at)
        return max(self.stopped_at - finished_at, 0.0) + self.elapsed_s


class Row(NamedTuple):
    """The columns, in the table's order. A row of format 1 has None in those after `kind`."""

    change_number: int
    request_id: str
    holders: str
    recorded_on: str
    precedence: int
    finished_at: float | None
    output: bytes
    record: bytes
    kind: int
    logprobs: bytes | None
    written_at: float | None
    checksum: int | None

    def compute_checksum(self) -> int:
        return compute_hash(self.holders) + compute_hash((self.request_id, *self[3:-1]))

    def decode_output(self) -> Output | None:
        """Return None if the row is damaged."""
        with suppress(ValueError, TypeError):
            if self.checksum is None:
                is_intact = load_record(self.record).request_id == self.request_id
            else:
                is_intact = self.checksum == self.compute_checksum()
            return msgspec.msgpack.decode(self.output, type=Output) if is_intact else None
        return None

    def decode_copy(self, clock: OldClock) -> OldCopy:
        if (output := self.decode_output()) is None:
            return OldCopy()
        logprobs = msgspec.msgpack.decode(self.logprobs, type=list[bytes]) if self.logprobs else []
        age_s = 0.0 if self.finished_at is None else clock.get_age_s(self.finished_at)
        stores = self.holders.split(","), self.recorded_on.split(",")
        byte_count = len(self.record) + len(self.output) + len(self.logprobs or b"")
        return OldCopy(output, self.record, logprobs, *stores, age_s, byte_count)


def read_last_write_time(connection: sqlite3.Connection) -> float:
    query = f"SELECT * FROM requests ORDER BY change_number DESC LIMIT {PAGE_ROW_COUNT}"
    rows = (row for row in map(Row._make, connection.execute(query)) if row.decode_output())
    return max((row.written_at or row.finished_at or 0.0 for row in rows), default=0.0)


def list_holders(connection: sqlite3.Connection) -> set[StoreId]:
    """Skip the damaged rows, whose holders may never have existed."""
    query = "SELECT * FROM requests WHERE change_number IN (SELECT max(change_number) FROM requests GROUP BY holders)"
    rows = (row for row in map(Row._make, connection.execute(query)) if row.decode_output())
    return {store_id for row in rows for store_id in row.holders.split(",")}


def verify_rows(connection: sqlite3.Connection) -> None:
    """The table may still lack the columns that format 2 added."""
    for values in connection.execute("SELECT * FROM requests"):
        if Row(*values, *[None] * (len(Row._fields) - len(values))).decode_output() is None:
            raise DamagedRowError


def has_rows(connection: sqlite3.Connection) -> bool:
    return connection.execute("SELECT 1 FROM requests LIMIT 1").fetchone() is not None


def list_rows(connection: sqlite3.Connection, after_number: int, only_unfinished: bool) -> list[tuple[int, str, str]]:
    """Return the change number, the id and the holders of each row in the next page."""
    condition = f"AND kind IN ({STORED_KIND}, {NOT_STORED_KIND}) AND finished_at IS NULL" if only_unfinished else ""
    query = (
        f"SELECT change_number, CAST(request_id AS TEXT), CAST(holders AS TEXT), {_ROW_BYTES} FROM requests "
        f"WHERE change_number > ? {condition} ORDER BY change_number LIMIT {PAGE_ROW_COUNT}"
    )
    page, page_bytes = [], 0
    for change_number, request_id, holders, byte_count in connection.execute(query, (after_number,)).fetchall():
        if page_bytes < PAGE_BYTES:
            page.append((change_number, request_id, holders))
            page_bytes += byte_count
    return page


def read_copies(connection: sqlite3.Connection, request_ids: Sequence[str], clock: OldClock) -> list[OldCopy | None]:
    """Return the copies of a prefix of `request_ids`."""
    query = "SELECT requests.* FROM json_each(?) LEFT JOIN requests ON request_id = value"
    cursor = connection.execute(query, (msgspec.json.encode(request_ids).decode(),))
    copies, byte_count = [], 0
    while byte_count < MAX_MESSAGE_BYTES and (values := cursor.fetchone()):
        copies.append(copy := None if values[0] is None else Row(*values).decode_copy(clock))
        byte_count += copy.byte_count if copy else 0
    cursor.close()
    return copies


def delete_rows(connection: sqlite3.Connection, request_ids: Sequence[str]) -> None:
    query = "DELETE FROM requests WHERE request_id IN (SELECT value FROM json_each(?))"
    connection.execute(query, (msgspec.json.encode(request_ids).decode(),))


def erase_expired_rows(connection: sqlite3.Connection, clock: OldClock) -> bool:
    """Replace one page of expired requests with tombstones. Return whether there was one."""
    tombstones, byte_count = [], 0
    for kind in (NOT_STORED_KIND, STORED_KIND):
        lifetime_s = get_lifetime_s(clock.retention_s, kind == STORED_KIND)
        cutoff = clock.stopped_at + clock.elapsed_s - lifetime_s
        dormant_before = clock.resumed_at - clock.retention_s - MAX_DOWNTIME_S if clock.long_downtime_s else 0.0
        cursor = connection.execute(
            "SELECT * FROM requests WHERE kind = ? AND finished_at <= ? "
            f"AND (finished_at >= ? OR min(finished_at + ?, ?) <= ?) LIMIT {PAGE_ROW_COUNT}",
            (kind, cutoff, dormant_before, clock.long_downtime_s, clock.resumed_at, cutoff),
        )
        while byte_count < MAX_DELETE_BYTES and (values := cursor.fetchone()):
            row = Row(*values)
            output = row.decode_output()
            if output is None or output.outcome is None:  # It stays damaged.
                tombstones.append(row._replace(record=b"", output=b"", logprobs=None, kind=TOMBSTONE_KIND))
                continue
            finished_at = max(output.outcome.finished_at, load_record(row.record).created_at)  # Two clocks may differ.
            outcome = Outcome("cancelled", finished_at=finished_at, erasure_reason="expired")
            byte_count += len(row.record) + len(row.output)
            tombstones.append(
                row._replace(output=_encode(Output([], outcome)), record=b"", kind=TOMBSTONE_KIND, logprobs=None)
            )
        cursor.close()
    _replace_rows(connection, tombstones)
    return bool(tombstones)


def merge_saved_progress(connection: sqlite3.Connection) -> None:
    """Move the tokens of the unfinished requests from the metadata into their rows, with which they are erased."""
    saved: dict[str, _SavedProgress] = {}
    with suppress(ValueError):
        data = log_schema.read_metadata(connection).get(PROGRESS_KEY)
        saved = msgspec.msgpack.decode(data or b"", type=dict[str, _SavedProgress])
    for request_id, progress in saved.items():
        values = connection.execute("SELECT * FROM requests WHERE request_id = ?", (request_id,)).fetchone()
        if not values or not (output := (row := Row(*values)).decode_output()) or output.outcome or output.proposal:
            continue
        is_same_content = progress.content_hash in (0, int(load_record(row.record).compute_digest(), 16))
        if is_same_content and progress.token_ids[: len(output.token_ids)] == output.token_ids:
            output = replace(output, token_ids=progress.token_ids, proposal=progress.completion)
            logprobs = _encode(progress.logprobs) if any(progress.logprobs) else None
            _replace_rows(connection, [row._replace(output=_encode(output), logprobs=logprobs)])
    log_schema.delete_metadata(connection, PROGRESS_KEY)


def _replace_rows(connection: sqlite3.Connection, rows: Sequence[Row]) -> None:
    values = [row._replace(checksum=row.compute_checksum()) for row in rows]
    connection.executemany(f"REPLACE INTO requests VALUES ({','.join('?' * len(Row._fields))})", values)
