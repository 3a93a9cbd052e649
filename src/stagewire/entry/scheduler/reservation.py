"""Carries out admission's decisions. The first attempt is the reservation, so stage 0 has the last word (S3)."""

import asyncio
from collections.abc import Collection

from stagewire.actor import Actor, ActorAddress, CallError, Message
from stagewire.entry.scheduler import admission, settings
from stagewire.entry.scheduler.admission import Admit, Arrival, Refuse, RefuseForQueue, Wait, create_refusal
from stagewire.entry.scheduler.attempts import AttemptTable
from stagewire.entry.scheduler.stream import Attempt, Stream
from stagewire.membership import MemberStatus
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID, ENTRY_ROLE


class CountWaitingPrompts(Message, tag="count_waiting_prompts"):
    """During an outage, no pipeline's status reports the prompts that wait on other entry nodes."""

    fingerprint: str
    arrival: tuple[float, str]  # Of the caller's prompt. Of two that are being admitted, only the earlier one counts.


class WaitingPromptCount(Message, tag="waiting_prompt_count"):
    position_count: int


class Reservations:
    def __init__(self, actor: Actor, table: AttemptTable, accepted: Collection[Stream]) -> None:
        self._actor, self._table, self._accepted = actor, table, accepted
        self._clock = actor.system.environment.clock
        self._arrivals: dict[Stream, tuple[float, str]] = {}  # Of those that wait for the other nodes' counts.

    async def reserve_pipeline(self, stream: Stream, entry_count: int) -> None:
        """Return once stage 0 has taken an attempt, or `stream` may wait out an outage. Raise `OverloadedError`."""
        locations, stored_count, remote_count = stream.locations.copy(), stream.stored_count, None
        while not stream.history.is_suspended:  # Otherwise stage 0 took an attempt, whose pipeline was then lost.
            views = stream.list_alternatives() if stream.is_encodable else []
            stream.pool.update_peak(self._clock.now())
            stream.find_shared_prefix(views)
            stream.update_usage(is_counted=False)
            stream.set_postponement(admission.compute_postponement(stream, views))
            arrival = Arrival(stream, views, self._accepted, entry_count, remote_count or 0, self._clock.now())
            if isinstance(decision := admission.decide_admission(arrival), Refuse):
                is_full = isinstance(decision, RefuseForQueue)
                stream.pool.record_refusal(stream.priority, stream.uncached_count, arrival.now, is_queue_full=is_full)
                raise create_refusal(*decision, is_outage=not views)
            stream.update_usage()
            if isinstance(decision, Wait):
                await asyncio.sleep(decision.delay_s)
            elif decision.view is not None:
                attempt = self._table.start_attempt(stream, decision.view, decision.limits)
                if await self._confirm_attempt(attempt, decision):
                    stream.set_stored_count(max(stored_count, stream.stored_count))  # For a later move.
                    return
                if attempt.start_position is not None:
                    stored_count = min(stored_count, attempt.start_position)
                self._table.close_attempt(attempt)
                stream.reset_placement(locations)
            elif remote_count is None:
                remote_count = await self._count_remote_positions(stream)
            else:
                return

    def count_local_positions(self, message: CountWaitingPrompts) -> int:
        streams = [stream for stream in self._accepted if not stream.token_ids and not stream.is_detached]
        streams += (stream for stream, arrival in self._arrivals.items() if arrival < message.arrival)
        others = (stream for stream in streams if stream.record.request_id != message.arrival[1])
        return sum(stream.position_count for stream in others if stream.record.fingerprint == message.fingerprint)

    async def _count_remote_positions(self, stream: Stream) -> int:
        """Return the positions of the other nodes' prompts that precede `stream`. A silent node counts as idle."""

        async def ask_node(address: ActorAddress) -> int:
            try:
                reply = await self._actor.call(address, message, WaitingPromptCount, settings.WAITING_COUNT_TIMEOUT_S)
            except CallError:
                return 0
            return reply.position_count

        message = CountWaitingPrompts(stream.record.fingerprint, (stream.record.created_at, stream.record.request_id))
        members = (
            item for item in self._actor.system.membership.get_members(ENTRY_ROLE) if item.status is MemberStatus.ALIVE
        )
        addresses = [ActorAddress(item.node_id, DISPATCHER_ACTOR_ID) for item in members]
        self._arrivals[stream] = message.arrival
        try:
            return sum(await asyncio.gather(*(ask_node(item) for item in addresses if item != self._actor.address)))
        finally:
            del self._arrivals[stream]

    async def _confirm_attempt(self, attempt: Attempt, decision: Admit) -> bool:
        """Return whether stage 0 has taken `attempt`, with the cached prefix that `decision` requires."""
        stream, view, deadline, clock = attempt.stream, attempt.view, attempt.stream.admission_deadline, self._clock
        while stream.attempt is attempt and not attempt.is_received and view.is_responsive and clock.now() < deadline:
            await view.wait_for_status()
        if stream.history.is_isolated:  # Stage 0 took the attempt, which has already failed. Recovery continues it.
            return True
        if stream.attempt is not attempt or not attempt.is_received:
            waited_s = clock.now() - attempt.opened_at
            if clock.now() >= deadline and waited_s > settings.MAX_ADMISSION_WAIT_S / 2:
                reason = f"did not acknowledge the prompt within {waited_s:.1f} s: its link is slow or drops packets"
                raise create_refusal(f"stage 0 of pipeline {view.status.pipeline} {reason}")
            return False
        if not decision.min_stored_count:
            return True
        deadline = min(deadline, attempt.opened_at + settings.MAX_PREFIX_WAIT_S)
        while stream.attempt is attempt and attempt.start_position is None and clock.now() < deadline:
            if not view.is_responsive:
                break
            await view.wait_for_status()
        if stream.attempt is attempt and (attempt.start_position or 0) >= decision.min_stored_count:
            return True
        self._table.close_attempt(attempt)
        if view.is_responsive:  # A fault says nothing about the copies.
            stream.set_stored_count(attempt.start_position or 0)
        return False
