"""The SQL that reads and writes the table `requests`. Each function runs inside one transaction.

The disk thread waits for the GIL after each SQLite call, so a batch uses one statement and not one for each row.
"""

import dataclasses
import math
import sqlite3
from collections.abc import Iterator, Sequence
from typing import NamedTuple

import msgspec

from stagewire.entry.request_log.copies import (
    TOMBSTONE_PRECEDENCE,
    RequestCopy,
    StoreId,
    StoreSet,
    merge_copies,
    merge_store_sets,
)
from stagewire.entry.request_log.disk_space import is_nearly_full
from stagewire.entry.request_log.retention import RetentionPolicy, RowKind
from stagewire.entry.request_log.rows import Row, compute_checksum, encode_row, has_dormant_outcome, parse_store_set

_UNFINISHED = f"kind IN ({RowKind.STORED}, {RowKind.NOT_STORED}) AND finished_at IS NULL"
_EXPIRY_TOMBSTONE = f"kind IN ({RowKind.NOT_STORED_TOMBSTONE}, {RowKind.ABSENT_HOLDER_TOMBSTONE})"
_ERASABLE = "kind = {kind} AND finished_at >= ? AND finished_at < ?"
_FINISHED_BEFORE = f"kind IN ({RowKind.STORED}, {RowKind.NOT_STORED}) AND finished_at < ?"
_SUMMARIZED_ROWS = "FROM json_each(?) CROSS JOIN requests ON request_id = json_extract(value, '$[0]')"
_ROW_PLACEHOLDERS = f"({', '.join('?' * len(Row._fields))})"


class ReadResult(NamedTuple):
    copies: list[RequestCopy]
    unread_ids: list[str]
    damaged_ids: list[str]


class DormantRow(NamedTuple):
    finished_at: float = -math.inf
    change_number: int = 0
    request_id: str = ""


def read_last_change_number(connection: sqlite3.Connection) -> int:
    return connection.execute("SELECT max(change_number) FROM requests").fetchone()[0] or 0


def read_last_write_time(connection: sqlite3.Connection, row_limit: int, max_bytes: int) -> float:
    """Return the latest time in the last rows. Version 1 saved no clock, and a full disk cannot save it."""
    rows = _read_rows(connection, "change_number > ? ORDER BY change_number DESC", [0], row_limit, max_bytes)
    return max((row.get_write_time() for row in rows if row.is_intact()), default=-math.inf)


def list_holder_sets(connection: sqlite3.Connection) -> list[StoreSet]:
    """Return the distinct values of `holders` in intact rows, with one index seek for each."""
    holder_sets, holders = [], b""
    query = "SELECT CAST(min(holders) AS BLOB) FROM requests WHERE holders > CAST(? AS TEXT) AND holders < X''"
    while holders := connection.execute(query, (holders,)).fetchone()[0]:  # As bytes, since it may be invalid UTF-8.
        rows = map(Row._make, connection.execute("SELECT * FROM requests WHERE holders = CAST(? AS TEXT)", (holders,)))
        if row := next(filter(Row.is_intact, rows), None):
            holder_sets.append(parse_store_set(row.holders))
    return holder_sets


def has_requests(connection: sqlite3.Connection) -> bool:
    query = f"SELECT 1 FROM requests WHERE kind IN ({RowKind.STORED}, {RowKind.NOT_STORED}) LIMIT 1"
    return connection.execute(query).fetchone() is not None


def list_unfinished_requests(connection: sqlite3.Connection) -> list[tuple[str, StoreSet]]:
    return [(row.request_id, parse_store_set(row.holders)) for row in _read_unfinished_rows(connection)]


def read_copies(
    connection: sqlite3.Connection,
    request_ids: Sequence[str],
    policy: RetentionPolicy,
    now: float,
    max_bytes: float = math.inf,
) -> ReadResult:
    """Read the retained copies, including those with a dormant outcome, and stop after `max_bytes`."""
    rows = connection.execute(
        "SELECT ids.key, requests.* FROM json_each(?) AS ids CROSS JOIN requests ON request_id = ids.value",
        (msgspec.json.encode(request_ids).decode(),),
    )
    result, byte_count = ReadResult([], [], []), 0
    for index, *values in rows:
        row = Row(*values)
        if not row.is_intact():
            result.damaged_ids.append(request_ids[index])
        elif copy := row.decode_copy(policy, now):
            result.copies.append(copy)
            byte_count += len(row.record) + len(row.output) + len(row.logprobs or b"")
        if byte_count >= max_bytes:
            rows.close()
            result.unread_ids.extend(request_ids[index + 1 :])
            break
    return result


def list_stored_ids(connection: sqlite3.Connection, request_ids: Sequence[str]) -> set[str]:
    query = "SELECT request_id FROM json_each(?) CROSS JOIN requests ON request_id = value"
    return {request_id for (request_id,) in connection.execute(query, (msgspec.json.encode(request_ids).decode(),))}


def write_copies(
    connection: sqlite3.Connection,
    copies: Sequence[RequestCopy],
    base_change_number: int,
    policy: RetentionPolicy,
    now: float,
) -> list[RequestCopy]:
    """Merge each copy with the stored one, and return the results. A damaged row is overwritten.

    So is a dormant outcome, except by a copy of its request that has merely missed it.
    """
    stored_copies = read_copies(connection, [copy.request_id for copy in copies], policy, now).copies
    stored = {copy.request_id: copy for copy in stored_copies if not has_dormant_outcome(copy)}
    dormant_records = {copy.record for copy in stored_copies if has_dormant_outcome(copy)}
    merged = dict(stored)
    for copy in copies:
        previous = merged.get(copy.request_id)
        merged[copy.request_id] = copy if previous is None else merge_copies(previous, copy)
    changed_copies = [
        copy
        for copy in merged.values()
        if copy != stored.get(copy.request_id) and (copy.has_decision or copy.record not in dormant_records)
    ]
    _replace_rows(connection, changed_copies, base_change_number, now)
    return [merged[copy.request_id] for copy in copies]


def verify_rows(
    connection: sqlite3.Connection, after_change_number: int, row_limit: int, max_bytes: int
) -> tuple[list[str], int | None]:
    """Check the next rows, and add the checksums that rows of version 1 lack.

    Return the ids of the damaged rows, and the last change number that was read, or None at the end of the table.
    """
    rows = _read_rows(
        connection, "change_number > ? ORDER BY change_number", [after_change_number], row_limit, max_bytes
    )
    damaged_ids = [str(row.request_id) for row in rows if not row.is_intact()]
    checksums = [
        (row.compute_checksum(), row.change_number) for row in rows if row.checksum is None and row.is_intact()
    ]
    connection.executemany("UPDATE requests SET checksum = ? WHERE change_number = ?", checksums)
    return damaged_ids, rows[-1].change_number if rows else None


def list_changes(
    connection: sqlite3.Connection,
    holder: StoreId,
    extra_holder_sets: Sequence[StoreSet],
    after_change_number: int,
    row_limit: int,
    dormancy_cutoff: float,
) -> tuple[str, int | None]:
    """Summarize those of the next `row_limit` rows that `holder` must hold, as `[[id, holders, precedence]]`.

    It must also hold the rows with `extra_holder_sets`, which do not name it. Dormant outcomes are omitted.
    Also return the last change number that was read, or None at the end of the feed.
    """
    summaries, row_count, last_change_number = connection.execute(
        "SELECT json_group_array(json_array("
        "request_id, iif(instr(holders, :holder), holders, holders || ',' || :holder), precedence)) "
        "FILTER (WHERE (instr(holders, :holder) OR holders IN (SELECT value FROM json_each(:extra_holder_sets))) "
        f"AND NOT coalesce(finished_at < :dormancy_cutoff AND precedence < {TOMBSTONE_PRECEDENCE}, FALSE)), "
        "count(*), max(change_number) FROM "
        "(SELECT change_number, request_id, holders, precedence, finished_at FROM requests "
        "WHERE change_number > :after_change_number ORDER BY change_number LIMIT :row_limit)",
        {
            "holder": holder,
            "extra_holder_sets": msgspec.json.encode([",".join(holders) for holders in extra_holder_sets]).decode(),
            "after_change_number": after_change_number,
            "row_limit": row_limit,
            "dormancy_cutoff": dormancy_cutoff,
        },
    ).fetchone()
    return summaries, last_change_number if row_count == row_limit else None


def find_outdated_requests(
    connection: sqlite3.Connection, summaries: str, base_change_number: int, policy: RetentionPolicy, now: float
) -> tuple[list[str], list[StoreSet]]:
    """Merge the holders in a result of `list_changes`. Return the missing or outdated ids, and the merged holders.

    An expiry's tombstone counts as outdated beside a request, because only a merge tells whether that is a later one.
    """
    rows = connection.execute(
        "SELECT key, json_extract(value, '$[0]'), json_extract(value, '$[1]') AS other_holders, holders, "
        "coalesce(precedence < json_extract(value, '$[2]') "
        f"OR ({_EXPIRY_TOMBSTONE} AND precedence > json_extract(value, '$[2]')), TRUE) AS is_outdated "
        "FROM json_each(?) LEFT JOIN requests ON request_id = json_extract(value, '$[0]') "
        f"AND NOT coalesce(kind = {RowKind.STORED} AND finished_at <= ?, FALSE) "
        "WHERE is_outdated OR holders != other_holders",
        (summaries, now - policy.retention_s),
    ).fetchall()
    outdated_ids, holder_sets = [], []
    for index, request_id, other_holders, holders, is_outdated in rows:
        if is_outdated:
            outdated_ids.append(request_id)
        elif (merged := ",".join(merge_store_sets(parse_store_set(holders), other_holders.split(",")))) != holders:
            connection.execute(
                "UPDATE requests SET holders = ?, checksum = checksum + ?, change_number = ? WHERE request_id = ?",
                (merged, _get_checksum_change(holders, merged), base_change_number + 1 + index, request_id),
            )
            holder_sets.append(parse_store_set(merged))
    return outdated_ids, holder_sets


def find_outdated_rows(connection: sqlite3.Connection, summaries: str) -> list[str]:
    query = f"SELECT request_id {_SUMMARIZED_ROWS} WHERE precedence < json_extract(value, '$[2]')"
    return [request_id for (request_id,) in connection.execute(query, (summaries,))]


def find_current_rows(connection: sqlite3.Connection, summaries: str) -> dict[str, bool]:
    """Map each id whose row has at least the precedence in `summaries` to whether it has a higher one."""
    query = (
        "SELECT request_id, precedence > json_extract(value, '$[2]') "
        f"{_SUMMARIZED_ROWS} WHERE precedence >= json_extract(value, '$[2]')"
    )
    return dict(connection.execute(query, (summaries,)))


def replace_holders(
    connection: sqlite3.Connection,
    holders: StoreSet,
    new_holders: StoreSet,
    base_change_number: int,
    row_limit: int,
    policy: RetentionPolicy,
) -> int:
    """Assign `new_holders` to the most recently changed `row_limit` rows with `holders`. Return the row count.

    No store fetches a dormant outcome, so its row keeps its holders.
    """
    old_text, new_text = ",".join(holders), ",".join(new_holders)
    return connection.execute(
        "UPDATE requests SET holders = ?, checksum = checksum + ?, change_number = ? + page.row_index FROM "
        "(SELECT old_number, row_number() OVER () AS row_index FROM (SELECT change_number AS old_number FROM requests "
        f"WHERE holders = ? AND change_number NOT IN (SELECT change_number FROM requests WHERE {_FINISHED_BEFORE}) "
        "ORDER BY change_number DESC LIMIT ?)) AS page WHERE change_number = page.old_number",
        (
            new_text,
            _get_checksum_change(old_text, new_text),
            base_change_number,
            old_text,
            policy.dormancy_cutoff,
            row_limit,
        ),
    ).rowcount


def delete_expired_tombstones(
    connection: sqlite3.Connection, policy: RetentionPolicy, now: float, row_limit: int
) -> int:
    """Delete at most `row_limit` tombstones of each kind, the oldest first. Return the row count."""
    policy = dataclasses.replace(policy, is_full=is_nearly_full(connection))
    return sum(
        connection.execute(
            "DELETE FROM requests WHERE change_number IN "
            "(SELECT change_number FROM requests WHERE kind = ? AND finished_at <= ? ORDER BY finished_at LIMIT ?)",
            (int(kind), policy.get_tombstone_cutoff(kind, now), row_limit),
        ).rowcount
        for kind in (RowKind.DELETED_TOMBSTONE, RowKind.NOT_STORED_TOMBSTONE, RowKind.ABSENT_HOLDER_TOMBSTONE)
    )


def has_erasable_rows(connection: sqlite3.Connection, kind: RowKind, time_range: tuple[float, float]) -> bool:
    query = f"SELECT 1 FROM requests WHERE {_ERASABLE.format(kind=kind)} LIMIT 1"
    return connection.execute(query, time_range).fetchone() is not None


def erase_expired_rows(
    connection: sqlite3.Connection,
    base_change_number: int,
    kind: RowKind,
    time_range: tuple[float, float],
    policy: RetentionPolicy,
    now: float,
    row_limit: int,
    max_bytes: int,
) -> None:
    """Replace expired requests with tombstones."""
    rows = _read_rows(connection, _ERASABLE.format(kind=kind), time_range, row_limit, max_bytes)
    delete_rows(connection, [row.change_number for row in rows])
    tombstones = [copy for row in rows if row.is_intact() and (copy := row.decode_copy(policy, now))]
    _replace_rows(connection, tombstones, base_change_number, now)


def list_dormant_outcomes(
    connection: sqlite3.Connection, kind: RowKind, policy: RetentionPolicy, after: DormantRow, row_limit: int
) -> list[DormantRow]:
    rows = connection.execute(
        "SELECT finished_at, change_number, request_id FROM requests WHERE kind = ? AND finished_at < ? "
        "AND (finished_at, change_number) > (?, ?) ORDER BY finished_at, change_number LIMIT ?",
        (int(kind), policy.dormancy_cutoff, after.finished_at, after.change_number, row_limit),
    )
    return [DormantRow(finished_at, change_number, str(request_id)) for finished_at, change_number, request_id in rows]


def _read_unfinished_rows(connection: sqlite3.Connection) -> Iterator[Row]:
    return filter(Row.is_intact, map(Row._make, connection.execute(f"SELECT * FROM requests WHERE {_UNFINISHED}")))


def _read_rows(
    connection: sqlite3.Connection, condition: str, parameters: Sequence[float], row_limit: int, max_bytes: int
) -> list[Row]:
    cursor = connection.execute(f"SELECT * FROM requests WHERE {condition} LIMIT ?", (*parameters, row_limit))
    rows, byte_count = [], 0
    while byte_count < max_bytes and (values := cursor.fetchone()):
        rows.append(Row(*values))
        byte_count += sum(len(value) for value in values if isinstance(value, bytes))
    cursor.close()
    return rows


def _replace_rows(
    connection: sqlite3.Connection, copies: Sequence[RequestCopy], base_change_number: int, now: float
) -> None:
    if copies:
        rows = [encode_row(number, copy, now) for number, copy in enumerate(copies, base_change_number + 1)]
        placeholders = ",".join([_ROW_PLACEHOLDERS] * len(rows))
        connection.execute(f"REPLACE INTO requests VALUES {placeholders}", [value for row in rows for value in row])


def delete_rows(connection: sqlite3.Connection, change_numbers: list[int]) -> None:
    if change_numbers:
        query = "DELETE FROM requests WHERE change_number IN (SELECT value FROM json_each(?))"
        connection.execute(query, (msgspec.json.encode(change_numbers).decode(),))


def _get_checksum_change(old_holders: str, new_holders: str) -> int:
    return compute_checksum(new_holders) - compute_checksum(old_holders)
