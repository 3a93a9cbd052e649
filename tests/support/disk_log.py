"""One store on a real disk, as the only member of one group. No other node and no network take part."""

from contextlib import asynccontextmanager
from random import Random
from types import SimpleNamespace

import msgspec

from stagewire.entry.request_log import tables
from stagewire.entry.request_log.disk import open_disk
from stagewire.entry.request_log.disk_space import DECISION_RESERVE_FRACTION, ERASURE_RESERVE_FRACTION
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.local_rows import LocalRows
from stagewire.entry.request_log.registers import Register, Value
from stagewire.entry.request_log.store import Store
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import Member, TimedView, create_first_view

RETENTION_S = 60
MEMBER = Member("member", 0, "host:7000", "")
VIEW = create_first_view(0, 0, (MEMBER,), RETENTION_S)
BODY = b"the record of a request"


def _encode_content(record):
    return msgspec.msgpack.encode(Content(record))


def create_request(key, body=BODY):
    return Register(key, Value(1, _encode_content(body)))


def create_answer(key, body=BODY):
    return Register(key, Value(1, _encode_content(body), 1000 * RETENTION_S), is_decided=True)


def create_tombstone(key):
    return Register(key, Value(1, b"", 1000 * RETENTION_S, "deleted"), is_decided=True)


def read_wal_frames(path):
    """Return the header and the frames of a write-ahead log, without the preallocated zeroes that follow them."""
    content = path.read_bytes()
    frame_bytes = 24 + int.from_bytes(content[8:12])
    frame_count = -((32 - len(content.rstrip(b"\0"))) // frame_bytes)
    return content[: 32 + frame_count * frame_bytes]


class DiskLog:
    """Its clock stands still, except in `expire_answers`."""

    def __init__(self, disk):
        self.time_s = 0.0
        environment = SimpleNamespace(
            random=Random(),
            clock=SimpleNamespace(now=lambda: self.time_s),
            network=SimpleNamespace(address="host:7000"),
            log=SimpleNamespace(write_event=lambda event, **fields: None),
        )
        self.disk, self.store, self._views = (
            disk,
            Store(disk, environment),
            ViewTable(environment.clock, lambda: MEMBER.store_id),
        )
        self._rows = LocalRows(self.store, self._views)

    async def open(self):
        await self.store.open()
        await self.store.probe_disk()
        self._views.learn_views([TimedView(VIEW, 0.0)])

    async def write_registers(self, registers):
        """The first register's state sets their claim on a full disk's reserve."""

        def put_registers(acceptor):
            acceptor.load_registers((VIEW.group_id, register.key) for register in registers)
            for register in registers:
                acceptor._put_register(VIEW.group_id, register)

        first = registers[0]
        reserve_fraction = ERASURE_RESERVE_FRACTION if first.value.erasure_reason else DECISION_RESERVE_FRACTION
        await self._rows.run_transaction([VIEW.group_id], put_registers, reserve_fraction * first.is_decided)

    async def read_registers(self, keys):
        pairs = [(VIEW.group_id, key) for key in keys]
        rows = await self.store.run_transaction(lambda connection: tables.read_rows(connection, pairs))
        return [row.decode_register() for row in rows]

    async def list_unfinished_keys(self):
        rows = await self.store.run_transaction(lambda db: tables.read_undecided_rows(db, VIEW.group_id))
        return sorted(row.key for row in rows)

    async def expire_answers(self):
        self.time_s += RETENTION_S

        def expire_page(acceptor):
            times_ms = {VIEW.group_id: int(1000 * self.time_s)}
            return acceptor.load_registers(tables.list_expired_keys(acceptor.connection, times_ms))

        while await self._rows.run_transaction([VIEW.group_id], expire_page):
            pass

    async def drop_tombstones(self):
        """Do what the members do once a view's horizon has passed them."""
        while await self.store.run_transaction(lambda db: tables.delete_decided_rows(db, VIEW.group_id, 2**62)):
            pass


@asynccontextmanager
async def open_log(data_directory):
    disk = open_disk(data_directory)
    try:
        log = DiskLog(disk)
        await log.open()
        yield log
    finally:
        await disk.close()
