"""Checks SQLite's indexes, which no checksum covers. Each function runs inside one transaction.

A damaged index omits rows without an error, so a result is complete only if a second structure confirms it.
"""

import sqlite3
from collections.abc import Iterable, Sequence

import msgspec

from stagewire.entry.request_log import log_schema
from stagewire.entry.request_log.disk import CorruptionError

MAX_ROW_ID = 2**63 - 1

Entry = tuple[int | None, str]  # The `row_id` and the `key` of a row of `registers`.


class DamagedIndexError(CorruptionError):
    """An index, a digest or a trigger differs from its source. Both were read, so no read error explains it."""


def list_entries(connection: sqlite3.Connection, source: str, parameters: Sequence[object]) -> list[Entry]:
    query = f"SELECT json_group_array(json_array(row_id, hex(registers.key))) FROM {source}"
    items = msgspec.json.decode(connection.execute(query, parameters).fetchone()[0])
    return [(row_id, bytes.fromhex(key).decode(errors="replace")) for row_id, key in items]


def confirm_entries(
    connection: sqlite3.Connection, entries: Iterable[Entry], source: str, parameters: Sequence[object]
) -> None:
    """Raise unless `source`, which must use another index than the query for `entries`, has the same rows."""
    if set(entries) != set(list_entries(connection, source, parameters)):
        raise DamagedIndexError("two indexes of the table registers differ")


def verify_index_entries(
    connection: sqlite3.Connection, table: str, after_row_id: int = 0, last_row_id: int = MAX_ROW_ID
) -> None:
    """Raise unless every index of `table` finds each row in the range."""
    conditions = []
    for index in log_schema.list_indexes(table):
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
    names = {index.name for table in log_schema.TABLE_NAMES for index in log_schema.list_indexes(table)}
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
