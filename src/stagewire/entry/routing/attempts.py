"""The attempts that an entry node has open, and the messages that control them."""

import itertools
from collections import Counter, deque

from stagewire.actor import Actor
from stagewire.config import EntryConfig
from stagewire.entry.routing.deadlines import compute_token_interval
from stagewire.entry.routing.pipeline_view import PipelineView, UnreportedAttempt
from stagewire.entry.routing.prefix_index import hash_prefixes, select_announced_hashes
from stagewire.entry.routing.reasons import AttemptReason
from stagewire.entry.routing.stream import Attempt, Stream
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.messages import (
    CloseAttempt,
    Credits,
    Deadline,
    Location,
    OpenAttempt,
    SequenceSpec,
    SetStandbys,
    pack_token_ids,
)

CREDIT_TOKENS = 512
MAX_RECENT_FAILOVERS = 4096


class AttemptTable:
    def __init__(self, actor: Actor, config: EntryConfig) -> None:
        self.attempts: dict[str, Attempt] = {}
        self.counters: Counter[str] = Counter(attempts_total=0, failovers_total=0, hedges_total=0)
        self.recent_failovers: deque[dict[str, object]] = deque(maxlen=MAX_RECENT_FAILOVERS)
        self._actor = actor
        self._config = config
        self._environment = actor.system.environment
        self._attempt_numbers = itertools.count()

    def update_demand(self, stream: Stream) -> None:
        """Update what the stream needs for its next token. An interrupted stream is urgent by its deadline."""
        demand, attempt = stream.demand, stream.attempt
        demand.position_count, demand.started_at = stream.position_count, stream.waiting_since
        if attempt is None:
            return
        if attempt.has_token:
            demand.stored_count = max(0, demand.position_count - BLOCK_POSITIONS // 2)
            demand.due_at = stream.waiting_since + compute_token_interval(self._config, attempt.view)
            return
        prefill = attempt.view.find_prefill(attempt.attempt_id)
        if prefill is not None and prefill.is_opened:
            demand.stored_count = demand.position_count - prefill.position_count

    def open_attempt(
        self, stream: Stream, view: PipelineView, reason: AttemptReason, standbys: list[PipelineView] | None
    ) -> Attempt:
        """With `standbys` None, the stages make no copies yet."""
        environment, record, demand, status = self._environment, stream.record, stream.demand, view.status
        number, now = next(self._attempt_numbers), environment.clock.now()
        attempt_id, token_limit = f"{environment.node_id}:{number}", len(stream.token_ids) + CREDIT_TOKENS
        attempt = self.attempts[attempt_id] = Attempt(attempt_id, number, stream, view, reason, token_limit, now)
        if not view.attempt_ids:
            view.attempts_since = now
        view.attempt_ids[attempt_id] = None
        uncached_count = demand.position_count - demand.stored_count
        view.unreported.append(UnreportedAttempt(number, demand.get_deadline(view), uncached_count, demand.block_count))
        spec = SequenceSpec(
            record.request_id,
            attempt_id,
            stream.packed_prompt + pack_token_ids(stream.token_ids),
            len(record.prompt_ids),
            record.sampling,
            stream.cache_namespace,
            block_sources=list(demand.locations),
            is_isolated=stream.is_isolated,
        )
        if standbys is not None:
            spec.copy_targets = self._record_standbys(attempt, standbys)
        allowed_s = max(demand.due_at - stream.waiting_since, compute_token_interval(self._config, view))
        deadline = Deadline(demand.due_at - now, allowed_s, self._config.token_interval_target_s)
        hashes = select_announced_hashes(hash_prefixes(stream.cache_namespace, stream.packed_prompt))
        request = OpenAttempt(
            status.pipeline, status.epoch, record.fingerprint, spec, token_limit, number, deadline, hashes
        )
        request.is_preemptible = stream.detached_since is not None
        self._actor.send(view.head, request)
        self._log_placement("attempt_started", attempt, reason=reason.value)
        self.counters["attempts_total"] += 1
        return attempt

    def promote_attempt(self, attempt: Attempt) -> None:
        """Make `attempt` the one that appends to its stream, and close the previous one."""
        stream, pipeline = attempt.stream, attempt.view.status.pipeline
        stream.hedge_count -= attempt is stream.hedge  # Only a hedge that was not needed uses the budget.
        if stream.attempt is not None:
            self.close_attempt(stream.attempt)
        if stream.pipeline is not None and attempt.reason is not AttemptReason.PREEMPTED:
            self.counters["failovers_total"] += 1
            failover = {"from_pipeline": stream.pipeline, "to_pipeline": pipeline, "reason": attempt.reason.value}
            self.recent_failovers.append({"time": self._environment.clock.get_unix_time(), **failover})
        stream.attempt, stream.hedge, stream.pipeline = attempt, None, pipeline
        location = attempt.view.location
        stream.demand.add_location(location, is_complete=stream.demand.locations.get(location, not stream.token_ids))

    def close_attempt(self, attempt: Attempt) -> None:
        if self.attempts.pop(attempt.attempt_id, None) is None:
            return
        del attempt.view.attempt_ids[attempt.attempt_id]
        stream = attempt.stream
        if stream.attempt is attempt:
            self.update_demand(stream)
            stream.get_checkpoint()  # It remembers the standbys.
            stream.attempt = None
        else:
            stream.hedge = None
            if stream.attempt is not None:
                self._log_placement("hedge_abandoned", stream.attempt)
        self._actor.send(attempt.view.head, CloseAttempt(attempt.attempt_id, stream.is_finished))

    def set_standbys(self, attempt: Attempt, standbys: list[PipelineView]) -> None:
        is_unchanged = list(attempt.standbys.items()) == [(view, view.location) for view in standbys]
        if not is_unchanged or attempt.standbys_since < attempt.opened_at:
            self._actor.send(
                attempt.view.head, SetStandbys(attempt.attempt_id, self._record_standbys(attempt, standbys))
            )

    def list_attempts(self, view: PipelineView) -> list[Attempt]:
        return [self.attempts[attempt_id] for attempt_id in view.attempt_ids]

    def send_credits(self, view: PipelineView) -> None:
        if attempts := self.list_attempts(view):
            for attempt in attempts:
                attempt.token_limit = len(attempt.stream.token_ids) + CREDIT_TOKENS
            token_limits = {attempt.attempt_id: attempt.token_limit for attempt in attempts}
            preemptible_ids = [item.attempt_id for item in attempts if item.stream.detached_since is not None]
            self._actor.send(view.head, Credits(token_limits, preemptible_ids))

    def _record_standbys(self, attempt: Attempt, standbys: list[PipelineView]) -> list[Location]:
        """The only place that sets a request's standbys. With none, each stage copies to its successor."""
        attempt.standbys = {view: view.location for view in standbys}
        attempt.standbys_since, own, demand = (
            self._environment.clock.now(),
            attempt.view.location,
            attempt.stream.demand,
        )
        targets = attempt.copy_targets = list(attempt.standbys.values()) or [(*own[1:], *own[:1])]
        for location in targets:
            demand.add_location(location, is_complete=demand.locations.get(location, not attempt.stream.token_ids))
        return targets

    def _log_placement(self, event: str, attempt: Attempt, **fields: object) -> None:
        request_id, status = attempt.stream.record.request_id, attempt.view.status
        self._environment.log.write_event(
            event, request_id=request_id, pipeline=status.pipeline, epoch=status.epoch, **fields
        )
