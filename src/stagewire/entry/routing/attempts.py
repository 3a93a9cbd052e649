"""The attempts that an entry node has open, and the messages that control them."""

import itertools
from collections import Counter, deque

from stagewire.actor import Actor, ActorAddress
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.stream import Attempt, Stream
from stagewire.pipeline.messages import CloseAttempt, Credits, OpenAttempt, SequenceSpec, SetStandby, pack_token_ids

CREDIT_TOKENS = 512


class AttemptTable:
    def __init__(self, actor: Actor) -> None:
        self.attempts: dict[str, Attempt] = {}
        self.counters: Counter[str] = Counter(attempts_total=0, failovers_total=0, hedges_total=0)
        self.recent_failovers: deque[dict[str, object]] = deque(maxlen=100)
        self._actor = actor
        self._environment = actor.system.environment
        self._attempt_counter = itertools.count()

    def open_attempt(
        self,
        stream: Stream,
        view: PipelineView,
        reason: str,
        *,
        copy_targets: list[ActorAddress] | None = None,
        fetch_sources: list[ActorAddress] | None = None,
        max_backlog_positions: int | None = None,
    ) -> Attempt:
        environment, spec, pipeline, epoch = self._environment, stream.spec, view.status.pipeline, view.status.epoch
        attempt_id = f"{environment.node_id}:{next(self._attempt_counter)}"
        token_limit, now = len(stream.token_ids) + CREDIT_TOKENS, environment.clock.now()
        attempt = Attempt(
            attempt_id, stream, view, reason, token_limit, now, now, copy_targets, stream.get_checkpoint()
        )
        self.attempts[attempt_id] = attempt
        view.attempt_ids[attempt_id] = None
        sequence = SequenceSpec(
            spec.request_id,
            attempt_id,
            stream.packed_prompt + pack_token_ids(stream.token_ids),
            len(spec.prompt_ids),
            spec.sampling,
            stream.cache_namespace,
            copy_targets,
            fetch_sources,
            is_resumed=bool(stream.token_ids) or reason not in ("new", "backlog"),
            waited_s=stream.waited_s,
        )
        self._actor.send(
            view.head, OpenAttempt(pipeline, epoch, spec.fingerprint, sequence, token_limit, max_backlog_positions)
        )
        if max_backlog_positions is not None:
            view.add_backlog(stream.position_count)
        self._log_placement("attempt_started", attempt, reason=reason)
        self.counters["attempts_total"] += 1
        return attempt

    def promote_attempt(self, attempt: Attempt) -> None:
        """Make `attempt` the one that appends to its stream, and close the previous one."""
        stream, pipeline = attempt.stream, attempt.view.status.pipeline
        if stream.attempt is not None:
            self.close_attempt(stream.attempt)
        if stream.pipeline is not None:
            self.counters["failovers_total"] += 1
            failover = {"from_pipeline": stream.pipeline, "to_pipeline": pipeline, "reason": attempt.reason}
            self.recent_failovers.append({"time": self._environment.clock.get_unix_time(), **failover})
        if stream.standby == pipeline:  # The previous pipeline still has most of the blocks.
            stream.standby = stream.pipeline
        stream.attempt, stream.hedge, stream.pipeline = attempt, None, pipeline
        stream.former_standby = None

    def close_attempt(self, attempt: Attempt) -> None:
        if self.attempts.pop(attempt.attempt_id, None) is None:
            return
        del attempt.view.attempt_ids[attempt.attempt_id]
        stream = attempt.stream
        if stream.attempt is attempt:
            stream.attempt = None
        else:
            stream.hedge = None
            if stream.attempt is not None:
                self._log_placement("hedge_abandoned", stream.attempt)
        self._actor.send(attempt.view.head, CloseAttempt(attempt.attempt_id, stream.is_finished))

    def set_copy_targets(self, attempt: Attempt, copy_targets: list[ActorAddress]) -> None:
        if copy_targets != attempt.copy_targets:
            attempt.copy_targets, attempt.copy_started_at = copy_targets, self._environment.clock.now()
            self._actor.send(attempt.view.head, SetStandby(attempt.attempt_id, copy_targets))

    def list_attempts(self, view: PipelineView) -> list[Attempt]:
        return [self.attempts[attempt_id] for attempt_id in view.attempt_ids]

    def send_credits(self, view: PipelineView) -> None:
        if attempts := self.list_attempts(view):
            for attempt in attempts:
                attempt.token_limit = len(attempt.stream.token_ids) + CREDIT_TOKENS
            self._actor.send(view.head, Credits({attempt.attempt_id: attempt.token_limit for attempt in attempts}))

    def _log_placement(self, event: str, attempt: Attempt, **fields: object) -> None:
        request_id, status = attempt.stream.spec.request_id, attempt.view.status
        self._environment.log.write_event(
            event, request_id=request_id, pipeline=status.pipeline, epoch=status.epoch, **fields
        )
