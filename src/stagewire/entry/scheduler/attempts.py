"""The attempts that an entry node has open, and the messages that control them."""

import itertools
from collections import Counter, deque

from stagewire.actor import Actor
from stagewire.config import EntryConfig
from stagewire.entry.request_log.retention import RetentionPolicy, RowKind
from stagewire.entry.scheduler.locations import hash_prefixes, list_successors, select_announced_hashes
from stagewire.entry.scheduler.pipeline_view import PipelineView, UnreportedAttempt
from stagewire.entry.scheduler.reasons import AttemptReason
from stagewire.entry.scheduler.router import Router
from stagewire.entry.scheduler.standbys import choose_standbys, is_copy_at_wrong_site
from stagewire.entry.scheduler.stream import Attempt, Stream
from stagewire.pipeline.messages import (
    CloseAttempt,
    Credits,
    Deadline,
    Location,
    OpenAttempt,
    Prefill,
    SequenceSpec,
    SetStandbys,
    compute_queue_offset,
    pack_token_ids,
)
from stagewire.transport.event_log import list_error_locations

CREDIT_TOKENS = 512
MAX_STANDBY_SILENCE = 4  # In silence timeouts. A standby that is briefly silent keeps its copies.
MAX_RECENT_FAILOVERS = 4096
SITE_CHANGE_DELAY_S = 5.0  # A shorter change of the load moves no large KV copy between sites (S8).


class AttemptTable:
    def __init__(self, actor: Actor, router: Router, config: EntryConfig) -> None:
        self.attempts: dict[str, Attempt] = {}
        self.counters: Counter[str] = Counter(attempts_total=0, failovers_total=0, hedges_total=0)
        self.recent_failovers: deque[dict[str, object]] = deque(maxlen=MAX_RECENT_FAILOVERS)
        self._actor = actor
        self._router = router
        self._config = config
        self._site = actor.system.membership.local_record.site
        self._environment = actor.system.environment
        self._attempt_numbers = itertools.count()
        self._wrong_site_since: dict[Attempt, float] = {}

    def start_attempt(self, stream: Stream, view: PipelineView, max_backlog_count: int | None = None) -> Attempt:
        """Open the attempt that appends to `stream`. `max_backlog_count` is as in `OpenAttempt`."""
        # An interrupted stream gets its standbys later, so that their copies do not compete with its replay.
        standbys = None if stream.token_ids else choose_standbys(self._router, self._site, stream, view, [])
        attempt = self._open_attempt(stream, view, stream.reason, standbys, max_backlog_count)
        self.promote_attempt(attempt)
        return attempt

    def start_hedge(self, stream: Stream, view: PipelineView) -> None:
        stream.hedge = self._open_attempt(stream, view, AttemptReason.SILENCE, None, None)
        stream.hedge_count += 1
        self.counters["hedges_total"] += 1

    def record_start(self, attempt: Attempt) -> None:
        self._log_placement("attempt_started", attempt, reason=attempt.reason.value)
        self.counters["attempts_total"] += 1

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
        stream.add_location(attempt.view.location)

    def close_attempt(self, attempt: Attempt) -> None:
        if self.attempts.pop(attempt.attempt_id, None) is None:
            return
        del attempt.view.attempt_ids[attempt.attempt_id]
        self._wrong_site_since.pop(attempt, None)
        stream = attempt.stream
        if stream.attempt is attempt:
            stream.update_stored_count()
            if not stream.is_reserving:
                stream.get_checkpoint()  # It remembers the standbys.
            stream.attempt = None
        else:
            stream.hedge = None
            if stream.attempt is not None:
                self._log_placement("hedge_abandoned", stream.attempt)
        self._actor.send(attempt.view.head, CloseAttempt(attempt.attempt_id, stream.is_finished))

    def close_attempts(self, stream: Stream) -> None:
        for attempt in (stream.attempt, stream.hedge):
            if attempt is not None:
                self.close_attempt(attempt)

    def fail_stream(self, stream: Stream, error: Exception) -> None:
        """End a request whose own data raised `error`, so that the actor and the other requests continue."""
        request_id, error_type = stream.record.request_id, type(error).__name__
        self._environment.log.write_event(
            "request_raised", request_id=request_id, error_type=error_type, traceback=list_error_locations(error)
        )
        stream.fail("generation_failed", f"processing the request raised {error_type}")

    def update_standbys(
        self, attempt: Attempt, first: PipelineView | None = None, *, is_rebalancing: bool = False
    ) -> None:
        """Replace lost standbys. After a failover, the stream keeps whichever of its former ones survive."""
        stream, view, now = attempt.stream, attempt.view, self._environment.clock.now()
        previous, is_unset = attempt.standbys, attempt.standbys_since < attempt.opened_at
        if is_unset:
            others = (other for other in self._router.views.values() if other is not view)
            previous = {other: other.location for other in others if stream.locations.get(other.location)}
        kept = [other for other, location in previous.items() if _is_valid_standby(other, location, now)]
        kept = list(dict.fromkeys([first, *kept])) if first else kept
        wrong_site_since = self._wrong_site_since.pop(attempt, now)
        if is_copy_at_wrong_site(self._router, stream, view, kept):
            if now - wrong_site_since < SITE_CHANGE_DELAY_S:
                self._wrong_site_since[attempt] = wrong_site_since
            else:
                is_rebalancing = True
        standbys = choose_standbys(self._router, self._site, stream, view, kept, is_rebalancing=is_rebalancing)
        if is_unset or list(attempt.standbys.items()) != [(other, other.location) for other in standbys]:
            self._actor.send(view.head, SetStandbys(attempt.attempt_id, self._record_standbys(attempt, standbys)))
        elif attempt.standbys_since > attempt.checked_standbys_since and attempt.has_complete_copies:
            attempt.checked_standbys_since = attempt.standbys_since
            stream.locations = dict.fromkeys((*attempt.copy_targets, view.location), True)

    def list_attempts(self, view: PipelineView) -> list[Attempt]:
        return [self.attempts[attempt_id] for attempt_id in view.attempt_ids]

    def send_credits(self, view: PipelineView) -> None:
        if attempts := self.list_attempts(view):
            for attempt in attempts:
                attempt.token_limit = len(attempt.stream.token_ids) + CREDIT_TOKENS
            token_limits = {attempt.attempt_id: attempt.token_limit for attempt in attempts}
            preemptible_ids = [item.attempt_id for item in attempts if item.stream.is_preemptible]
            self._actor.send(view.head, Credits(token_limits, preemptible_ids))

    def _open_attempt(
        self,
        stream: Stream,
        view: PipelineView,
        reason: AttemptReason,
        standbys: list[PipelineView] | None,
        max_backlog_count: int | None,
    ) -> Attempt:
        """With `standbys` None, the stages make no copies yet."""
        environment, record, status = self._environment, stream.record, view.status
        number, now = next(self._attempt_numbers), environment.clock.now()
        attempt_id, token_limit = f"{environment.node_id}:{number}", len(stream.token_ids) + CREDIT_TOKENS
        attempt = self.attempts[attempt_id] = Attempt(attempt_id, number, stream, view, reason, token_limit, now, now)
        if not view.attempt_ids:
            view.attempts_since = now
        view.attempt_ids[attempt_id] = None
        count, position_time_s = stream.uncached_count, view.position_time_s
        due_in_s = stream.due_at + compute_queue_offset(count * position_time_s, stream.is_replay) - view.received_at
        prefill = Prefill(attempt_id, due_in_s, count, False, now - stream.waiting_since, False, count)
        view.record_attempt(UnreportedAttempt(number, prefill, stream.block_count))
        retention = RetentionPolicy(min(self._config.retention_s, record.min_retention_s))
        spec = SequenceSpec(
            record.request_id,
            attempt_id,
            stream.packed_prompt + pack_token_ids(stream.token_ids),
            len(record.prompt_ids),
            record.sampling,
            stream.cache_namespace,
            block_sources=list(stream.locations),
            is_isolated=stream.is_isolated,
            cache_lifetime_s=retention.get_lifetime_s(RowKind.STORED if record.is_stored else RowKind.NOT_STORED),
        )
        if stream.is_taken_over and stream.pipeline in (None, status.pipeline):  # Its last copy targets are unknown.
            spec.block_sources.append(list_successors(view.location))
        if standbys is not None:
            spec.copy_targets = self._record_standbys(attempt, standbys)
        times = stream.due_at - now, stream.due_at - stream.waiting_since, self._config.token_interval_target_s
        hashes = select_announced_hashes(hash_prefixes(stream))
        request = OpenAttempt(
            status.pipeline, status.epoch, record.fingerprint, spec, token_limit, number, Deadline(*times), hashes
        )
        request.is_preemptible, request.max_backlog_count = stream.is_preemptible, max_backlog_count
        if stream.history.may_crash_stage:
            request.crash_position = stream.history.crashes.positions[1]
        self._actor.send(view.head, request)
        if not stream.is_reserving:
            self.record_start(attempt)
        return attempt

    def _record_standbys(self, attempt: Attempt, standbys: list[PipelineView]) -> list[Location]:
        """The only place that sets a request's standbys. With none, each stage copies to its successor."""
        attempt.standbys, own = {view: view.location for view in standbys}, attempt.view.location
        attempt.standbys_since = self._environment.clock.now()
        attempt.copy_targets = list(attempt.standbys.values()) or [list_successors(own)]
        for location in attempt.copy_targets:
            attempt.stream.add_location(location)
        return attempt.copy_targets

    def _log_placement(self, event: str, attempt: Attempt, **fields: object) -> None:
        request_id, status = attempt.stream.record.request_id, attempt.view.status
        self._environment.log.write_event(
            event, request_id=request_id, pipeline=status.pipeline, epoch=status.epoch, **fields
        )


def _is_valid_standby(view: PipelineView, location: Location, now: float) -> bool:
    is_lost = view.is_late and now - view.progress_at > MAX_STANDBY_SILENCE * view.get_silence_timeout(now)
    return location == view.location and view.is_ready and not view.status.is_draining and not is_lost
