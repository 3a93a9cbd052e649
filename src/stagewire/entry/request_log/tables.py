"""The SQL of the tables `groups`, `registers` and `digests`. Each function runs inside one transaction.

The disk thread waits for the GIL after each SQLite call, so a batch uses one statement and not one for each row.
"""

import sqlite3
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import msgspec
from msgspec.structs import replace

from stagewire.entry.request_log import index_checks, log_schema
from stagewire.entry.request_log.disk import CorruptionError
from stagewire.entry.request_log.index_checks import (
    IS_LISTED,
    LISTED_BY_KEY_ONLY,
    UNDECIDED_ROWS,
    DamagedIndexError,
    confirm_entries,
    list_entries,
)
from stagewire.entry.request_log.interface import Ballot, StoreId
from stagewire.entry.request_log.log_messages import Digests, RowCursor
from stagewire.entry.request_log.registers import NO_BALLOT, BodyId, Register, RowState, Value
from stagewire.entry.request_log.views import View, compute_hash

PAGE_ROW_COUNT = 256
PAGE_BYTES = 2**20
SUMMARY_ROW_COUNT = 2048
MAX_DELETE_BYTES = 256 * 1024  # Deleted bytes are overwritten, so they need room in the write-ahead log.
ROW_HASH_MASK = 2**36 - 1  # The sum of a bucket's hashes fits in an SQLite integer.
LIVE = 0  # The `staged_for` of a row that is not staged. It is negative if the row only keeps a body for the next view.
SEGMENT_SEPARATOR = "."

_UNDECIDED = f"state < {RowState.DECIDED}"
_DECIDED_STATES = f"({RowState.DECIDED}, {RowState.ERASED})"
_KEY_TEXT = "CAST(registers.key AS TEXT)"  # A flipped bit can make it a blob, which JSON cannot hold.
_BY_KEY = "registers INDEXED BY registers_by_key"
_BY_EXPIRY = "registers INDEXED BY registers_by_expiry"
_LISTED_KEYS = f"json_each(?) CROSS JOIN {_BY_KEY} ON {IS_LISTED}"
_LISTED_ROWS = f"{_LISTED_KEYS} AND staged_for = {LIVE}"
_MATCHES_ROW = "EXISTS (SELECT 1 FROM registers AS stored NOT INDEXED WHERE {})".format(
    " AND ".join(
        f"stored.{column} = registers.{column}"
        for column in ("row_id", "group_id", "key", "staged_for", "state", "expires_at_ms")
    )
)
_decode_register = msgspec.msgpack.Decoder(Register).decode
_decode_summaries = msgspec.json.Decoder(list[tuple[int, int, str, int]]).decode


class DamagedRowError(CorruptionError):
    def __init__(self) -> None:
        super().__init__("a row does not match its checksum")


class Segment(msgspec.Struct, frozen=True, array_like=True):
    """Rows that may be from another history of their group. They serve no request until they have been imported."""

    segment_id: str
    time_s: float  # The time of their history when the store left it.
    store_time_s: float  # At that moment.
    shares_lineage: bool = True  # See `View.shares_lineage`.
    dropped_until_ms: int = 0  # See `View.dropped_until_ms`. It is 0 once the segment may lack a row of its history.


class GroupState(msgspec.Struct, array_like=True):
    """What one store has saved of one group."""

    view: View  # The latest chosen view that the store knows.
    offset_s: float  # Group time minus store time.
    installed_id: int = 0  # Of the view to which the undecided rows belong.
    installed_epoch: int = -1
    promise: Ballot = NO_BALLOT  # For the successor of `view`. Any promise seals `view`.
    ballot: Ballot = NO_BALLOT
    successor: View | None = None
    staged_offsets: dict[int, float] = {}  # For each proposed successor whose rows the store has staged.
    has_lost_rows: bool = False
    has_copied_bodies: bool = False  # Since it adopted `view`.
    segment_suffix: str = ""
    old_segments: tuple[Segment, ...] = ()

    @property
    def segment_id(self) -> str:
        """The value of the column `group_id` in the rows of the history of `view`."""
        return self.view.group_id + self.segment_suffix

    def get_time_s(self, store_id: StoreId, store_time_s: float) -> float:
        """Return a lower bound on the group time, which advances only on a member."""
        is_member = self.view.get_member(store_id) is not None
        return max(store_time_s + self.offset_s, self.view.floor_s) if is_member else self.view.floor_s

    def mark_lost_rows(self) -> None:
        self.has_lost_rows = True
        self.old_segments = tuple(replace(each, dropped_until_ms=0) for each in self.old_segments)

    @property
    def is_sealed(self) -> bool:
        return self.promise != NO_BALLOT

    @property
    def is_installed(self) -> bool:
        return self.installed_id == self.view.view_id


class Row(NamedTuple):
    """The columns of `registers`, in the table's order."""

    row_id: int | None
    segment_id: str  # The column `group_id`.
    key: str
    staged_for: int
    state: int
    expires_at_ms: int
    bucket_ms: int
    hash: int
    header: bytes
    body: bytes
    checksum: int

    @property
    def group_id(self) -> str:
        return get_group_id(self.segment_id)

    @property
    def is_intact(self) -> bool:
        return self.checksum == compute_hash(self[1:-1])

    def decode_register(self) -> Register:
        return replace(_decode_register(self.header), key=self.key).replace_body(self.body)


def get_group_id(segment_id: str) -> str:
    return segment_id.partition(SEGMENT_SEPARATOR)[0]


def _compute_row_hash(key: str, expires_at_ms: int) -> int:
    return compute_hash((key, expires_at_ms)) & ROW_HASH_MASK


def encode_row(state: GroupState, register: Register, staged_for: int = LIVE, *, segment_id: str = "") -> Row:
    key, value, view = register.key, register.value, state.view
    expires_at_ms = value.expires_at_ms if value else 0
    columns = (
        segment_id or state.segment_id,
        key,
        staged_for,
        int(register.state),
        expires_at_ms,
        expires_at_ms - expires_at_ms % view.bucket_ms,
        _compute_row_hash(key, expires_at_ms),
        msgspec.msgpack.encode(replace(register, key="", value=value and replace(value, body=b""))),
        value.body if value else b"",
    )
    return Row(None, *columns, compute_hash(columns))


def _encode_json(value: object) -> str:
    return msgspec.json.encode(value).decode()


def _insert_rows(connection: sqlite3.Connection, statement: str, rows: Sequence[Sequence[Any]]) -> None:
    for index in range(0, len(rows), PAGE_ROW_COUNT):
        page = rows[index : index + PAGE_ROW_COUNT]
        placeholders = ",".join([f"({','.join('?' * len(page[0]))})"] * len(page))
        connection.execute(f"{statement} VALUES {placeholders}", [value for row in page for value in row])


def _decode_groups(connection: sqlite3.Connection, source: str, *parameters: str) -> Iterator[GroupState | None]:
    """Yield None for each damaged row."""
    query = f"SELECT group_concat(hex(group_id) || ' ' || hex(state) || ' ' || hex(checksum)) FROM {source}"
    for row in filter(None, (connection.execute(query, parameters).fetchone()[0] or "").split(",")):
        group_id, state, checksum = map(bytes.fromhex, row.split(" "))
        is_intact = checksum == b"%d" % compute_hash((group_id, state))
        yield msgspec.msgpack.decode(state, type=GroupState) if is_intact else None


def read_groups(connection: sqlite3.Connection, group_ids: Iterable[str] | None = None) -> dict[str, GroupState]:
    if group_ids is None:
        states = list(_decode_groups(connection, "groups"))
    else:
        listed_ids = _encode_json(group_ids := list(group_ids))
        states = list(_decode_groups(connection, "json_each(?) CROSS JOIN groups ON group_id = value", listed_ids))
        if len(states) < len(group_ids):
            query = "SELECT count(*) FROM groups NOT INDEXED WHERE group_id IN (SELECT value FROM json_each(?))"
            if connection.execute(query, (listed_ids,)).fetchone()[0] > len(states):
                raise DamagedIndexError("the index of the table groups lacks a row")
    if not all(states):
        raise DamagedRowError
    return {state.view.group_id: state for state in states if state}


def _read_segment_id(connection: sqlite3.Connection, group_id: str) -> str:
    state = read_groups(connection, [group_id]).get(group_id)
    return state.segment_id if state else group_id


def write_groups(connection: sqlite3.Connection, states: Iterable[GroupState]) -> None:
    encoded = [(state.view.group_id, msgspec.msgpack.encode(state)) for state in states]
    rows = [(group_id, state, compute_hash((group_id.encode(), state))) for group_id, state in encoded]
    _insert_rows(connection, "REPLACE INTO groups", rows)


def _read_rows(
    connection: sqlite3.Connection, source: str, parameters: Sequence[object], max_bytes: int | None = None
) -> list[Row]:
    cursor = connection.execute(f"SELECT registers.* FROM {source}", parameters)
    rows, byte_count = [], 0
    while (max_bytes is None or byte_count < max_bytes) and (values := cursor.fetchone()):
        rows.append(Row(*values))
        byte_count += len(values[-2]) if isinstance(values[-2], bytes) else 0
    cursor.close()
    if not all(row.is_intact for row in rows):
        raise DamagedRowError
    return rows


def _list_row_entries(rows: Iterable[Row]) -> list[index_checks.Entry]:
    return [(row.row_id, row.key) for row in rows]


def read_rows(
    connection: sqlite3.Connection, keys: Sequence[tuple[str, str]], *, includes_staged: bool = False
) -> list[Row]:
    """Read the rows of the pairs of a segment id and a key, in their order."""
    if not keys:
        return []
    condition, parameters = "" if includes_staged else f" AND staged_for = {LIVE}", [_encode_json(keys)]
    rows = _read_rows(connection, _LISTED_KEYS + condition, parameters)
    if includes_staged or len(rows) < len(keys):
        source = LISTED_BY_KEY_ONLY + condition
        confirm_entries(connection, _list_row_entries(rows), source, parameters)
    return rows


def _list_confirmed_entries(
    connection: sqlite3.Connection, indexes: tuple[str, str], condition: str, parameters: Sequence[object]
) -> list[index_checks.Entry]:
    entries = list_entries(connection, f"{indexes[0]} WHERE {condition}", parameters)
    confirm_entries(connection, entries, f"{indexes[1]} WHERE {condition}", parameters)
    return entries


def read_segment_rows(connection: sqlite3.Connection, segment_id: str, after_key: str) -> list[Row]:
    """Read one page of a segment. It ends with all the rows of its last key."""
    condition = "group_id = ? AND key > ?"
    source = f"{_BY_KEY} WHERE {condition} ORDER BY key LIMIT {PAGE_ROW_COUNT}"
    if rows := _read_rows(connection, source, (segment_id, after_key), PAGE_BYTES):
        last_rows = read_rows(connection, [(segment_id, rows[-1].key)], includes_staged=True)
        rows = [row for row in rows if row.key != rows[-1].key] + last_rows
    source = f"{_BY_EXPIRY} WHERE {condition} AND coalesce(key <= ?, TRUE)"
    parameters = segment_id, after_key, rows[-1].key if rows else None
    confirm_entries(connection, _list_row_entries(rows), source, parameters)
    return rows


def list_segment_ids(connection: sqlite3.Connection, group_id: str) -> list[str]:
    """Return the group's segments that have a row."""
    segment_ids = _list_indexed_segments(connection, _BY_KEY, group_id)
    if segment_ids != _list_indexed_segments(connection, _BY_EXPIRY, group_id):
        raise DamagedIndexError(f"two indexes differ in the segments of group {group_id}")
    return segment_ids


def _list_indexed_segments(connection: sqlite3.Connection, index: str, group_id: str) -> list[str]:
    query = f"SELECT group_id FROM {index} WHERE group_id >= ? ORDER BY group_id LIMIT 1"
    segment_ids, start = [], group_id
    while (row := connection.execute(query, (start,)).fetchone()) and get_group_id(str(row[0])) == group_id:
        if not isinstance(row[0], str) or row[0] < start:
            raise DamagedRowError
        segment_ids.append(row[0])
        start = f"{row[0]} "  # The lowest printable character.
    return segment_ids


def read_watermark_ms(connection: sqlite3.Connection, segment_id: str, horizon_ms: int) -> int:
    """Return the latest creation time of the decided rows that expire before `horizon_ms`."""
    query = (
        f"SELECT json_group_array(hex(header)) FROM {_BY_EXPIRY} "
        f"WHERE group_id = ? AND state IN ({RowState.DECIDED}, {RowState.ERASED}) AND expires_at_ms < ?"
    )
    items = msgspec.json.decode(connection.execute(query, (segment_id, horizon_ms)).fetchone()[0])
    return max((_decode_header(item).created_at_ms for item in items), default=0)


def _decode_header(hex_header: str) -> Value:
    try:
        value = _decode_register(bytes.fromhex(hex_header)).value
    except ValueError:
        value = None
    if value is None:
        raise DamagedRowError
    return value


def _read_undecided_rows(connection: sqlite3.Connection, condition: str, parameters: Sequence[object]) -> list[Row]:
    rows = _read_rows(connection, f"{_BY_EXPIRY} WHERE {condition}", parameters)
    source = f"{UNDECIDED_ROWS} WHERE {_UNDECIDED} AND {condition}"
    confirm_entries(connection, _list_row_entries(rows), source, parameters)
    return rows


def read_undecided_rows(connection: sqlite3.Connection, segment_id: str, *, includes_staged: bool = False) -> list[Row]:
    condition = f"group_id = ? AND {_UNDECIDED} AND state != {RowState.ABSENT} AND (? OR staged_for = {LIVE})"
    return _read_undecided_rows(connection, condition, (segment_id, includes_staged))


def read_running_sizes(connection: sqlite3.Connection, segment_id: str) -> dict[BodyId, int]:
    """Return the size of each body of a running request that the store has. It reads no body, and no checksum."""
    condition = f"group_id = ? AND state = {RowState.RUNNING} AND length(body)"
    columns = f"row_id, {_KEY_TEXT}, hex(header), length(body)"
    query = f"SELECT json_group_array(json_array({columns})) FROM {_BY_EXPIRY} WHERE {condition}"
    items = msgspec.json.decode(connection.execute(query, (segment_id,)).fetchone()[0])
    source = f"{UNDECIDED_ROWS} WHERE {_UNDECIDED} AND {condition}"
    confirm_entries(connection, (tuple(item[:2]) for item in items), source, (segment_id,))
    return {(key, _decode_header(header).nonce): size for _, key, header, size in items}


def read_cleared_rows(connection: sqlite3.Connection, segment_id: str) -> list[Row]:
    """Read the live rows without a value. One with a ballot outranks an earlier value on another member."""
    return _read_undecided_rows(connection, f"group_id = ? AND state = {RowState.ABSENT}", (segment_id,))


def verify_rows(connection: sqlite3.Connection, cursor: int) -> int:
    """Check a page of rows after the row id `cursor`, with their index entries. Return its last row id, or 0."""
    source = f"registers WHERE row_id > ? ORDER BY row_id LIMIT {PAGE_ROW_COUNT}"
    if not (rows := _read_rows(connection, source, (cursor,), PAGE_BYTES)):
        return 0
    index_checks.verify_index_entries(connection, "registers", cursor, last_row_id := rows[-1].row_id or 0)
    return last_row_id


def list_damaged_rows(connection: sqlite3.Connection) -> list[int]:
    """Return the row ids. It uses no index, from which SQLite would take the indexed columns."""
    return [
        row.row_id or 0 for row in map(Row._make, connection.execute("SELECT * FROM registers")) if not row.is_intact
    ]


def verify_group_rows(connection: sqlite3.Connection, group_id: str, after_key: str) -> str:
    """Check the next page of the group's rows, and return its last key, or an empty string after the last page."""
    rows = read_segment_rows(connection, _read_segment_id(connection, group_id), after_key)
    return rows[-1].key if rows else ""


def replace_rows(connection: sqlite3.Connection, old_keys: Sequence[tuple[str, str]], rows: Sequence[Row]) -> None:
    """REPLACE would not run the trigger that subtracts a row from its digest."""
    if old_keys:
        query = f"DELETE FROM registers WHERE row_id IN (SELECT row_id FROM {_LISTED_ROWS})"
        connection.execute(query, (_encode_json(old_keys),))
    _insert_rows(connection, "INSERT INTO registers", rows)


def _delete_rows(connection: sqlite3.Connection, row_ids: Sequence[int]) -> None:
    if row_ids:
        query = "DELETE FROM registers WHERE row_id IN (SELECT value FROM json_each(?))"
        connection.execute(query, (_encode_json(row_ids),))


def delete_undecided_rows(connection: sqlite3.Connection, segment_id: str, *, includes_live: bool) -> None:
    condition = f"group_id = ? AND {_UNDECIDED} AND (? OR staged_for != {LIVE})"
    entries = _list_confirmed_entries(connection, (_BY_EXPIRY, UNDECIDED_ROWS), condition, (segment_id, includes_live))
    _delete_rows(connection, [row_id or 0 for row_id, _ in entries])


def delete_staged_rows(connection: sqlite3.Connection, segment_id: str, key: str) -> None:
    """A row that its index omits stays until `delete_undecided_rows`."""
    source = f"{_BY_KEY} WHERE group_id = ? AND key = ? AND staged_for != {LIVE} AND {_MATCHES_ROW}"
    connection.execute(f"DELETE FROM registers WHERE row_id IN (SELECT row_id FROM {source})", (segment_id, key))


def _list_deletion_page(
    connection: sqlite3.Connection, columns: str, source: str, parameters: Sequence[object]
) -> list[Any]:
    """A damaged index entry could select a row that is still needed, or the same one for ever."""
    query = (
        f"SELECT json_group_array(json(item)) FROM (SELECT item, sum(size) OVER (ROWS UNBOUNDED PRECEDING) - size "
        f"AS preceding_bytes FROM (SELECT iif({_MATCHES_ROW}, {columns}, NULL) AS item, "
        f"coalesce(length(body), 0) AS size FROM {source} LIMIT {PAGE_ROW_COUNT})) "
        f"WHERE preceding_bytes < {MAX_DELETE_BYTES}"
    )
    items = list(msgspec.json.decode(connection.execute(query, parameters).fetchone()[0]))
    if None in items:
        raise DamagedIndexError("an index entry differs from its row")
    return items


def delete_decided_rows(connection: sqlite3.Connection, segment_id: str, before_ms: float) -> int:
    """Delete one page of the rows that expire before `before_ms`, and return its row count."""
    source = f"{_BY_EXPIRY} WHERE group_id = ? AND state IN {_DECIDED_STATES} AND expires_at_ms < ?"
    row_ids = _list_deletion_page(connection, "row_id", source, (segment_id, before_ms))
    _delete_rows(connection, row_ids)
    return len(row_ids)


def delete_early_expiries(connection: sqlite3.Connection, segment_id: str, time_ms: int) -> None:
    """Delete the tombstones with the `erasure_reason` of an expiry that is later than `time_ms`."""
    source = f"{_BY_EXPIRY} WHERE group_id = ? AND state = {RowState.ERASED} AND expires_at_ms > ? AND instr(header, ?)"
    parameters = segment_id, time_ms, msgspec.msgpack.encode("expired")
    while row_ids := _list_deletion_page(connection, "row_id", source, parameters):
        _delete_rows(connection, row_ids)


def delete_key_rows(connection: sqlite3.Connection, segment_id: str, keys: Sequence[str]) -> int:
    """Delete one page of the rows of `keys`, including staged ones, and return its row count."""
    row_ids = _list_deletion_page(connection, "row_id", _LISTED_KEYS, [_encode_json([(segment_id, k) for k in keys])])
    _delete_rows(connection, row_ids)
    return len(row_ids)


def list_expired_keys(
    connection: sqlite3.Connection, times_ms: dict[str, int], *, skips_large: bool = False
) -> list[tuple[str, str]]:
    """Return one page of the group ids and keys whose content has expired by each segment's time in `times_ms`."""
    source = (
        f"json_each(?) AS times CROSS JOIN {_BY_EXPIRY} ON group_id = times.key "
        f"AND state = {RowState.DECIDED} AND expires_at_ms <= times.value"
    )
    if skips_large:
        source += f" AND length(body) < {MAX_DELETE_BYTES}"
    items = _list_deletion_page(connection, f"json_array(group_id, {_KEY_TEXT})", source, [_encode_json(times_ms)])
    return [(get_group_id(segment_id), key) for segment_id, key in items]


def list_deleted_keys(connection: sqlite3.Connection, group_id: str, min_expiry_ms: int = 0) -> list[str]:
    """Return the keys of the tombstones whose header has the `erasure_reason` of a DELETE."""
    condition = f"group_id = ? AND state = {RowState.ERASED} AND expires_at_ms >= ? AND instr(header, ?)"
    parameters = _read_segment_id(connection, group_id), min_expiry_ms, msgspec.msgpack.encode("deleted")
    return [key for _, key in _list_confirmed_entries(connection, (_BY_KEY, _BY_EXPIRY), condition, parameters)]


def list_groups_with_rows(connection: sqlite3.Connection, states: Iterable[RowState]) -> set[str]:
    """A row counts if either of two structures has it."""
    condition = (
        f"group_id BETWEEN groups.group_id AND groups.group_id || '{SEGMENT_SEPARATOR}~' "
        f"AND state IN ({','.join(map(str, states))})"
    )
    sources = f"{_BY_EXPIRY} WHERE", "digests WHERE", f"{UNDECIDED_ROWS} WHERE {_UNDECIDED} AND"
    has_row = " OR ".join(f"EXISTS (SELECT 1 FROM {source} {condition})" for source in sources)
    query = f"SELECT json_group_array(CAST(group_id AS TEXT)) FROM groups NOT INDEXED WHERE {has_row}"
    return set(msgspec.json.decode(index_checks.query_value(connection, query)))


def read_digests(connection: sqlite3.Connection, group: GroupState, *, must_cover_rows: bool = False) -> Digests:
    """With `must_cover_rows`, raise unless they count each decided row. That reads the group's index entries."""
    columns = "CAST(state AS INTEGER), CAST(bucket_ms AS INTEGER), CAST(hash AS INTEGER)"
    difference = "0"
    in_range = "group_id = :segment_id AND bucket_ms >= :horizon_ms"
    if must_cover_rows:
        count_rows = f"SELECT count(*) FROM {_BY_EXPIRY} WHERE group_id = :segment_id"
        in_bucket = "state = digests.state AND expires_at_ms >= digests.bucket_ms"
        in_bucket += " AND expires_at_ms < digests.bucket_ms + :bucket_ms"
        difference = (
            f"total(bucket_ms % :bucket_ms OR row_count IS NOT ({count_rows} AND {in_bucket}))"
            f" OR total(row_count) != ({count_rows} AND state IN {_DECIDED_STATES} AND expires_at_ms >= :horizon_ms)"
        )
    query = f"SELECT json_group_array(json_array({columns})), {difference} FROM digests WHERE {in_range}"
    parameters = {
        "segment_id": group.segment_id,
        "horizon_ms": group.view.horizon_ms,
        "bucket_ms": group.view.bucket_ms,
    }
    digests, has_difference = connection.execute(query, parameters).fetchone()
    if has_difference or "null" in digests:
        raise DamagedIndexError(f"the digests of segment {group.segment_id} do not count its rows")
    return sorted(msgspec.json.decode(digests, type=Digests))


def _verify_digest(connection: sqlite3.Connection, group: GroupState, state: int, bucket_ms: int, digest: int) -> int:
    """Raise unless the bucket's index entries add up to `digest`. Return their count."""
    query = (
        f"SELECT json_group_array(json_array(state, expires_at_ms, key)) FROM {_BY_EXPIRY} "
        "WHERE group_id = ? AND state = ? AND (expires_at_ms, key) > (?, '') AND expires_at_ms < ? "
        "AND typeof(expires_at_ms) = 'integer' AND typeof(key) = 'text'"
    )
    parameters = group.segment_id, state, bucket_ms, bucket_ms + group.view.bucket_ms
    entries = msgspec.json.decode(connection.execute(query, parameters).fetchone()[0])
    if sum(_compute_row_hash(key, time_ms) for entry_state, time_ms, key in entries if entry_state == state) != digest:
        raise DamagedIndexError(f"a digest of segment {group.segment_id} differs from its rows")
    return len(entries)


def verify_digests(connection: sqlite3.Connection, group: GroupState) -> int:
    """Return the number of rows that they cover."""
    digests = read_digests(connection, group, must_cover_rows=True)
    return sum(_verify_digest(connection, group, *digest) for digest in digests)


def list_summaries(
    connection: sqlite3.Connection, group: GroupState, other_digests: Digests, cursor: RowCursor
) -> tuple[str, RowCursor | None]:
    """Summarize one page of the buckets that differ from `other_digests`, and return the cursor of the next page.

    Tombstones come last, so a row that is erased between two pages is not missed.
    """
    query = (
        "SELECT json_group_array(json(item)) FROM (SELECT json_array(state, expires_at_ms, key, length(body)) AS item "
        f"FROM {_BY_EXPIRY} WHERE group_id = ? AND state = ? AND (expires_at_ms, key) > (?, ?) AND expires_at_ms < ? "
        "ORDER BY expires_at_ms, key LIMIT ?)"
    )
    summaries: list[tuple[int, int, str, int]] = []
    for state, bucket_ms, digest in sorted(set(read_digests(connection, group)).difference(other_digests)):
        end_ms = bucket_ms + group.view.bucket_ms
        if (state, end_ms) > cursor[:2]:
            if cursor <= (state, bucket_ms, ""):
                _verify_digest(connection, group, state, bucket_ms, digest)
            start = max(cursor, (state, bucket_ms, ""))[1:]
            parameters = group.segment_id, state, *start, end_ms, SUMMARY_ROW_COUNT - len(summaries)
            summaries += _decode_summaries(connection.execute(query, parameters).fetchone()[0])
            if len(summaries) == SUMMARY_ROW_COUNT:
                return _encode_json(summaries), max(summaries)[:3]
    return _encode_json(summaries), None


def find_outdated_rows(
    connection: sqlite3.Connection, segment_id: str, summaries: str, adds_rows: bool
) -> dict[str, int]:
    """Return the sizes of the `summaries` whose rows in this store may be older, or, with `adds_rows`, missing."""
    query = (
        "SELECT json_group_object(json_extract(value, '$[2]'), json_extract(value, '$[3]')) FROM json_each(?) "
        f"LEFT JOIN {_BY_KEY} ON group_id = ? AND registers.key = json_extract(value, '$[2]') WHERE coalesce("
        "state < json_extract(value, '$[0]') OR expires_at_ms != json_extract(value, '$[1]'), ?)"
    )
    return dict(msgspec.json.decode(connection.execute(query, (summaries, segment_id, adds_rows)).fetchone()[0]))


def repair_tables(connection: sqlite3.Connection, damaged_row_ids: Sequence[int]) -> None:
    """Rebuild the triggers, indexes and digests, and delete the damaged rows. Raise if SQLite still finds damage.

    SQLite refuses to change a row whose indexed columns differ from its index entries.
    """
    connection.execute("DELETE FROM digests")
    for statement in log_schema.list_corrections(connection):
        connection.execute(statement)
    index_checks.rebuild_indexes(connection)
    states = {state.view.group_id: state for state in _decode_groups(connection, "groups") if state}
    query = "SELECT group_id FROM json_each(?) CROSS JOIN registers ON row_id = value"
    group_ids = {get_group_id(str(row[0])) for row in connection.execute(query, (_encode_json(damaged_row_ids),))}
    for group_id in group_ids if group_ids <= states.keys() else states:
        states[group_id].mark_lost_rows()
    _delete_rows(connection, damaged_row_ids)
    connection.execute("DELETE FROM groups")
    write_groups(connection, states.values())
    connection.execute(
        "INSERT INTO digests SELECT group_id, state, bucket_ms, "
        f"sum(CAST(hash AS INTEGER) & {ROW_HASH_MASK}), count(*) FROM registers "
        f"WHERE state >= {RowState.DECIDED} GROUP BY group_id, state, bucket_ms"
    )
