"""The request log's tables, and the SQL that reads and writes them. Each function runs inside one transaction.

The disk thread waits for the GIL after each SQLite call, so a batch uses one statement and not one for each row.
"""

import sqlite3
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.copies import RequestCopy, StoreId, StoreSet, merge_copies, merge_store_sets
from stagewire.errors import UsageError

FORMAT_VERSION = 1

_SCHEMA = (
    "CREATE TABLE metadata (key TEXT PRIMARY KEY, value BLOB NOT NULL)",
    """CREATE TABLE requests (
        change_number INTEGER PRIMARY KEY,
        request_id TEXT NOT NULL UNIQUE,
        holders TEXT NOT NULL,
        recorded_on TEXT NOT NULL,
        precedence INTEGER NOT NULL,
        finished_at REAL,
        output BLOB NOT NULL,
        record BLOB NOT NULL
    )""",
    "CREATE INDEX requests_by_holders ON requests (holders)",
    "CREATE INDEX requests_by_finished_at ON requests (finished_at)",
    f"PRAGMA user_version = {FORMAT_VERSION}",
)

_encode = msgspec.msgpack.encode
_decode_output = msgspec.msgpack.Decoder(tuple[list[int], Outcome | None]).decode


def check_schema(connection: sqlite3.Connection) -> bool:
    """Return whether the tables exist."""
    (version,) = connection.execute("PRAGMA user_version").fetchone()
    if version not in (0, FORMAT_VERSION):
        raise UsageError(
            f"the request log has format version {version}, but this stagewire reads only version {FORMAT_VERSION}; "
            "upgrade stagewire or use an empty --data-dir"
        )
    return bool(version)


def create_schema(connection: sqlite3.Connection, store_id: StoreId) -> None:
    for statement in _SCHEMA:
        connection.execute(statement)
    write_metadata(connection, {"store_id": _encode(store_id)})


def read_metadata(connection: sqlite3.Connection) -> dict[str, bytes]:
    return dict(connection.execute("SELECT key, value FROM metadata"))


def write_metadata(connection: sqlite3.Connection, values: dict[str, bytes]) -> None:
    connection.executemany("REPLACE INTO metadata VALUES (?, ?)", values.items())


def read_last_change_number(connection: sqlite3.Connection) -> int:
    return connection.execute("SELECT max(change_number) FROM requests").fetchone()[0] or 0


def list_holder_sets(connection: sqlite3.Connection) -> list[StoreSet]:
    """Return the distinct values of `holders`, with one index seek for each."""
    holder_sets, holders = [], ""
    while holders := connection.execute("SELECT min(holders) FROM requests WHERE holders > ?", (holders,)).fetchone()[
        0
    ]:
        holder_sets.append(_parse_store_set(holders))
    return holder_sets


def list_unfinished_requests(connection: sqlite3.Connection) -> list[tuple[str, StoreSet]]:
    rows = connection.execute("SELECT request_id, holders FROM requests WHERE finished_at IS NULL")
    return [(request_id, _parse_store_set(holders)) for request_id, holders in rows]


def read_copies(
    connection: sqlite3.Connection, request_ids: Sequence[str], expiry_time: float, max_bytes: float = float("inf")
) -> tuple[list[RequestCopy], list[str]]:
    """Return the copies that did not finish before `expiry_time`, and the ids left unread after `max_bytes`."""
    rows = connection.execute(
        "SELECT ids.key, request_id, record, holders, recorded_on, output "
        "FROM json_each(?) AS ids CROSS JOIN requests ON request_id = ids.value "
        "WHERE coalesce(finished_at >= ?, TRUE)",
        (msgspec.json.encode(request_ids).decode(), expiry_time),
    )
    copies, byte_count = [], 0
    for index, request_id, record, holders, recorded_on, output in rows:
        stores = _parse_store_set(holders), _parse_store_set(recorded_on)
        copies.append(RequestCopy(request_id, record, *stores, *_decode_output(output)))
        byte_count += len(record) + len(output)
        if byte_count >= max_bytes:
            rows.close()
            return copies, list(request_ids[index + 1 :])
    return copies, []


def write_copies(
    connection: sqlite3.Connection,
    copies: Sequence[RequestCopy],
    base_change_number: int,
    unix_time: float,
    expiry_time: float,
) -> list[RequestCopy]:
    """Merge each copy with the stored one, and return the results."""
    stored_copies, _ = read_copies(connection, [copy.request_id for copy in copies], expiry_time)
    stored = {copy.request_id: copy for copy in stored_copies}
    merged = dict(stored)
    for copy in copies:
        previous = merged.get(copy.request_id)
        merged[copy.request_id] = copy if previous is None else merge_copies(previous, copy, unix_time)
    changed_copies = [copy for copy in merged.values() if copy != stored.get(copy.request_id)]
    if changed_copies:
        values = [
            value
            for change_number, copy in enumerate(changed_copies, base_change_number + 1)
            for value in _format_row(change_number, copy)
        ]
        placeholders = ",".join(["(?, ?, ?, ?, ?, ?, ?, ?)"] * len(changed_copies))
        connection.execute(f"REPLACE INTO requests VALUES {placeholders}", values)
    return [merged[copy.request_id] for copy in copies]


def list_changes(
    connection: sqlite3.Connection, holder: StoreId, after_change_number: int, row_limit: int
) -> tuple[str, int | None]:
    """Summarize those of the next `row_limit` rows that `holder` must hold, as `[[id, holders, precedence]]`.

    Also return the last change number that was read, or None at the end of the feed.
    """
    summaries, row_count, last_change_number = connection.execute(
        "SELECT json_group_array(json_array(request_id, holders, precedence)) FILTER (WHERE instr(holders, ?)), "
        "count(*), max(change_number) FROM (SELECT change_number, request_id, holders, precedence FROM requests "
        "WHERE change_number > ? ORDER BY change_number LIMIT ?)",
        (holder, after_change_number, row_limit),
    ).fetchone()
    return summaries, last_change_number if row_count == row_limit else None


def find_outdated_requests(
    connection: sqlite3.Connection, summaries: str, base_change_number: int
) -> tuple[list[str], list[StoreSet]]:
    """Merge the holders in a result of `list_changes`. Return the missing or outdated ids, and the merged holders."""
    rows = connection.execute(
        "SELECT key, json_extract(value, '$[0]'), json_extract(value, '$[1]') AS other_holders, holders, "
        "coalesce(precedence < json_extract(value, '$[2]'), TRUE) AS is_outdated "
        "FROM json_each(?) LEFT JOIN requests ON request_id = json_extract(value, '$[0]') "
        "WHERE is_outdated OR holders != other_holders",
        (summaries,),
    ).fetchall()
    outdated_ids, holder_sets = [], []
    for index, request_id, other_holders, holders, is_outdated in rows:
        if is_outdated:
            outdated_ids.append(request_id)
        elif (merged := ",".join(merge_store_sets(_parse_store_set(holders), other_holders.split(",")))) != holders:
            connection.execute(
                "UPDATE requests SET holders = ?, change_number = ? WHERE request_id = ?",
                (merged, base_change_number + 1 + index, request_id),
            )
            holder_sets.append(_parse_store_set(merged))
    return outdated_ids, holder_sets


def replace_holders(
    connection: sqlite3.Connection, holders: StoreSet, new_holders: StoreSet, base_change_number: int, row_limit: int
) -> int:
    """Assign `new_holders` to the most recently changed `row_limit` rows with `holders`. Return the row count."""
    return connection.execute(
        "UPDATE requests SET holders = ?, change_number = ? + page.row_index FROM "
        "(SELECT old_number, row_number() OVER () AS row_index FROM (SELECT change_number AS old_number FROM requests "
        "WHERE holders = ? ORDER BY change_number DESC LIMIT ?)) AS page WHERE change_number = page.old_number",
        (",".join(new_holders), base_change_number, ",".join(holders), row_limit),
    ).rowcount


def delete_expired_requests(connection: sqlite3.Connection, expiry_time: float, row_limit: int, max_bytes: int) -> int:
    """Delete at most `row_limit` rows of about `max_bytes` in all. Return the row count."""
    return connection.execute(
        "DELETE FROM requests WHERE change_number IN (SELECT change_number FROM "
        "(SELECT change_number, sum(size) OVER (ROWS UNBOUNDED PRECEDING) - size AS preceding_size FROM "
        "(SELECT change_number, length(output) + length(record) AS size FROM requests WHERE finished_at < ? LIMIT ?)) "
        "WHERE preceding_size < ?)",
        (expiry_time, row_limit, max_bytes),
    ).rowcount


def _parse_store_set(text: str) -> StoreSet:
    return tuple(text.split(","))


def _format_row(change_number: int, copy: RequestCopy) -> Iterable[Any]:
    return (
        change_number,
        copy.request_id,
        ",".join(copy.holders),
        ",".join(copy.recorded_on),
        copy.precedence,
        copy.outcome and copy.outcome.finished_at,
        _encode((copy.token_ids, copy.outcome)),
        copy.record,
    )
