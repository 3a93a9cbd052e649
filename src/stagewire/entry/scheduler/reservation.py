"""Carries out admission's decisions. The first attempt is the reservation, so stage 0 has the last word (S3)."""

import asyncio
from collections.abc import Iterable

from stagewire.entry.scheduler.admission import (
    Admit,
    Arrival,
    Refuse,
    Wait,
    compute_postponement,
    create_refusal,
    decide_admission,
)
from stagewire.entry.scheduler.attempts import AttemptTable
from stagewire.entry.scheduler.settings import MAX_ADMISSION_WAIT_S, MAX_PREFIX_WAIT_S
from stagewire.entry.scheduler.stream import Attempt, Stream
from stagewire.entry.scheduler.waiting_prompts import WaitingPrompts
from stagewire.transport.interface import Clock


async def reserve_pipeline(
    stream: Stream,
    accepted: Iterable[Stream],
    entry_count: int,
    table: AttemptTable,
    waiting_prompts: WaitingPrompts,
    clock: Clock,
) -> None:
    """Return once stage 0 has taken an attempt of `stream`, or it may wait out an outage. Raise `OverloadedError`."""
    locations, remote_count = stream.locations.copy(), None
    while not stream.history.is_suspended:  # Otherwise stage 0 took an attempt, whose pipeline was then lost.
        views = stream.list_alternatives() if stream.is_encodable else []
        stream.update_usage(is_counted=False)
        stream.set_postponement(compute_postponement(stream, views))
        decision = decide_admission(Arrival(stream, views, accepted, entry_count, remote_count or 0, clock.now()))
        if isinstance(decision, Refuse):
            raise create_refusal(*decision)
        stream.update_usage()
        if isinstance(decision, Wait):
            await asyncio.sleep(decision.delay_s)
        elif decision.view is None:
            if remote_count is not None:
                return
            remote_count = await waiting_prompts.count_remote_positions(stream)
        else:
            attempt = table.start_attempt(stream, decision.view, decision.max_backlog_count)
            if await _confirm_attempt(attempt, decision, table, clock):
                return
            table.close_attempt(attempt)
            stream.reset_placement(locations)


async def _confirm_attempt(attempt: Attempt, decision: Admit, table: AttemptTable, clock: Clock) -> bool:
    """Return whether stage 0 has taken `attempt`, with the cached prefix that `decision` requires."""
    stream, view, deadline = attempt.stream, attempt.view, attempt.stream.admission_deadline
    while stream.attempt is attempt and not attempt.is_received and view.is_responsive and clock.now() < deadline:
        await view.wait_for_status()
    if stream.is_isolated:  # Stage 0 took the attempt, which has already failed. The recovery continues from there.
        return True
    if stream.attempt is not attempt or not attempt.is_received:
        if clock.now() >= deadline and (waited_s := clock.now() - attempt.opened_at) > MAX_ADMISSION_WAIT_S / 2:
            reason = f"did not acknowledge the prompt within {waited_s:.1f} s: its link is slow or drops packets"
            raise create_refusal(f"stage 0 of pipeline {view.status.pipeline} {reason}")
        return False
    if not decision.min_stored_count:
        return True
    deadline = min(deadline, attempt.opened_at + MAX_PREFIX_WAIT_S)
    while stream.attempt is attempt and attempt.start_position is None and clock.now() < deadline:
        await view.wait_for_status()
    if stream.attempt is attempt and (attempt.start_position or 0) >= decision.min_stored_count:
        return True
    table.close_attempt(attempt)
    stream.set_stored_count(attempt.start_position or 0)
    return False
