"""Applies decisions: opens and closes attempts, and sends the messages that control them."""

import itertools
from collections import Counter, deque
from collections.abc import Iterable

from stagewire.actor import Actor
from stagewire.entry.request_log.interface import get_lifetime_s
from stagewire.entry.scheduler.locations import list_successors
from stagewire.entry.scheduler.pipeline_view import PipelineView, UnreportedAttempt
from stagewire.entry.scheduler.prefix_index import describe_prefix, describe_running_prefix
from stagewire.entry.scheduler.recovery import Action, Decision, decide_start
from stagewire.entry.scheduler.settings import MAX_RECENT_FAILOVERS, MAX_REGENERATION_TIME_S
from stagewire.entry.scheduler.standbys import (
    is_copy_at_wrong_site,
    list_prefix_holders,
    list_valid_standbys,
    select_standbys,
)
from stagewire.entry.scheduler.stream import Attempt, AttemptReason, Stream, StreamState
from stagewire.pipeline.messages import (
    MAX_SEQUENCE_POSITIONS,
    AdmissionLimits,
    AttemptAttached,
    CloseAttempt,
    Credits,
    Deadline,
    FindTokens,
    OpenAttempt,
    Prefill,
    SequenceSpec,
    SetStandbys,
    compute_input_digest,
    compute_queue_offset,
    pack_token_ids,
)
from stagewire.pipeline.priority import Priority


class AttemptTable:
    def __init__(self, actor: Actor) -> None:
        self.attempts: dict[str, Attempt] = {}
        self.counters: Counter[str] = Counter(attempts_total=0, failovers_total=0, hedges_total=0)
        self.recent_failovers: deque[dict[str, object]] = deque(maxlen=MAX_RECENT_FAILOVERS)
        self._actor = actor
        self._environment, self._clock = actor.system.environment, actor.system.environment.clock
        self._attempt_numbers = itertools.count()

    def apply_decision(self, stream: Stream, decision: Decision | None) -> None:
        attempt, hedge = stream.attempt, stream.hedge
        match decision:
            case (Action.WAIT | Action.DEFER) as action, _:
                stream.wait(is_deferred=action is Action.DEFER)
            case Action.START, PipelineView() as target:
                self.start_attempt(stream, target)
            case Action.FAIL, _:  # Its driver may still be starting.
                reason = f"it has over {MAX_SEQUENCE_POSITIONS} tokens, or invalid sampling parameters"
                message = f"the request cannot be sent to a stage: {reason}"
                self._clock.call_soon(stream.fail, "generation_failed", message)
            case Action.HEDGE, PipelineView() as target:
                stream.set_hedge(self._open_attempt(stream, target, AttemptReason.SILENCE))
                self.counters["hedges_total"] += 1
            case Action.PROMOTE_HEDGE, _ if hedge:
                self._promote_attempt(hedge)
            case Action.CLOSE_HEDGE, _ if hedge:
                self.close_attempt(hedge)
            case Action.STAY, _ if attempt:
                attempt.cancel_move(self._clock.now())
            case Action.PREPARE_MOVE, PipelineView() as target if attempt:
                attempt.prepare_move(target)
                if not attempt.view.status.is_draining and target not in attempt.standbys:
                    self.update_standbys(attempt, target)
            case Action.MOVE, target if attempt:
                is_draining = attempt.view.status.is_draining
                self.replace_attempts(
                    [attempt], AttemptReason.DRAIN if is_draining else AttemptReason.REBALANCE, target
                )
            case Action.PREEMPT, _:
                stream.preempt()
                self.close_attempts(stream)
            case Action.KEEP_BLOCKS, _:
                stream.keep_blocks()
            case Action.RESUME, _:
                stream.resume(self._clock.now())
                self.route_streams([stream])

    def route_streams(self, streams: Iterable[Stream], target: PipelineView | None = None) -> None:
        """Give an attempt to each of `streams` that waits for one, by class, and then replays first."""
        waiting = (stream for stream in streams if stream.state in (StreamState.WAITING, StreamState.DEFERRED))
        for stream in sorted(
            dict.fromkeys(waiting), key=lambda item: (-item.priority, not item.is_replay, item.due_at)
        ):
            self.apply_decision(stream, decide_start(stream, self._clock.now(), target or stream.find_running_view()))

    def replace_attempts(
        self, attempts: list[Attempt], reason: AttemptReason, target: PipelineView | None = None
    ) -> None:
        for attempt in attempts:
            self.close_attempt(attempt)
            attempt.stream.set_next_reason(reason)
        self.route_streams([attempt.stream for attempt in attempts], target)

    def start_attempt(self, stream: Stream, view: PipelineView, limits: AdmissionLimits | None = None) -> Attempt:
        """Open the attempt that appends to `stream`. `limits` is as in `OpenAttempt`."""
        # An interrupted stream gets its standbys later, so that their copies do not compete with its replay.
        standbys = None if stream.token_ids else select_standbys(stream, view, list_prefix_holders(stream, view))
        self._promote_attempt(attempt := self._open_attempt(stream, view, stream.reason, standbys, limits))
        return attempt

    def record_start(self, attempt: Attempt) -> None:
        self._log_placement("attempt_started", attempt, reason=attempt.reason.value)
        self.counters["attempts_total"] += 1

    def record_attachment(self, message: AttemptAttached) -> None:
        if attempt := self.attempts.get(message.attempt_id):
            attempt.stream.record_attachment(attempt, message, self._clock.now())
            self._log_placement("attempt_attached", attempt, token_count=len(message.tokens))

    def close_attempt(self, attempt: Attempt) -> None:
        if self.attempts.pop(attempt.attempt_id, None) is None:
            return
        stream = attempt.stream
        if attempt is stream.hedge and stream.attempt is not None:
            self._log_placement("hedge_abandoned", stream.attempt)
        attempt.view.remove_attempt(attempt.attempt_id)
        stream.remove_attempt(attempt)
        is_finished = stream.state is StreamState.FINISHED
        self._actor.send(attempt.view.head, CloseAttempt(attempt.attempt_id, is_finished, stream.is_handed_over))

    def close_attempts(self, stream: Stream) -> None:
        for attempt in filter(None, (stream.attempt, stream.hedge)):
            self.close_attempt(attempt)

    def update_standbys(
        self, attempt: Attempt, first: PipelineView | None = None, *, is_rebalancing: bool = False
    ) -> None:
        """Replace lost standbys, and put `first` before the others."""
        stream, view, now = attempt.stream, attempt.view, self._clock.now()
        kept = list(dict.fromkeys(filter(None, (first, *list_valid_standbys(attempt, now)))))
        is_rebalancing |= attempt.record_site_check(is_copy_at_wrong_site(stream, view, kept), now)
        standbys = select_standbys(stream, view, kept, is_rebalancing=is_rebalancing)
        if not attempt.copy_targets or list(attempt.standbys.items()) != [(item, item.location) for item in standbys]:
            stream.record_standbys(attempt, standbys, now)
            self._actor.send(view.head, SetStandbys(attempt.attempt_id, attempt.copy_targets))
        else:
            stream.check_copies(attempt)

    def list_attempts(self, view: PipelineView) -> list[Attempt]:
        return [self.attempts[attempt_id] for attempt_id in view.attempt_ids]

    def send_credits(self, view: PipelineView) -> None:
        if attempts := self.list_attempts(view):
            token_limits = {attempt.attempt_id: attempt.renew_credit() for attempt in attempts}
            for attempt in attempts:
                view.set_priority(attempt.attempt_id, attempt.stream.priority)
            priorities: dict[str, Priority] = {
                key: priority for key, priority in view.attempt_ids.items() if priority is not Priority.DEFAULT
            }
            preemptible_ids = [item.attempt_id for item in attempts if item.stream.is_preemptible]
            detached_ids = [item.attempt_id for item in attempts if item.stream.is_detached]
            self._actor.send(view.head, Credits(token_limits, priorities, preemptible_ids, detached_ids))

    def query_missing_tokens(self, attempt: Attempt) -> None:
        """Ask for the tokens that only a lost entry node had. It may have moved the request to any pipeline."""
        stream = attempt.stream
        regeneration_s = stream.missing_token_count * attempt.view.token_time_s
        if regeneration_s > MAX_REGENERATION_TIME_S and attempt.is_received and not attempt.has_queried_tokens:
            attempt.record_query()
            digest = compute_input_digest(stream.packed_prompt, stream.record.sampling)
            query = FindTokens(stream.record.request_id, attempt.attempt_id, digest, len(stream.token_ids))
            for view in stream.pool.views:
                for stage in dict.fromkeys((view.head, view.wiring.members[-1])):
                    self._actor.send(stage, query)

    def _promote_attempt(self, attempt: Attempt) -> None:
        """Make `attempt` the one that appends to its stream, and close the previous one."""
        stream, pipeline = attempt.stream, attempt.view.status.pipeline
        if stream.attempt is not None:
            self.close_attempt(stream.attempt)
        if stream.pipeline is not None and attempt.reason is not AttemptReason.PREEMPTED:
            self.counters["failovers_total"] += 1
            failover = {"from_pipeline": stream.pipeline, "to_pipeline": pipeline, "reason": attempt.reason.value}
            self.recent_failovers.append({"time": self._clock.get_unix_time(), **failover})
        stream.set_attempt(attempt)

    def _open_attempt(
        self,
        stream: Stream,
        view: PipelineView,
        reason: AttemptReason,
        standbys: list[PipelineView] | None = None,
        limits: AdmissionLimits | None = None,
    ) -> Attempt:
        """With `standbys` None, the stages make no copies yet."""
        stream.record_opening(reason)
        record, status, config = stream.record, view.status, stream.pool.node.config
        number, now = next(self._attempt_numbers), self._clock.now()
        attempt_id, count = f"{self._environment.node_id}:{number}", stream.uncached_count
        attempt = self.attempts[attempt_id] = Attempt(attempt_id, number, stream, view, reason, now, now, attempt_id)
        position_time_s = status.cost.estimate_position_time(view.sequence_count + 1)
        offset_s = compute_queue_offset(
            count * position_time_s, stream.is_replay, stream.was_interrupted, stream.priority
        )
        due_in_s, waited_s = stream.due_at + offset_s - view.received_at, now - stream.waiting_since
        prefill = Prefill(
            attempt_id, due_in_s, count, False, waited_s, False, count, 0, stream.priority, stream.is_replay
        )
        running_prefix = None
        if stream.can_share_prefix:
            running_prefix = describe_running_prefix(stream.cache_namespace, stream.packed_prompt)
        view.add_attempt(UnreportedAttempt(number, prefill, stream.count_new_blocks(view), running_prefix), now)
        block_sources = list(stream.locations)
        if stream.is_taken_over and stream.pipeline in (None, status.pipeline):  # Its last copy targets are unknown.
            block_sources.append(list_successors(view.location))
        if standbys is not None:
            stream.record_standbys(attempt, standbys, now)
        retention_s = min(config.retention_s, record.min_retention_s)
        spec = SequenceSpec(
            record.request_id,
            attempt_id,
            stream.packed_prompt + pack_token_ids(stream.token_ids),
            len(record.prompt_ids),
            record.sampling,
            stream.cache_namespace,
            attempt.copy_targets,
            block_sources,
            stored_count=stream.get_stored_count(view),
            is_isolated=stream.history.is_isolated,
            cache_lifetime_s=get_lifetime_s(retention_s, record.is_stored),
        )
        deadline = Deadline(
            stream.due_at - now,
            stream.due_at - stream.waiting_since,
            config.token_interval_target_s,
            stream.was_interrupted,
        )
        prefix = None
        if not spec.is_private:
            prompt, lifetime_s = stream.packed_prompt, spec.cache_lifetime_s
            prefix = describe_prefix(stream.cache_namespace, prompt, lifetime_s, is_stored=record.is_stored)
        token_limit = attempt.renew_credit()
        request = OpenAttempt(
            status.pipeline, status.epoch, record.fingerprint, spec, token_limit, number, deadline, prefix
        )
        request.priority, request.is_preemptible, request.limits = stream.priority, stream.is_preemptible, limits
        request.crash_position = stream.history.crashes.positions[1] if stream.history.may_crash_stage else 0
        request.running_prefix, request.is_last_retry = running_prefix, stream.history.is_last_retry
        request.is_detached = prefill.is_detached = stream.is_detached
        self._actor.send(view.head, request)
        if not stream.is_reserving:
            self.record_start(attempt)
        return attempt

    def _log_placement(self, event: str, attempt: Attempt, **fields: object) -> None:
        request_id, status = attempt.stream.record.request_id, attempt.view.status
        self._environment.log.write_event(
            event, request_id=request_id, pipeline=status.pipeline, epoch=status.epoch, **fields
        )
