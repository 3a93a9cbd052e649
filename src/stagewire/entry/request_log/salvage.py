"""Copies the intact rows of a damaged database into its replacement. They may be a request's only copies."""

import sqlite3
from collections.abc import Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from stagewire.entry.request_log import tables
from stagewire.entry.request_log.disk import Disk, DiskError
from stagewire.entry.request_log.ids import GROUP_ID_LENGTH
from stagewire.entry.request_log.index_checks import MAX_ROW_ID
from stagewire.entry.request_log.read_errors import clear_read_error, get_read_error

READ_ATTEMPT_COUNT = 16  # For one row, while its reads fail.
SKIP_DIVISOR = 16  # Behind a damaged range of row ids, at most this fraction of its length is skipped too.

_Values = tuple[Any, ...]  # A row id, and then the table's columns.


async def salvage_rows(disk: Disk) -> int:
    """Call it on the empty tables that follow a reset. Return the number of copied requests.

    Each group is first marked as having lost rows, so the copy may end anywhere, as it does on a full disk.
    """
    row_count = 0
    with suppress(DiskError):
        group_rows: list[_Values] = []
        after_id: int | None = 0
        while after_id is not None:
            page, after_id = await disk.read_damaged_database(partial(_read_page, table="groups", after_id=after_id))
            group_rows += page
        group_ids = await disk.run_transaction(partial(_write_groups, group_rows=group_rows), durable=False)
        after_id = 0 if group_ids else None
        while after_id is not None:
            page, after_id = await disk.read_damaged_database(partial(_read_page, table="registers", after_id=after_id))
            row_count += await disk.run_transaction(partial(_write_rows, page=page, group_ids=group_ids), durable=False)
    return row_count


def _read_page(connection: sqlite3.Connection, table: str, after_id: int) -> tuple[list[_Values], int | None]:
    """Return rows, and the next page's `after_id` or None. A query fails as a whole, so each reads one row."""
    connection.execute("PRAGMA writable_schema = ON")  # SQLite then ignores a definition that it cannot parse.
    query = f"SELECT rowid, * FROM {table} WHERE rowid > ? ORDER BY rowid LIMIT 1"
    page: list[_Values] = []
    byte_count = skipped_count = 0
    while len(page) < tables.PAGE_ROW_COUNT and byte_count < tables.PAGE_BYTES:
        values = _read_row(connection, query, after_id)
        if values and values[0] > after_id:
            page.append(values)
            byte_count += sum(len(value) for value in values if isinstance(value, bytes))
            after_id, skipped_count = values[0], 0
            continue
        step = 1 + skipped_count // SKIP_DIVISOR
        after_id, skipped_count = after_id + step, skipped_count + step
        if values is None or after_id > MAX_ROW_ID:
            return page, None
    return page, after_id


def _read_row(connection: sqlite3.Connection, query: str, after_id: int) -> _Values | None:
    """Return None after the last row, and an empty tuple if the row is damaged or stays unreadable."""
    for _ in range(READ_ATTEMPT_COUNT):
        clear_read_error()
        try:
            values: _Values | None = connection.execute(query, (after_id,)).fetchone()
            return values
        except sqlite3.DatabaseError:
            if not get_read_error():
                break
    return ()


def _write_groups(connection: sqlite3.Connection, group_rows: Sequence[_Values]) -> set[str]:
    rows = [values[1:] for values in group_rows if len(values) == 4]
    connection.executemany("INSERT OR IGNORE INTO groups VALUES (?, ?, ?)", rows)
    tables.repair_tables(connection, [])  # It drops the damaged ones.
    states = tables.read_groups(connection)
    for state in states.values():
        state.mark_lost_rows()
    tables.write_groups(connection, states.values())
    return set(states)


def _write_rows(connection: sqlite3.Connection, page: Sequence[_Values], group_ids: set[str]) -> int:
    """A row without its group would never expire."""
    rows = [tables.Row(*values[1:]) for values in page if len(values) == 1 + len(tables.Row._fields)]
    rows = [row for row in rows if row.is_intact and row.group_id[:GROUP_ID_LENGTH] in group_ids]
    tables.replace_rows(connection, [], [row._replace(row_id=None) for row in rows])
    return len(rows)
