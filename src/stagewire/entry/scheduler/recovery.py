"""Decides where a stream without an attempt continues, and when a silent pipeline's streams are hedged (I8, S6)."""

import math

from stagewire.entry.scheduler import settings
from stagewire.entry.scheduler.decisions import Action, Decision
from stagewire.entry.scheduler.estimate import estimate_next_token
from stagewire.entry.scheduler.model_pool import NodeState
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.routing import is_much_slower, select_pipeline
from stagewire.entry.scheduler.stream import Attempt, Stream


def decide_start(stream: Stream, now: float, target: PipelineView | None = None) -> Decision:
    """`stream` has no attempt. It prefers `target`, if that is usable."""
    if stream.hedge is not None:
        return Decision(Action.PROMOTE_HEDGE)
    if stream.history.is_suspended or not (views := stream.list_alternatives()):
        return Decision(Action.WAIT)
    if all(_must_defer_attempt(stream, view, now) for view in views):
        return Decision(Action.DEFER)
    view = target if target in views else select_pipeline(stream, views, now)
    return Decision(Action.START if stream.is_encodable else Action.FAIL, view)


def compute_min_progress_time(node: NodeState, silent: PipelineView, now: float) -> float:
    """If several pipelines are silent, this node may be the cause. Only later progress of another refutes that (S8)."""
    if any(view.is_unresponsive and view.is_ready for view in node.views.values() if view is not silent):
        return silent.progress_at + silent.get_silence_timeout(now) / 2
    return -math.inf


def decide_hedge(attempt: Attempt, min_progress_at: float, now: float) -> Decision | None:
    """The pipeline of `attempt` is silent. The target of a hedge must have shown progress after `min_progress_at`."""
    stream, view = attempt.stream, attempt.view
    if stream.token_ids:
        waited_s = now - stream.waiting_since
        is_overdue = not attempt.has_token or waited_s > settings.OVERDUE_TOKEN_FACTOR * view.token_time_s
    else:  # No stream is interrupted, and the hedge would compute the whole prompt again.
        has_streams = view.sequence_count > len(view.status.prefills)  # They have calibrated its timeout.
        evidence_s = 0.0 if has_streams else settings.MIN_EVIDENCE_S * 2**stream.hedge_count
        is_overdue = now - view.progress_at > evidence_s and not stream.pool.node.is_starved
    hedge_credit = settings.HEDGE_BURST + settings.HEDGES_PER_TOKEN * len(stream.token_ids) - stream.hedge_count
    may_fail = stream.failed_views or stream.history.may_crash_stage
    if not is_overdue or hedge_credit < 1 or stream.hedge or may_fail or stream.is_reserving:
        return None
    views = [other for other in stream.list_alternatives() if other.progress_at > min_progress_at]
    target = select_pipeline(stream, views, now)
    return Decision(Action.HEDGE, target) if target and stream.is_encodable else None


def decide_hedge_result(attempt: Attempt, hedge: Attempt, now: float) -> Decision | None:
    """If both pipelines advance, keep the attempt that has got further, rather than compute an input twice.

    A hedge that only seems much faster continues beside it, because an idle pipeline always seems fast (S8).
    """
    if now - hedge.opened_at < settings.MIN_EVIDENCE_S or not (attempt.is_advancing and hedge.is_advancing):
        return None
    if (own := attempt.prefill) and (other := hedge.prefill) and other.position_count < own.position_count:
        return Decision(Action.PROMOTE_HEDGE)
    own_s, other_s = (estimate_next_token(item.view, item.stream, now, item).total_s for item in (attempt, hedge))
    return Decision(Action.CLOSE_HEDGE) if attempt.has_token or not is_much_slower(own_s, other_s) else None


def _must_defer_attempt(stream: Stream, view: PipelineView, now: float) -> bool:
    """After an outage, requests start in the order of their crashes, so that most get a token before the next one.

    At an equal count a stream precedes a prompt, because the stages have already computed earlier positions of it.
    """
    rank = 2 * stream.history.stage_crash_count - 1 - stream.is_replay
    deferral_s = settings.MAX_DEFERRAL_S if view.status.prefills else settings.MIN_DEFERRAL_S
    return now - view.ready_since < rank * deferral_s
