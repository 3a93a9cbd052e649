"""Opens the first attempt of a request before it is accepted. Stage 0 has the last word (S3)."""

import asyncio
import contextlib

from stagewire.entry.routing.admission import AdmissionController, create_refusal
from stagewire.entry.routing.attempts import AttemptTable
from stagewire.entry.routing.estimate import measure_shared_load
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.router import Router
from stagewire.entry.routing.stream import Stream
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S
from stagewire.transport.interface import Clock

MAX_ADMISSION_WAIT_S = 5.0


async def reserve_pipeline(
    stream: Stream, router: Router, admission: AdmissionController, table: AttemptTable, clock: Clock
) -> None:
    """Return once stage 0 has taken an attempt of `stream`, or no pipeline is usable. Raise `OverloadedError`."""
    locations, deadline = stream.locations.copy(), stream.waiting_since + MAX_ADMISSION_WAIT_S - NOTICEABLE_DELAY_S
    while views := router.list_alternatives(stream):
        now, stream.postponement_s = clock.now(), admission.compute_postponement(stream, views)
        candidate, headroom_s = admission.choose_candidate(stream, router.rank_pipelines(stream, views, now))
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
        max_backlog_count = view.backlog_count + int(min(headroom_s / estimate.position_time_s, free_count))
        attempt = table.start_attempt(stream, view, max_backlog_count)
        while view.status.attempt_number < attempt.number and view.is_ready and not view.is_late:
            if stream.attempt is not attempt or clock.now() >= deadline:
                break
            await _wait_for_status(view)
        if stream.attempt is attempt and view.status.attempt_number >= attempt.number:
            return
        table.close_attempt(attempt)
        stream.pipeline, stream.locations = None, locations.copy()


async def _wait_for_status(view: PipelineView) -> None:
    view.status_received.clear()
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(view.status_received.wait(), NOTICEABLE_DELAY_S / 2)
