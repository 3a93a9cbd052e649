"""The checks of a whole database: at a store's start, in its periodic pass, and on a backup."""

import sqlite3
from collections.abc import Callable

from stagewire.entry.request_log import index_checks, log_schema, tables
from stagewire.entry.request_log.index_checks import DamagedIndexError


def verify_at_start(connection: sqlite3.Connection) -> None:
    """Check the definitions, and the indexes that have no second one. It reads no row of `registers`."""
    _verify_definitions(connection, log_schema.FORMAT_VERSION)
    for table in ("metadata", "requests"):
        index_checks.verify_index_entries(connection, table)


def _verify_definitions(connection: sqlite3.Connection, version: int) -> None:
    if log_schema.list_corrections(connection, version):
        raise DamagedIndexError("the definition of an index or a trigger is damaged")


def _verify_old_indexes(connection: sqlite3.Connection, cursor: int) -> int:
    page = f"SELECT rowid AS row_id FROM requests WHERE rowid > ? ORDER BY rowid LIMIT {tables.SUMMARY_ROW_COUNT}"
    last_row_id: int = connection.execute(f"SELECT max(row_id) FROM ({page})", (cursor,)).fetchone()[0] or 0
    index_checks.verify_index_entries(connection, "requests", cursor, last_row_id)
    return last_row_id


def _verify_groups(connection: sqlite3.Connection, cursor: int) -> int:
    """Check the digests of the next groups, or else the indexes of the small tables."""
    groups, row_count = [group for _, group in sorted(tables.read_groups(connection).items())], 0
    for index, group in enumerate(groups[cursor:], cursor):
        row_count += tables.verify_digests(connection, group)
        if row_count >= tables.SUMMARY_ROW_COUNT:
            return index + 1
    for table in ("groups", "metadata"):
        index_checks.verify_index_entries(connection, table)
    return 0


# Each checks the page after its `cursor`, which starts at 0, and returns the next cursor, or 0 after its last page.
VERIFICATION_STEPS: tuple[Callable[..., int], ...] = (
    _verify_old_indexes,
    tables.verify_rows,
    _verify_groups,
)


def verify_database(connection: sqlite3.Connection) -> None:
    """Check a database of any format version. Raise `CorruptionError` or `sqlite3.Error` if it is damaged."""
    if problem := index_checks.find_problem(connection):
        raise sqlite3.DatabaseError(problem)
    if not (version := log_schema.read_version(connection)):
        return
    log_schema.check_columns(connection, version)
    _verify_definitions(connection, version)
    if version >= log_schema.FIRST_GROUP_VERSION:
        if tables.list_damaged_rows(connection):
            raise tables.DamagedRowError
        for group in tables.read_groups(connection).values():
            tables.verify_digests(connection, group)
