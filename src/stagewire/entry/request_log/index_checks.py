"""Checks SQLite's indexes, which no checksum covers. Each function runs inside one transaction.

A damaged index omits rows without an error, so a result is complete only if a second structure confirms it.
"""

import sqlite3
from collections.abc import Iterable, Sequence
from typing import Any

import msgspec

from stagewire.entry.request_log import log_schema
from stagewire.entry.request_log.disk import CorruptionError

MAX_ROW_ID = 2**63 - 1
# Of the rows whose segment id and key are a pair in the JSON array of the first parameter.
IS_LISTED = "group_id = json_extract(value, '$[0]') AND registers.key = json_extract(value, '$[1]')"
# These two confirm that a query on another index has omitted no row.
LISTED_BY_KEY_ONLY = f"json_each(?) CROSS JOIN registers INDEXED BY registers_by_key_only ON {IS_LISTED}"
UNDECIDED_ROWS = "registers INDEXED BY registers_undecided"
_SUBSTITUTE_SOURCES = {
    LISTED_BY_KEY_ONLY: (
        "registers INDEXED BY registers_by_expiry "
        "WHERE group_id IN (SELECT json_extract(value, '$[0]') FROM json_each(?1)) "
        "AND (group_id, key) IN (SELECT json_extract(value, '$[0]'), json_extract(value, '$[1]') FROM json_each(?1))"
    ),
    UNDECIDED_ROWS: "registers INDEXED BY registers_by_key",
}

Entry = tuple[int | None, str]  # The `row_id` and the `key` of a row of `registers`.


class DamagedIndexError(CorruptionError):
    """An index, a digest or a trigger differs from its source. Both were read, so no read error explains it."""


def query_value(connection: sqlite3.Connection, query: str, parameters: Sequence[object] = ()) -> Any:
    """Return the first column of the first row. A scan of an older index stands in for a deferred one."""
    try:
        return connection.execute(query, parameters).fetchone()[0]
    except sqlite3.OperationalError as error:
        if not str(error).startswith("no such index"):
            raise
    for source, substitute in _SUBSTITUTE_SOURCES.items():
        query = query.replace(source, substitute)
    return connection.execute(query, parameters).fetchone()[0]


def list_entries(connection: sqlite3.Connection, source: str, parameters: Sequence[object]) -> list[Entry]:
    query = f"SELECT json_group_array(json_array(row_id, hex(registers.key))) FROM {source}"
    items = msgspec.json.decode(query_value(connection, query, parameters))
    return [(row_id, bytes.fromhex(key).decode(errors="replace")) for row_id, key in items]


def confirm_entries(
    connection: sqlite3.Connection, entries: Iterable[Entry], source: str, parameters: Sequence[object]
) -> None:
    """Raise unless `source`, which must use another index than the query for `entries`, has the same rows."""
    if set(entries) != set(list_entries(connection, source, parameters)):
        raise DamagedIndexError("two indexes of the table registers differ")


def _list_built_indexes(connection: sqlite3.Connection, table: str) -> list[log_schema.Index]:
    deferred_names = log_schema.list_deferred_indexes(connection)
    return [index for index in log_schema.list_indexes(table) if index.name not in deferred_names]


def verify_index_entries(
    connection: sqlite3.Connection, table: str, after_row_id: int = 0, last_row_id: int = MAX_ROW_ID
) -> None:
    """Raise unless every index of `table` finds each row in the range."""
    conditions = []
    for index in _list_built_indexes(connection, table):
        matches = " AND ".join(f"entry.{column} IS stored.{column}" for column in (*index.columns, "rowid"))
        lookup = f"SELECT 1 FROM {table} AS entry INDEXED BY {index.name} WHERE {index.condition} AND {matches}"
        conditions.append(f"({index.condition} AND NOT EXISTS ({lookup}))")
    query = (
        f"SELECT 1 FROM {table} AS stored NOT INDEXED WHERE rowid > ? AND rowid <= ? AND ({' OR '.join(conditions)})"
    )
    if connection.execute(f"{query} LIMIT 1", (after_row_id, last_row_id)).fetchone():
        raise DamagedIndexError(f"an index of the table {table} lacks a row")


def find_problem(connection: sqlite3.Connection) -> str | None:
    """Return the first result of SQLite's own check, which reads the whole file."""
    problem: str = connection.execute("PRAGMA integrity_check(1)").fetchone()[0]
    return None if problem == "ok" else problem


def rebuild_indexes(connection: sqlite3.Connection) -> None:
    """Raise if damage remains. A full disk may lack the room for all indexes, so the intact ones stay if possible."""
    names = {index.name for table in log_schema.TABLE_NAMES for index in _list_built_indexes(connection, table)}
    while True:
        try:
            problem = find_problem(connection)
        except sqlite3.OperationalError:
            raise
        except sqlite3.DatabaseError as error:
            problem = str(error)
        if problem is None:
            return
        if not names:
            raise sqlite3.DatabaseError(problem)
        for name in sorted(names.intersection(problem.split()) or names):
            connection.execute(f"REINDEX {name}")
            names.remove(name)
