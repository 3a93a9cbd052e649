"""When a request would get its next token on a pipeline. Admission, routing, hedging and moves all ask here (S3)."""

import math
from typing import NamedTuple

from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.stream import Demand
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.messages import MAX_TOKEN_WAIT_S

SLACK_SHARE = 1 / 4  # That one request may use. So long prompts are refused first, and short ones still fit.


class Estimate(NamedTuple):
    queue_s: float  # For the work with earlier deadlines, and for KV capacity.
    service_s: float  # For the request's own fetch, replay and pass.
    overtaken_s: float  # Of the work with later deadlines.
    position_time_s: float  # For each position in the queue.
    own_count: int  # The positions to compute for the request.
    slack_s: float  # By which this request may delay that work.
    yielded_s: float  # As in `Demand`.

    @property
    def total_s(self) -> float:
        return self.queue_s + self.service_s


def count_free_blocks(view: PipelineView, burst_factor: int = 1) -> int:
    return view.status.free_block_count - burst_factor * sum(attempt.block_count for attempt in view.unreported)


def estimate_next_token(
    view: PipelineView, demand: Demand, now: float, *, attempt_id: str | None = None, burst_factor: int = 1
) -> Estimate:
    """`attempt_id` is the request's attempt on `view`, if it has one.

    Each attempt that the pipeline has not yet reported counts `burst_factor` times, for those of other entry nodes.
    """
    status, cost, due_at = view.status, view.status.cost, demand.get_deadline(view)
    preceding_count = 0
    following: list[tuple[float, int, float]] = []  # Deadline, positions and seconds waited.
    own_count, has_capacity = None, demand.block_count <= count_free_blocks(view) or not view.sequence_count
    for prefill in status.prefills:
        if prefill.attempt_id == attempt_id:
            own_count = prefill.position_count if prefill.is_opened else None
            has_capacity = not prefill.is_waiting_for_kv
        elif view.received_at + prefill.due_in_s <= due_at:
            preceding_count += prefill.position_count
        else:
            following.append((view.received_at + prefill.due_in_s, prefill.position_count, prefill.waited_s))
    for attempt in view.unreported:
        if attempt.due_at <= due_at:
            preceding_count += burst_factor * attempt.position_count
        else:
            following.append((attempt.due_at, burst_factor * attempt.position_count, 0.0))
    stream_count = max(0, view.sequence_count - len(status.prefills) - len(view.unreported))
    position_time_s = cost.estimate_position_time(stream_count, demand.position_count / 2)
    if own_count is None:
        own_count = demand.position_count - demand.stored_count
        restore_s = _estimate_restore(view, demand, position_time_s)
    else:
        restore_s = 0.0
    # The last chunk of a long input, or all of a short one, passes the stages one after another.
    last_count = min(own_count, BLOCK_POSITIONS)
    pass_s = cost.predict_round_trip(0, last_count) + view.predict_token_time(stream_count + 1) / 2
    service_s = restore_s + (own_count - last_count) * position_time_s + pass_s
    if preceding_count:  # Prompts that would be late get a larger share.
        lateness = (preceding_count * position_time_s + service_s) / max(demand.due_at - now, service_s)
        position_time_s = cost.estimate_position_time(stream_count, demand.position_count / 2, lateness)
    position_time_s = max(position_time_s, cost.get_assumed_position_time())
    is_urgent = own_count == last_count and demand.due_at <= now + 2 * pass_s  # It travels with the tokens.
    queue_s = 0.0 if is_urgent else preceding_count * position_time_s
    return Estimate(
        queue_s + (0.0 if has_capacity else MAX_TOKEN_WAIT_S / 2),
        service_s,
        sum(count for _, count, _ in following) * position_time_s,
        position_time_s,
        own_count,
        _compute_slack(following, preceding_count, position_time_s),
        demand.yielded_s,
    )


def _compute_slack(following: list[tuple[float, int, float]], preceding_count: int, position_time_s: float) -> float:
    slack_s = math.inf
    for _, position_count, waited_s in sorted(following):
        preceding_count += position_count
        remaining_s = MAX_TOKEN_WAIT_S - waited_s - preceding_count * position_time_s
        # A much shorter prompt may pass even one that has no time left. That one's deadline ends the overtaking.
        slack_s = min(slack_s, max(remaining_s, position_count * position_time_s))
    return slack_s * SLACK_SHARE


def _estimate_restore(view: PipelineView, demand: Demand, position_time_s: float) -> float:
    """Return the time for the cheaper of fetching and replaying the stored positions that `view` lacks."""
    is_complete = demand.locations.get(view.location)
    if is_complete or not demand.stored_count:
        return 0.0
    cost, missing_count = view.status.cost, demand.stored_count / (1 if is_complete is None else 2)
    # A fetch may need new connections, and its messages wait for busy stages as a token does.
    fetch_s = missing_count * cost.row_copy_s + cost.predict_round_trip() / (1 if is_complete is None else 2)
    return min(fetch_s, missing_count * position_time_s)
