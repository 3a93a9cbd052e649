"""Decides where an accepted stream continues: after a fault (I8, S6), and when its pipeline is too slow (S9)."""

import enum
import math
from collections.abc import Iterator
from typing import NamedTuple

from stagewire.entry.scheduler import settings
from stagewire.entry.scheduler.model_pool import ModelPool, NodeState
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.routing import (
    Estimate,
    Route,
    estimate_next_token,
    is_much_slower,
    measure_shared_load,
    rank_pipelines,
    select_pipeline,
)
from stagewire.entry.scheduler.stream import Attempt, Stream
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S, MAX_STALL_FACTOR, MAX_TOKEN_WAIT_S, MAX_URGENT_POSITIONS


class Action(enum.Enum):
    WAIT = enum.auto()  # For a usable pipeline.
    DEFER = enum.auto()  # Until the requests with fewer crashes have started, or a pipeline has room.
    START = enum.auto()  # An attempt on the target.
    FAIL = enum.auto()  # No stage could receive the request.
    HEDGE = enum.auto()  # On the target.
    PROMOTE_HEDGE = enum.auto()
    CLOSE_HEDGE = enum.auto()
    STAY = enum.auto()  # The evidence for a move is discarded.
    PREPARE_MOVE = enum.auto()  # Copy the KV blocks to the target.
    MOVE = enum.auto()  # To the target, or else to the best pipeline.
    PREEMPT = enum.auto()
    RESUME = enum.auto()  # After a preemption.
    KEEP_BLOCKS = enum.auto()


class Decision(NamedTuple):
    """`AttemptTable.apply_decision` carries it out. A policy returns None to change nothing."""

    action: Action
    target: PipelineView | None = None


def decide_start(stream: Stream, now: float, target: PipelineView | None = None) -> Decision:
    """`stream` has no attempt. It prefers `target`, if that is usable."""
    if stream.hedge is not None:
        return Decision(Action.PROMOTE_HEDGE)
    if stream.history.is_suspended or not (views := stream.list_alternatives()):
        return Decision(Action.WAIT)
    if stream.is_awaiting_status(now) or all(_must_defer_attempt(stream, view, now) for view in views):
        return Decision(Action.DEFER)
    view = target if target in views else select_pipeline(stream, _select_uncrowded(stream, views, now), now)
    if view is None:
        return Decision(Action.DEFER)
    return Decision(Action.START if stream.is_encodable else Action.FAIL, view)


def _select_uncrowded(stream: Stream, views: list[PipelineView], now: float) -> list[PipelineView]:
    """While most pipelines are missing, the first that work take only their share, and other streams await the next.

    Otherwise all streams would open on one pipeline, wait for each other there, and then move again. Every entry node
    sees the same room, so each assumes that the others have sent as much as it has.
    """
    pool, node = stream.pool, stream.pool.node
    if 2 * len(pool.list_usable()) >= len(pool.views):
        return views

    def has_room(view: PipelineView) -> bool:
        is_new = now - view.ready_since < settings.REGROUPING_SPREAD_S
        if not is_new and now - stream.waiting_since > settings.REGROUPING_TIME_S:
            return True
        count = view.count_sequences(stream.priority) + (node.rank[1] - 1) * len(view.unreported)
        return count < view.get_stream_limit(node.config) * (1 if is_new else settings.MAX_SURVIVOR_LOAD)

    return list(filter(has_room, views))


class Fault(NamedTuple):
    """What the silent pipelines show together."""

    ended_at: float  # A pipeline with later progress has survived it.
    is_single: bool  # Otherwise other pipelines are probably broken too, or this node is the cause (S8).


def describe_fault(node: NodeState, silent_views: list[PipelineView], now: float) -> Fault:
    """Micro-batches that had passed the failed stage still arrive, for up to about half of a silence timeout."""
    ended_at = max(view.progress_at + view.get_silence_timeout(now) / 2 for view in silent_views)
    suspects = {*silent_views, *(view for view in node.index.used if view.progress_at <= ended_at)}
    return Fault(ended_at, len(suspects) == 1)


def decide_hedge(attempt: Attempt, fault: Fault, now: float) -> Decision | None:
    """The pipeline of `attempt` is silent."""
    stream, view = attempt.stream, attempt.view
    if stream.token_ids:
        waited_s = now - stream.waiting_since
        token_time_s = view.predict_token_time(view.count_sequences(stream.priority))
        is_overdue = not attempt.has_token or waited_s > settings.OVERDUE_TOKEN_FACTOR * token_time_s
    else:  # No stream is interrupted, and the hedge would compute the whole prompt again.
        has_streams = view.sequence_count > len(view.status.prefills)  # They have calibrated its timeout.
        evidence_s = 0.0 if has_streams else settings.MIN_EVIDENCE_S * 2**stream.hedge_count
        is_overdue = now - view.progress_at > evidence_s and not stream.pool.node.is_starved
    hedge_credit = settings.HEDGE_BURST + settings.HEDGES_PER_TOKEN * len(stream.token_ids) - stream.hedge_count
    may_fail = stream.history.failed_views or stream.history.may_crash_stage
    if not is_overdue or hedge_credit < 1 or stream.hedge or may_fail or stream.is_reserving:
        return None
    target = _select_hedge_target(stream, fault, now)
    return Decision(Action.HEDGE, target) if target and stream.is_encodable else None


def _select_hedge_target(stream: Stream, fault: Fault, now: float) -> PipelineView | None:
    """Return a pipeline that has survived `fault`, unless the best one would be sooner even after its next heartbeat.

    That one is then awaited. It is tried at once only after a single fault, which is unlikely to have broken it too.
    """
    if not (routes := rank_pipelines(stream, _select_uncrowded(stream, stream.list_alternatives(), now), now)):
        return None
    best, survivor = routes[0], next((route for route in routes if route.view.progress_at > fault.ended_at), None)
    wait_s = 0.0 if fault.is_single else best.view.heartbeat_time_s
    if survivor and survivor.cost_s <= best.cost_s + wait_s + NOTICEABLE_DELAY_S / 4:
        return survivor.view
    return best.view if fault.is_single else None


def decide_hedge_result(attempt: Attempt, hedge: Attempt, now: float) -> Decision | None:
    """If both pipelines advance, keep the attempt that has got further, rather than compute an input twice.

    A hedge that only seems much faster continues beside it, because an idle pipeline always seems fast (S8).
    """
    if now - hedge.opened_at < settings.MIN_EVIDENCE_S or not (attempt.is_advancing and hedge.is_advancing):
        return None
    own, other = attempt.prefill, hedge.prefill
    if own and other and other.is_opened and other.position_count < own.position_count:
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


def iterate_peers(pool: ModelPool) -> Iterator[tuple[PipelineView, list[PipelineView]]]:
    """Yield each pipeline that has attempts, and a sample of the others, fastest first."""
    used = [view for view in pool.node.index.used if view.is_responsive and view.wiring.fingerprint == pool.fingerprint]
    targets = pool.sample_recent_views() if used else []
    targets = sorted(targets, key=lambda view: view.next_token_time_s + view.backlog_count * view.position_time_s)
    for view in used:
        if others := [other for other in targets if other is not view]:
            yield view, others


def decide_moves(
    view: PipelineView, attempts: list[Attempt], peers: list[PipelineView], now: float
) -> Iterator[tuple[Attempt, Decision | None]]:
    """Apply each decision before the next. The streams of most pipelines stay, which one comparison shows."""
    may_lose_streams = (
        view.status.is_draining
        or _has_much_slower_tokens(view, _get_median(peers))
        or any(attempt.stream.was_interrupted for attempt in attempts)
    )
    for attempt in attempts:
        is_settled = attempt.has_token and not may_lose_streams
        yield attempt, Decision(Action.STAY) if is_settled else _decide_move(attempt, peers, attempts, now)


def _get_median(peers: list[PipelineView]) -> PipelineView:
    return peers[(len(peers) - 1) // 2]


def _decide_move(attempt: Attempt, peers: list[PipelineView], neighbors: list[Attempt], now: float) -> Decision | None:
    """The attempt is compared with the median of `peers`, because the fastest of many would be an outlier.

    The evidence for a move grows with the median's ring time, and doubles with each move of the request (S8). An
    input has a deadline, so for it only the waits at busy stages count, and distance does not.
    """
    stream, is_draining = attempt.stream, attempt.view.status.is_draining
    median = _get_median(peers)
    if not is_draining and _is_urgent_input(attempt):
        # Earlier moves delay the next one (S8). They do not raise its required gain, as the last gains are small.
        is_recent = now - attempt.opened_at < settings.URGENT_EVIDENCE_S * (1 + stream.move_count)
        if is_recent or now - attempt.slow_since < settings.URGENT_EVIDENCE_S:
            return None
        return _decide_input_move(attempt, NOTICEABLE_DELAY_S, now)
    # After a single fault only one pipeline is empty, and new requests fill it with no further pause.
    is_crowded = _can_spread(attempt) and sum(_is_less_crowded(attempt, peer) for peer in peers) > max(
        1, len(peers) / 6
    )
    if stream.is_reserving or not (is_draining or is_crowded or _is_too_slow(attempt, median, now)):
        return Decision(Action.STAY)
    noise_s = median.status.ring_time_s - (0.0 if attempt.has_token else median.status.cost.min_ring_time_s)
    evidence_s = settings.MIN_EVIDENCE_S + settings.EVIDENCE_RING_TIMES * noise_s
    if is_draining or is_crowded:
        evidence_s = 0.0 if is_draining else settings.URGENT_EVIDENCE_S
    if now - attempt.slow_since < evidence_s * 2**stream.move_count:
        return None
    if not attempt.has_token:
        return _decide_input_move(attempt, -math.inf if is_draining else evidence_s, now)
    views = [other for other in stream.list_alternatives() if is_draining or _is_worth_move(attempt, other)]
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
    return Decision(Action.MOVE, target) if target in views and _is_worth_move(attempt, target) else None


def _is_urgent_input(attempt: Attempt) -> bool:
    """An input that a fault has restarted was placed before its length and the regrouped pipelines were known."""
    stream = attempt.stream
    prefill = attempt.prefill if stream.was_interrupted and not (attempt.has_token or stream.is_detached) else None
    return prefill is not None and prefill.is_opened and _is_move_cheap(attempt)


def _is_too_slow(attempt: Attempt, median: PipelineView, now: float) -> bool:
    """Admission plans no wait over `MAX_TOKEN_WAIT_S`, so a longer one is evidence even if the median shares it."""
    stream, view = attempt.stream, attempt.view
    if attempt.has_token:
        return _has_much_slower_tokens(view, median)
    if now - attempt.opened_at < settings.MIN_EVIDENCE_S / 2:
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
    shared = measure_shared_load(stream, median.status.cost.get_assumed_rate(), now)
    return is_much_slower(own.total_s, shared.estimate_pipeline_wait(median))


def _decide_input_move(attempt: Attempt, min_gain_s: float, now: float) -> Decision:
    """Move an attempt that has no token, if that shortens the longest wait that it affects by `min_gain_s`.

    The gain must also exceed the error of its estimate, which grows with the input's length, and a lap of each
    pipeline: the move discards the chunks in flight, and the target's stages must open it first. An urgent input
    that is queued loses no work, so it needs no margin for its own time, up to `MAX_QUEUE_TIME_S`.
    """
    stream, views, is_draining = attempt.stream, attempt.stream.list_alternatives(), attempt.view.status.is_draining
    if attempt.is_fetching and not is_draining:  # A new fetch would wait for the same sources.
        views = [other for other in views if stream.locations.get(other.location)]
    own = estimate_next_token(attempt.view, stream, now, attempt)
    remaining_s, is_urgent = own.total_s, _is_urgent_input(attempt)
    exempt_s = min(own.service_s, MAX_QUEUE_TIME_S) if is_urgent and own.queue_s else 0.0
    min_gain_s += settings.ESTIMATE_ERROR * (own.total_s - exempt_s) + attempt.view.status.ring_time_s
    routes = rank_pipelines(stream, views, now) if remaining_s > min_gain_s else []
    for target, estimate, _ in _sort_by_backlog(stream, routes) if is_urgent else routes:
        overtaken_wait_s = MAX_TOKEN_WAIT_S - estimate.slack_s  # The longest of the inputs that it would delay.
        if is_draining and own.total_s < MAX_QUEUE_TIME_S and is_much_slower(estimate.total_s, own.total_s):
            continue  # The drain waits for longer than that.
        wait_s = max(estimate.total_s + target.status.ring_time_s, overtaken_wait_s - (now - stream.waiting_since))
        if is_urgent and stream.is_replay:  # It must gain more than it delays the end of the longer backlog.
            excess_s = _estimate_backlog_end(target, estimate) - attempt.view.backlog_count * own.position_time_s
            wait_s += min(max(0.0, excess_s), estimate.service_s)
        if remaining_s - wait_s > min_gain_s:
            return Decision(Action.MOVE, target)
    return Decision(Action.STAY)


def _estimate_backlog_end(view: PipelineView, estimate: Estimate) -> float:
    """Return the seconds until `view` has finished all inputs, if it also gets that of `estimate`."""
    return view.backlog_count * estimate.position_time_s + estimate.service_s


def _sort_by_backlog(stream: Stream, routes: list[Route]) -> list[Route]:
    """A route's cost counts each overtaken input once, so it would send all replays ahead of the one longest prompt."""

    def get_rank(route: Route) -> tuple[int, bool, float]:
        view, end_s = route.view, _estimate_backlog_end(route.view, route.estimate)
        return stream.history.count_failures(view), view.wiring.site != stream.pool.node.site, end_s

    return sorted(routes, key=get_rank)


def _is_worth_move(attempt: Attempt, other: PipelineView) -> bool:
    return _has_much_slower_tokens(attempt.view, other) or (_can_spread(attempt) and _is_less_crowded(attempt, other))


def _can_spread(attempt: Attempt) -> bool:
    """A fault has crowded its streams onto the surviving pipelines."""
    return attempt.stream.was_interrupted and attempt.has_token and _is_move_cheap(attempt)


def _is_move_cheap(attempt: Attempt) -> bool:
    """Short evidence justifies only a short copy, and no further work while this node is short of CPU time (S8)."""
    copy_s = attempt.stream.stored_count * attempt.view.status.cost.row_copy_s
    return copy_s < settings.URGENT_EVIDENCE_S and not attempt.stream.pool.node.is_starved


def _is_less_crowded(attempt: Attempt, other: PipelineView) -> bool:
    """Stream counts have no noise, so a smaller gain suffices than for a slow pipeline. It justifies no other site."""
    view, ratio = attempt.view, settings.CROWDING_RATIO
    return (
        view.sequence_count > ratio * (other.sequence_count + 1)
        and view.token_time_s > ratio * other.next_token_time_s
        and other.wiring.site in (view.wiring.site, attempt.stream.pool.node.site)
        and not _has_older_input(other, attempt)
    )


def _has_older_input(view: PipelineView, attempt: Attempt) -> bool:
    """The replay of a stream that moves to `view` would delay a long input that has waited since before `attempt`."""
    age_s = view.received_at - attempt.opened_at
    inputs = (item for item in view.status.prefills if item.priority >= attempt.stream.priority)
    return any(item.position_count > MAX_URGENT_POSITIONS and item.waited_s > age_s for item in inputs)


def _has_much_slower_tokens(view: PipelineView, other: PipelineView) -> bool:
    """`view` is judged at no lighter a load than `other`, so streams leave a slow stage until the times are equal."""
    loaded_s = view.predict_token_time(max(view.sequence_count, other.sequence_count))
    return view.token_time_s > other.next_token_time_s and is_much_slower(loaded_s, other.next_token_time_s)
