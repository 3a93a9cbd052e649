"""Decides planned moves: a request leaves a pipeline that drains, or that stays too slow for it (S9)."""

import math
from collections.abc import Iterator

from stagewire.entry.scheduler.decisions import Action, Decision
from stagewire.entry.scheduler.estimate import estimate_next_token, measure_shared_load
from stagewire.entry.scheduler.model_pool import ModelPool
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.routing import is_much_slower, rank_pipelines, select_pipeline
from stagewire.entry.scheduler.settings import EVIDENCE_RING_TIMES, MIN_EVIDENCE_S
from stagewire.entry.scheduler.stream import Attempt
from stagewire.pipeline.messages import MAX_STALL_FACTOR, MAX_TOKEN_WAIT_S


def iterate_medians(pool: ModelPool) -> Iterator[tuple[PipelineView, PipelineView]]:
    """Yield each pipeline that has attempts, and the median of the others. The fastest of many would be an outlier."""
    targets = pool.list_usable()
    targets.sort(key=lambda view: view.next_token_time_s + view.backlog_count * view.position_time_s)
    for view in [view for view in pool.views if view.is_responsive and view.attempt_ids]:
        if others := [other for other in targets if other is not view]:
            yield view, others[(len(others) - 1) // 2]


def decide_move(attempt: Attempt, median: PipelineView, neighbors: list[Attempt], now: float) -> Decision | None:
    """The evidence for a move grows with the median's ring time, and doubles with each move of the request (S8)."""
    stream, view, is_draining = attempt.stream, attempt.view, attempt.view.status.is_draining
    if stream.is_reserving or not (is_draining or _is_too_slow(attempt, median, now)):
        return Decision(Action.STAY)
    evidence_s = 0.0 if is_draining else MIN_EVIDENCE_S + EVIDENCE_RING_TIMES * median.status.ring_time_s
    if now - attempt.slow_since < evidence_s * 2**stream.move_count:
        return None
    if not attempt.has_token:
        return _decide_input_move(attempt, -math.inf if is_draining else evidence_s, now)
    views = [other for other in stream.list_alternatives() if is_draining or _has_much_slower_tokens(view, other)]
    target = select_pipeline(stream, views, now)
    # One copy at a time, because the first moves may end the imbalance.
    must_wait = any(item.move_target and not item.has_complete_copies for item in neighbors)
    if target and (is_draining or target in attempt.standbys or not must_wait):
        return Decision(Action.PREPARE_MOVE, target)
    return None


def decide_prepared_move(attempt: Attempt, target: PipelineView) -> Decision | None:
    """Move a stream just after a token, when it has the most time until the next one is due."""
    if not attempt.has_complete_copies or not (views := attempt.stream.list_alternatives()):
        return None
    if attempt.view.status.is_draining:
        return Decision(Action.MOVE)
    return Decision(Action.MOVE, target) if target in views and _has_much_slower_tokens(attempt.view, target) else None


def _is_too_slow(attempt: Attempt, median: PipelineView, now: float) -> bool:
    """Admission plans no wait over `MAX_TOKEN_WAIT_S`, so a longer one is evidence even if the median shares it."""
    stream, view = attempt.stream, attempt.view
    if attempt.has_token:
        return _has_much_slower_tokens(view, median)
    if now - attempt.opened_at < MIN_EVIDENCE_S / 2:
        return False
    own = estimate_next_token(view, stream, now, attempt)
    wait_s = now - stream.waiting_since + own.total_s
    if stream.pool.node.is_starved and not stream.token_ids and wait_s < MAX_STALL_FACTOR * MAX_TOKEN_WAIT_S:
        return False  # On shared cores, a pipeline only looks faster until it gets the prompt (S8).
    if own.queue_s and wait_s > MAX_TOKEN_WAIT_S:
        return True
    estimate = estimate_next_token(median, stream, now)
    if not is_much_slower(own.total_s, estimate.total_s + estimate.imposed_s):
        return False
    return is_much_slower(own.total_s, measure_shared_load(median, stream, now).pipeline_wait_s)


def _decide_input_move(attempt: Attempt, min_gain_s: float, now: float) -> Decision:
    """Move an attempt that has no token, if that shortens the longest wait that it affects by `min_gain_s`."""
    stream, views = attempt.stream, attempt.stream.list_alternatives()
    if attempt.is_fetching and not attempt.view.status.is_draining:  # A new fetch would wait for the same sources.
        views = [other for other in views if stream.locations.get(other.location)]
    remaining_s = estimate_next_token(attempt.view, stream, now, attempt).total_s
    for target, estimate, _ in rank_pipelines(stream, views, now):
        overtaken_wait_s = MAX_TOKEN_WAIT_S - estimate.slack_s  # The longest of the inputs that it would delay.
        if remaining_s - max(estimate.total_s, overtaken_wait_s - (now - stream.waiting_since)) > min_gain_s:
            return Decision(Action.MOVE, target)
    return Decision(Action.STAY)


def _has_much_slower_tokens(view: PipelineView, other: PipelineView) -> bool:
    """`view` is judged at no lighter a load than `other`, so streams leave a slow stage until the times are equal."""
    loaded_s = view.predict_token_time(max(view.sequence_count, other.sequence_count))
    return view.token_time_s > other.next_token_time_s and is_much_slower(loaded_s, other.next_token_time_s)
