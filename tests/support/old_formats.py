"""Simulated disks in formats 1 to 3. They are written without the product's code, as the releases wrote them."""

import sqlite3
from contextlib import closing
from dataclasses import dataclass, field

import msgspec
import xxhash

from stagewire.entry.records import Outcome, RequestRecord
from stagewire.testing.simulation.disk import SimulatedDisk

SCHEMA_1 = """
CREATE TABLE metadata (key TEXT PRIMARY KEY, value BLOB NOT NULL);
CREATE TABLE requests (
    change_number INTEGER PRIMARY KEY, request_id TEXT NOT NULL UNIQUE, holders TEXT NOT NULL,
    recorded_on TEXT NOT NULL, precedence INTEGER NOT NULL, finished_at REAL, output BLOB NOT NULL, record BLOB NOT NULL
);
CREATE INDEX requests_by_holders ON requests (holders);
CREATE INDEX requests_by_finished_at ON requests (finished_at);
"""
SCHEMA_2_CHANGES = """
ALTER TABLE metadata ADD COLUMN checksum INTEGER;
ALTER TABLE requests ADD COLUMN kind INTEGER NOT NULL DEFAULT 0;
ALTER TABLE requests ADD COLUMN logprobs BLOB;
ALTER TABLE requests ADD COLUMN written_at REAL;
ALTER TABLE requests ADD COLUMN checksum INTEGER;
DROP INDEX requests_by_finished_at;
CREATE INDEX requests_by_kind ON requests (kind, finished_at);
"""
FORMAT_1_FIELD_COUNT = 8
RETIRED_VERSION = 2

encode = msgspec.msgpack.encode


def compute_checksum(value):
    return xxhash.xxh3_64_intdigest(encode(value)) >> 2


def get_store_id(index):
    return f"{index + 1:016x}"


def get_address(index):
    return f"entry-{index}:7000"


@dataclass
class OldRow:
    record: RequestRecord
    holders: tuple[int, ...] = (0, 1, 2)
    outcome: Outcome | None = None
    token_ids: list[int] = field(default_factory=list)
    logprobs: list[bytes] = field(default_factory=list)
    age_s: float = 0.0
    proposal: tuple[tuple[int, int], Outcome] | None = None
    recorded_on: tuple[int, ...] | None = None

    def encode_columns(self, version, stopped_at):
        record, reason = msgspec.structs.asdict(self.record), self.outcome and self.outcome.erasure_reason
        del record["dropped_prompt_count"], record["digest"], record["priority"]
        if version == 1:
            record = dict(list(record.items())[:FORMAT_1_FIELD_COUNT])
        output = [self.token_ids, self.outcome, *([(-1, 0), self.proposal, False] if version == 3 else [])]
        holders, recorded_on = (
            ",".join(map(get_store_id, each)) for each in (self.holders, self.recorded_on or self.holders[:2])
        )
        finished_at = stopped_at - self.age_s if self.outcome else None
        columns = [recorded_on, 0, finished_at, encode(output), b"" if reason else encode(record)]
        if version > 1:
            kind = (2 if reason == "deleted" else 3) if reason else int(not self.record.is_stored)
            columns += [kind, encode(self.logprobs) if self.logprobs else None, stopped_at - self.age_s]
            columns.append(compute_checksum(holders) + compute_checksum((self.record.request_id, *columns)))
        return [None, self.record.request_id, holders, *columns]


def write_old_database(connection, version, index, store_count, rows, stopped_at, **metadata):
    connection.executescript(SCHEMA_1 + (SCHEMA_2_CHANGES if version > 1 else ""))
    connection.execute(f"PRAGMA user_version = {version}")
    values = {"store_id": get_store_id(index), "roster": {get_store_id(each): 0 for each in range(store_count)}}
    if version > 1:
        values["clock"] = 0.0, stopped_at
        values["addresses"] = {get_store_id(each): get_address(each) for each in range(store_count)}
    table_rows = {
        "metadata": [
            [key, encode(value), *([compute_checksum((key, encode(value)))] if version > 1 else [])]
            for key, value in (values | metadata).items()
        ],
        "requests": [row.encode_columns(version, stopped_at) for row in rows],
    }
    for table, column_lists in table_rows.items():
        for columns in column_lists:
            connection.execute(f"INSERT INTO {table} VALUES ({','.join('?' * len(columns))})", columns)
    connection.commit()


def create_old_disk(world, *arguments, **metadata):
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.execute("PRAGMA page_size = 1024")
        write_old_database(connection, *arguments, **metadata)
        return SimulatedDisk(world, connection.serialize())


def load_disk(world, script):
    with closing(sqlite3.connect(":memory:")) as connection:
        connection.executescript(script)
        return SimulatedDisk(world, connection.serialize())


def count_old_rows(disk):
    return disk.query_durable_rows("SELECT count(*) FROM requests")[0][0]
