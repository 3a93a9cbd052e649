"""The prompts that wait on other entry nodes during an outage, when no pipeline's status reports them."""

import asyncio
from collections.abc import Collection

from stagewire.actor import Actor, ActorAddress, CallError, Message
from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler.stream import Stream
from stagewire.membership import MemberStatus
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID, ENTRY_ROLE
from stagewire.transport.interface import NodeId

CALL_TIMEOUT_S = 1.0


class CountWaitingPrompts(Message, tag="count_waiting_prompts"):
    fingerprint: str
    arrival: tuple[float, str]  # Of the caller's prompt. Of two that are being admitted, only the earlier one counts.


class WaitingPromptCount(Message, tag="waiting_prompt_count"):
    position_count: int


class WaitingPrompts:
    def __init__(self, actor: Actor, streams: Collection[Stream]) -> None:
        self._actor = actor
        self._streams = streams
        self._unaccepted: set[Stream] = set()

    async def count_remote_positions(self, stream: Stream) -> int:
        """Return the positions of the other nodes' prompts that precede `stream`. A silent node counts as idle."""
        message = CountWaitingPrompts(stream.record.fingerprint, _get_arrival(stream.record))
        calls = [
            self._ask_node(record.node_id, message)
            for record in self._actor.system.membership.get_members()
            if (record.role, record.status) == (ENTRY_ROLE, MemberStatus.ALIVE)
            and record.node_id != self._actor.address.node_id
        ]
        self._unaccepted.add(stream)
        try:
            return sum(await asyncio.gather(*calls))
        finally:
            self._unaccepted.remove(stream)

    def count_local_positions(self, message: CountWaitingPrompts) -> WaitingPromptCount:
        streams = [stream for stream in self._streams if not stream.token_ids and not stream.is_detached]
        streams += (stream for stream in self._unaccepted if _get_arrival(stream.record) < message.arrival)
        return WaitingPromptCount(
            sum(
                stream.position_count
                for stream in streams
                if stream.record.fingerprint == message.fingerprint and stream.record.request_id != message.arrival[1]
            )
        )

    async def _ask_node(self, node_id: NodeId, message: CountWaitingPrompts) -> int:
        address = ActorAddress(node_id, DISPATCHER_ACTOR_ID)
        try:
            return (await self._actor.call(address, message, WaitingPromptCount, CALL_TIMEOUT_S)).position_count
        except CallError:
            return 0


def _get_arrival(record: RequestRecord) -> tuple[float, str]:
    return record.created_at, record.request_id
