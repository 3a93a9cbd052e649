"""The request log's tables, their migrations and its metadata. Each function runs inside one transaction."""

import sqlite3
from contextlib import closing
from functools import cache
from typing import Any, NamedTuple

from stagewire.entry.request_log.views import compute_hash
from stagewire.errors import UsageError

# They confirm the results of the other indexes. A store lacks them until it has room, and is unwritable meanwhile.
_CONFIRMING_INDEXES = {
    "registers_by_key_only": "CREATE INDEX registers_by_key_only ON registers (key)",
    "registers_undecided": "CREATE INDEX registers_undecided ON registers (group_id) WHERE state < 3",
}
# Element N migrates version N to N + 1. None rewrites a row, so a large log needs no more free space than its indexes.
_MIGRATIONS = (
    (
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
    ),
    (
        "ALTER TABLE metadata ADD COLUMN checksum INTEGER",
        "ALTER TABLE requests ADD COLUMN kind INTEGER NOT NULL DEFAULT 0",
        "ALTER TABLE requests ADD COLUMN logprobs BLOB",
        "ALTER TABLE requests ADD COLUMN written_at REAL",
        "ALTER TABLE requests ADD COLUMN checksum INTEGER",
        "DROP INDEX requests_by_finished_at",
        "CREATE INDEX requests_by_kind ON requests (kind, finished_at)",
    ),
    (),  # Version 3 appends a ballot, a proposal and a conflict flag to `output`.
    (
        "CREATE TABLE groups (group_id TEXT PRIMARY KEY, state BLOB NOT NULL, checksum INTEGER NOT NULL)",
        """CREATE TABLE registers (
        row_id INTEGER PRIMARY KEY,
        group_id TEXT NOT NULL,
        key TEXT NOT NULL,
        staged_for INTEGER NOT NULL,
        state INTEGER NOT NULL,
        expires_at_ms INTEGER NOT NULL,
        bucket_ms INTEGER NOT NULL,
        hash INTEGER NOT NULL,
        header BLOB NOT NULL,
        body BLOB NOT NULL,
        checksum INTEGER NOT NULL
    )""",
        "CREATE UNIQUE INDEX registers_by_key ON registers (group_id, key, staged_for)",
        "CREATE INDEX registers_by_expiry ON registers (group_id, state, expires_at_ms, key)",
        """CREATE TABLE digests (
        group_id TEXT, state INTEGER, bucket_ms INTEGER, hash INTEGER, row_count INTEGER,
        PRIMARY KEY (group_id, state, bucket_ms)
    ) WITHOUT ROWID""",
        """CREATE TRIGGER add_to_digest AFTER INSERT ON registers WHEN new.state >= 3 BEGIN
        INSERT INTO digests VALUES (new.group_id, new.state, new.bucket_ms, new.hash, 1)
        ON CONFLICT (group_id, state, bucket_ms) DO UPDATE SET hash = hash + new.hash, row_count = row_count + 1;
    END""",
        """CREATE TRIGGER subtract_from_digest AFTER DELETE ON registers WHEN old.state >= 3 BEGIN
        UPDATE digests SET hash = hash - old.hash, row_count = row_count - 1
        WHERE group_id = old.group_id AND state = old.state AND bucket_ms = old.bucket_ms;
        DELETE FROM digests
        WHERE group_id = old.group_id AND state = old.state AND bucket_ms = old.bucket_ms AND row_count <= 0;
    END""",
    ),
    # Version 5 also appends fields to a group's state and to its views, and gives a group's rows segments.
    tuple(_CONFIRMING_INDEXES.values()),
)
FORMAT_VERSION = len(_MIGRATIONS)
FIRST_GROUP_VERSION = 4  # The requests of an earlier version must be imported.
TABLE_NAMES = ("metadata", "requests", "groups", "registers", "digests")


class Index(NamedTuple):
    name: str
    columns: tuple[str, ...]
    condition: str  # On the rows that have an entry.


def read_version(connection: sqlite3.Connection) -> int:
    """Return 0 for an empty database."""
    version: int = connection.execute("PRAGMA user_version").fetchone()[0]
    if not 0 <= version <= FORMAT_VERSION:
        raise UsageError(
            f"the request log has format version {version}, but this stagewire reads versions up to {FORMAT_VERSION}; "
            "upgrade stagewire or use an empty --data-dir"
        )
    return version


def migrate_schema(connection: sqlite3.Connection, version: int, metadata: dict[str, bytes]) -> None:
    for statements in _MIGRATIONS[version:]:
        for statement in statements:
            if version < FIRST_GROUP_VERSION or statement not in _CONFIRMING_INDEXES.values():
                connection.execute(statement)
    connection.execute(f"PRAGMA user_version = {FORMAT_VERSION}")
    write_metadata(connection, metadata)


def list_deferred_indexes(connection: sqlite3.Connection) -> list[str]:
    """Return the names of the indexes that the migration from version 4 has left to `create_deferred_indexes`."""
    names = connection.execute("SELECT group_concat(name, ' ') FROM sqlite_master WHERE type = 'index'").fetchone()[0]
    return [name for name in _CONFIRMING_INDEXES if name not in (names or "").split()]


def create_deferred_indexes(connection: sqlite3.Connection) -> None:
    for name in list_deferred_indexes(connection):
        connection.execute(_CONFIRMING_INDEXES[name])


@cache
def _query_intact_schema(query: str, version: int = FORMAT_VERSION) -> list[Any]:
    with closing(sqlite3.connect(":memory:")) as connection:
        for statements in _MIGRATIONS[:version]:
            for statement in statements:
                connection.execute(statement)
        return connection.execute(query).fetchall()


def check_columns(connection: sqlite3.Connection, version: int = FORMAT_VERSION) -> None:
    """The tables' definitions are stored as text, which no checksum covers."""
    for table in TABLE_NAMES:
        query = f"PRAGMA table_info({table})"
        if connection.execute(query).fetchall() != _query_intact_schema(query, version):
            raise sqlite3.DatabaseError(f"the definition of the table {table} is damaged")


def list_corrections(connection: sqlite3.Connection, version: int = FORMAT_VERSION) -> list[str]:
    """Return the statements that restore the damaged or missing definitions of indexes and triggers."""
    query = "SELECT name, sql FROM sqlite_master WHERE type != 'table' AND sql IS NOT NULL"
    stored = {name: str(sql).split() for name, sql in connection.execute(query)}
    statements: list[str] = []
    for name, sql in _query_intact_schema(query, version):
        if stored.get(name) != sql.split() and (name in stored or name not in _CONFIRMING_INDEXES):
            statements += f"DROP {'TRIGGER' if 'TRIGGER' in sql else 'INDEX'} IF EXISTS {name}", sql
    return statements


@cache
def list_indexes(table: str) -> list[Index]:
    indexes = []
    query = f"SELECT name, coalesce(sql, '') FROM sqlite_master WHERE type = 'index' AND tbl_name = '{table}'"
    for name, sql in _query_intact_schema(query):
        columns = tuple(column for _, _, column in _query_intact_schema(f"PRAGMA index_info({name})"))
        indexes.append(Index(name, columns, sql.partition(" WHERE ")[2] or "1"))
    return indexes


def delete_metadata(connection: sqlite3.Connection, key: str) -> None:
    connection.execute("DELETE FROM metadata WHERE key = ?", (key,))


def read_metadata(connection: sqlite3.Connection) -> dict[str, bytes | None]:
    """Return None for each damaged value. A value that version 1 wrote has no checksum."""
    return {
        key: value if checksum in (None, compute_hash((key, value))) else None
        for key, value, checksum in connection.execute("SELECT key, CAST(value AS BLOB), checksum FROM metadata")
    }


def write_metadata(connection: sqlite3.Connection, values: dict[str, bytes]) -> None:
    rows = [(key, value, compute_hash((key, value))) for key, value in values.items()]
    # REPLACE would also rewrite a page of the index, in every commit.
    update = "UPDATE SET value = excluded.value, checksum = excluded.checksum"
    connection.executemany(f"INSERT INTO metadata VALUES (?, ?, ?) ON CONFLICT (key) DO {update}", rows)
