"""Opens the first attempt of a request before it is accepted. Stage 0 has the last word (S3)."""

import asyncio
import contextlib

from stagewire.entry.errors import OverloadedError
from stagewire.entry.scheduler.admission import AdmissionController, create_refusal
from stagewire.entry.scheduler.attempts import AttemptTable
from stagewire.entry.scheduler.estimate import estimate_next_token, measure_shared_load
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.router import Candidate, Router
from stagewire.entry.scheduler.stream import Attempt, Stream
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S
from stagewire.transport.interface import Clock

MAX_ADMISSION_WAIT_S = 5.0
MAX_RELEASE_WAIT_S = 0.5  # For a status that shows the KV blocks of a finished request as free.
MAX_PREFIX_WAIT_S = 2.0  # For the stages to confirm a cached prefix.


async def reserve_pipeline(
    stream: Stream, router: Router, admission: AdmissionController, table: AttemptTable, clock: Clock
) -> None:
    """Return once stage 0 has taken an attempt of `stream`, or no pipeline is usable. Raise `OverloadedError`."""
    locations, deadline = stream.locations.copy(), stream.waiting_since + MAX_ADMISSION_WAIT_S - NOTICEABLE_DELAY_S
    while (views := router.list_alternatives(stream)) and not stream.history.is_suspended:
        now, stream.postponement_s = clock.now(), admission.compute_postponement(stream, views)
        try:
            candidate, headroom_s = admission.choose_candidate(stream, router.rank_pipelines(stream, views, now))
        except OverloadedError:
            is_current = all(view.received_at > stream.waiting_since for view in views)
            if is_current or now - stream.waiting_since >= MAX_RELEASE_WAIT_S:
                raise
            await asyncio.sleep(NOTICEABLE_DELAY_S / 2)
            continue
        view, estimate = candidate.view, candidate.estimate
        remaining_s = deadline - now
        if headroom_s < min(-remaining_s / 2, 0.0):
            reason = f"the prompt would wait {estimate.queue_s:.1f} s, or make earlier prompts late"
            raise create_refusal(f"the queue is full: {reason}", -headroom_s)
        shared = measure_shared_load(router.views.values(), view, stream, now)
        # A starved node learns late what the others admit. It keeps a margin, which grows with the prompt's wait.
        margin_s = MAX_QUEUE_TIME_S / 4 + now - stream.waiting_since if router.is_starved else 0.0
        shared_s = max(shared.cluster_wait_s + margin_s, shared.pipeline_wait_s)
        if remaining_s <= 0:
            raise create_refusal(f"at the cluster's recent rate, the prompt would wait {shared_s:.1f} s for others")
        device_s = stream.uncached_count * view.status.cost.slowest.position_s
        free_count = (max(MAX_QUEUE_TIME_S, 2 * device_s) - shared_s) * shared.pipeline_rate
        if min(free_count, headroom_s) < 0:  # Finished work may yet make room, or confirm a higher rate.
            backoff_s = min(now - stream.waiting_since, remaining_s) / 2
            await asyncio.sleep(max(backoff_s, NOTICEABLE_DELAY_S, -headroom_s))
            continue
        is_prefix_required = False
        if stream.stored_count:
            uncached_headroom_s = _compute_uncached_headroom(stream, candidate, admission, now)
            is_prefix_required = uncached_headroom_s < 0
            headroom_s = headroom_s if is_prefix_required else min(headroom_s, uncached_headroom_s)
        max_missing_count = admission.compute_headroom(stream, candidate) / estimate.position_time_s
        max_backlog_count = view.backlog_count + int(min(headroom_s / estimate.position_time_s, free_count))
        attempt = table.start_attempt(stream, view, max_backlog_count)
        while view.status.attempt_number < attempt.number and view.is_ready and not view.is_late:
            if stream.attempt is not attempt or clock.now() >= deadline:
                break
            await _wait_for_status(view)
        if stream.is_isolated:  # Stage 0 took the attempt, which has already failed. The failover continues from there.
            return
        if stream.attempt is attempt and view.status.attempt_number >= attempt.number:
            if not is_prefix_required:
                return
            stored_count = await _wait_for_prefix(attempt, clock, min(deadline, now + MAX_PREFIX_WAIT_S))
            if stream.attempt is attempt and stored_count and stored_count >= stream.stored_count - max_missing_count:
                return
            table.close_attempt(attempt)
            stream.stored_count = stored_count
        elif clock.now() >= deadline and (waited_s := clock.now() - now) > MAX_ADMISSION_WAIT_S / 2:
            reason = f"did not acknowledge the prompt within {waited_s:.1f} s: its link is slow or drops packets"
            raise create_refusal(f"stage 0 of pipeline {view.status.pipeline} {reason}")
        table.close_attempt(attempt)
        stream.pipeline, stream.locations = None, locations.copy()


def _compute_uncached_headroom(
    stream: Stream, candidate: Candidate, admission: AdmissionController, now: float
) -> float:
    """The prefix index learns of no eviction and no restart, so a prefix is certain only once the stages pin it."""
    stored_count, stream.stored_count = stream.stored_count, 0
    estimate, stream.stored_count = estimate_next_token(candidate.view, stream, now), stored_count
    return admission.compute_headroom(stream, candidate._replace(estimate=estimate))


async def _wait_for_prefix(attempt: Attempt, clock: Clock, deadline: float) -> int:
    """Return the number of positions that every stage has pinned for `attempt`, or 0 after `deadline`."""
    while attempt.start_position is None and attempt.stream.attempt is attempt and clock.now() < deadline:
        await _wait_for_status(attempt.view)
    return attempt.start_position or 0


async def _wait_for_status(view: PipelineView) -> None:
    view.status_received.clear()
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(view.status_received.wait(), NOTICEABLE_DELAY_S / 2)
