"""Asks single stores what they hold of a request whose group has no majority."""

import asyncio
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import partial

import msgspec

from stagewire.actor import Actor, ActorAddress, ActorSystem, Message
from stagewire.entry.records import load_record
from stagewire.entry.request_log import tables
from stagewire.entry.request_log.acceptor import Acceptor
from stagewire.entry.request_log.batching import Batcher
from stagewire.entry.request_log.directory import Peer
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.request_log.log_messages import ReadRegister, RegisterReply
from stagewire.entry.request_log.registers import Register, RowState
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.transport.interface import NodeId

TRACE_ACTOR_ID = "request-traces"


class Trace(msgspec.Struct, array_like=True, gc=False):
    """One store's row. It may be outdated, so it has no content."""

    state: RowState
    request_id: str = ""
    digest: str = ""  # Of the record, if the row has an outcome and is no tombstone.
    view_id: int | None = None  # The view for which the store answers. None if it is unproven, sealed or no member.


class ReadTraces(Message, tag="read_traces"):
    request_ids: list[str]


class Traces(Message, tag="traces"):
    items: list[Trace | None]  # None if the store cannot read the row.


class TraceReader(Actor):
    message_types = (ReadTraces,)

    def __init__(self, system: ActorSystem, log: RequestLog) -> None:
        super().__init__(system, TRACE_ACTOR_ID)
        self.started = asyncio.Event()  # Set it after `RequestLog.start`.
        self._stores, self._views, self._rows = log.stores, log.context.views, log.context.rows
        self._pending_imports = log.context.pending_imports
        self._batcher = Batcher[Peer, str, Trace](self, self._send_reads)

    async def read_traces(self, request_id: str, node_ids: Iterable[NodeId]) -> list[Trace]:
        """Return the traces of this store, and of those on `node_ids` that answer."""
        futures: list[asyncio.Future[Trace | None]] = []

        def submit_read(peer: Peer) -> None:
            futures.append(future := asyncio.get_running_loop().create_future())
            self._batcher.submit_item(
                peer, request_id, lambda reply: None if future.done() else future.set_result(reply)
            )

        for peer in (self._stores.local_peer, *filter(None, map(self._stores.peers.get, node_ids))):
            submit_read(peer)
        return [trace for trace in await asyncio.gather(*futures) if trace is not None]

    async def handle_call(self, sender: ActorAddress, message: ReadTraces) -> Message:
        await self.started.wait()
        return Traces(await self._read_rows(message.request_ids))

    async def _send_reads(self, peer: Peer, request_ids: list[str]) -> Sequence[Trace | None]:
        if peer is self._stores.local_peer:
            return await self._read_rows(request_ids)
        address, timeout_s = ActorAddress(peer.node_id, TRACE_ACTOR_ID), self._stores.get_call_timeout_s(peer)
        return (await self.call(address, ReadTraces(request_ids), Traces, timeout_s)).items

    async def _read_rows(self, request_ids: list[str]) -> list[Trace | None]:
        reads = {
            request_id: ReadRegister(view.group_id, view.view_id, key)
            for request_id, (key, group_id) in zip(request_ids, map(parse_request_id, request_ids), strict=True)
            if (view := self._views.views.get(group_id or ""))
        }
        traces, refused_reads = {}, {}
        replies = await self._rows.run_operations(list(reads.values()))
        for (request_id, read), reply in zip(reads.items(), replies, strict=True):
            if isinstance(reply, RegisterReply) and not self._pending_imports.has_local_rows(read.group_id):
                traces[request_id] = _create_trace(reply.register, read.group_id, read.view_id)
            else:
                refused_reads[request_id] = read
        if keys := [(read.group_id, read.key) for read in refused_reads.values()]:
            with suppress(DiskError):
                group_ids = [group_id for group_id, _ in keys]
                registers = await self._rows.run_transaction(group_ids, partial(_load_latest_registers, keys))
                for request_id, group_id, register in zip(refused_reads, group_ids, registers, strict=True):
                    traces[request_id] = _create_trace(register, group_id, None)
        return list(map(traces.get, request_ids))


def _load_latest_registers(keys: list[tuple[str, str]], acceptor: Acceptor) -> list[Register]:
    """Return the most advanced row of each key, also among the histories that the store has not imported yet."""
    registers = []
    for (group_id, key), register in zip(keys, acceptor.load_registers(keys), strict=True):
        old_keys = [(segment.segment_id, key) for segment in acceptor.groups[group_id].old_segments]
        old_registers = map(tables.Row.decode_register, tables.read_rows(acceptor.connection, old_keys))
        registers.append(max([register, *old_registers], key=lambda each: each.state))
    return registers


def _create_trace(register: Register, group_id: str, view_id: int | None) -> Trace:
    if (stored := register.decode_request(group_id)) is None:
        return Trace(register.state, view_id=view_id)
    has_outcome = register.state in (RowState.PROPOSED, RowState.DECIDED)
    digest = load_record(stored.content.record).compute_digest() if has_outcome else ""
    return Trace(register.state, stored.request_id, digest, view_id)
