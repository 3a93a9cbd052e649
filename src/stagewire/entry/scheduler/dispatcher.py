"""The scheduler's actor. It records what pipelines report, and consults the policies on messages and timers."""

import itertools
import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from stagewire.actor import Actor, ActorAddress, ActorSystem
from stagewire.config import Config
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler import recovery, settings
from stagewire.entry.scheduler.attempt_history import list_mass_losses
from stagewire.entry.scheduler.attempts import AttemptTable
from stagewire.entry.scheduler.backpressure import IterationProbe
from stagewire.entry.scheduler.detached import abandon_excess, decide_preemptions
from stagewire.entry.scheduler.locations import LocationIndex
from stagewire.entry.scheduler.model_pool import ModelPool, NodeState, OutageCostTable
from stagewire.entry.scheduler.models import ServedModel
from stagewire.entry.scheduler.pipeline_report import summarize_pipelines
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.prefix_index import CacheStatistics
from stagewire.entry.scheduler.recovery import Action, Decision
from stagewire.entry.scheduler.reservation import CountWaitingPrompts, Reservations, WaitingPromptCount
from stagewire.entry.scheduler.settings import CHECK_INTERVAL_S, CREDIT_INTERVAL_S, SAMPLE_SIZE
from stagewire.entry.scheduler.stream import AttemptReason, Stream, StreamListener
from stagewire.entry.scheduler.view_index import Rotation
from stagewire.entry.stall_timer import StallTimer
from stagewire.entry.tenancy.fair_share import KeyStreams, UsageTable
from stagewire.entry.tenancy.peer_exchange import PeerExchange, Topic
from stagewire.pipeline.messages import (
    AttemptAttached,
    AttemptEnded,
    EndReason,
    PipelineStatus,
    PrefixReused,
    RequestStatus,
    Token,
    Tokens,
    TokensFound,
    WiringAnnouncement,
)
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID, ENTRY_ROLE, StageName
from stagewire.pipeline.summary import PipelineSummary
from stagewire.registry import Registry
from stagewire.transport.event_log import list_error_locations
from stagewire.transport.interface import NodeId

_ATTEMPT_REASONS = {
    EndReason.DECLINED: AttemptReason.NEW,
    EndReason.EXPIRED: AttemptReason.EXPIRED,
    EndReason.PREEMPTED: AttemptReason.PREEMPTED,
}


class Dispatcher(Actor):
    message_types = (
        Tokens,
        TokensFound,
        PipelineStatus,
        WiringAnnouncement,
        PrefixReused,
        AttemptAttached,
        AttemptEnded,
        CountWaitingPrompts,
    )

    def __init__(self, system: ActorSystem, registry: Registry, models: Sequence[ServedModel], config: Config) -> None:
        super().__init__(system, DISPATCHER_ACTOR_ID)
        self.fingerprints = [model.backend.fingerprint for model in models]
        self.stall_timeout_s = config.entry.stall_timeout_s
        self.streams: dict[Stream, None] = {}  # The accepted ones, oldest first.
        self._node = NodeState(config.entry, system.membership.local_record.site, system.environment.random)
        self._table = AttemptTable(self)
        self.views, self.attempts = self._node.views, self._table.attempts
        self.recent_failovers = self._table.recent_failovers
        self._clock, self._registry, self._models, self._config = system.environment.clock, registry, models, config
        self._pools: dict[str, ModelPool] = {}  # By fingerprint.
        self._stream_topic: Topic[dict[str, list[KeyStreams]]] | None = None
        self._rotation_offset = self._node.random.getrandbits(16)  # Keeps entry nodes from choosing standbys in step.
        self._reserved_streams: dict[str, Stream] = {}  # By request id, until `start_stream`.
        self._cache_statistics, self._probe = CacheStatistics(), IterationProbe(self._clock)
        self._reservations = Reservations(self, self._table, self.streams)
        self._silence_rotation, self._link_rotation = Rotation(self.views.values()), Rotation(self.views.values())
        self._unchecked_s, self._rebalance_at = 0.0, math.inf
        self._token_count = 0  # Since the last renewal.
        self._steady_period = -math.inf, 0  # Its end, and the `ViewIndex.version` for which it holds.
        self._ticked_at = self._tick_due_at = self._checked_at = self._clock.now()
        self.call_later(0, self._handle_tick)
        self.call_every(CREDIT_INTERVAL_S, self._renew_attempts)

    async def reserve_capacity(self, record: RequestRecord, entry_count: int) -> None:
        """Raise `OverloadedError` unless the new request may start. `start_stream` must follow without a wait."""
        stream = self._create_stream(record, (), Checkpoint())
        try:
            await self._reservations.reserve_pipeline(stream, entry_count)
            self._reserved_streams[record.request_id] = stream
        finally:
            self._clock.call_soon(self._finish_reservation, stream)

    def start_stream(
        self,
        record: RequestRecord,
        token_ids: Sequence[int],
        checkpoint: Checkpoint,
        stall_timer: StallTimer,
        listener: StreamListener,
    ) -> Stream:
        stream = self._reserved_streams.pop(record.request_id, None)
        if stream is not None and stream.record is record:  # Another submission of the id may have reserved it.
            abandon_excess(self.streams, record, self._node.usage, self._clock.now())
            if stream.attempt is not None:
                self._table.record_start(stream.attempt)
        else:
            stream = self._create_stream(record, token_ids, checkpoint)
        stream.accept(listener, stall_timer)
        if checkpoint.is_preempted and stream.check_client(self._clock.now()):
            stream.preempt()
        if len(token_ids) >= record.sampling.max_tokens:
            self.call_later(0, stream.check_length)
        else:
            self.streams[stream] = None
            self._table.route_streams([stream])
        return stream

    def share_usage(self, exchange: PeerExchange) -> None:
        """Exchange each model's stream counts with the other entry nodes, so that fair shares are cluster-wide."""

        def build_report() -> dict[str, list[KeyStreams]]:
            return {fingerprint: pool.usage.count_streams() for fingerprint, pool in self._pools.items()}

        self._stream_topic = exchange.register_topic("stream_counts", dict[str, list[KeyStreams]], build_report)

    def get_pool(self, fingerprint: str) -> ModelPool:
        """Pipelines and stored requests may have a fingerprint that is not in `fingerprints`."""

        def list_peer_streams() -> list[KeyStreams]:
            reports = self._stream_topic.get_peer_reports().values() if self._stream_topic else ()
            return [key for report in reports for key in report.get(fingerprint, ())]

        if fingerprint not in self._pools:
            model = dict(zip(self.fingerprints, self._models, strict=True)).get(fingerprint, self._models[0])
            locations = LocationIndex(self._registry, model.config.model.stage_count)
            costs, usage = OutageCostTable(model.backend, self._config.compute), UsageTable(list_peer_streams)
            self._pools[fingerprint] = ModelPool(fingerprint, self._node, locations, costs, usage)
        return self._pools[fingerprint]

    def has_usable_pipeline(self, fingerprint: str) -> bool:
        """Return whether a ready pipeline is neither silent nor draining."""
        return bool(self.get_pool(fingerprint).list_usable())

    def has_ready_pipeline(self) -> bool:
        return any(view.is_ready and view.wiring.fingerprint in self.fingerprints for view in self.views.values())

    def count_ready_pipelines(self) -> int:
        """Count those of all models. Two chains under one number count once."""
        views = (view for view in self.views.values() if view.is_ready)
        pool = self.get_pool(self.fingerprints[0])
        return pool.get_cached("ready_count", lambda: len({view.status.pipeline for view in views}))

    def describe_pipelines(self) -> list[PipelineSummary]:
        return summarize_pipelines(self._registry, self.views, self._config.model.stage_count, self.fingerprints)

    def get_statistics(self) -> dict[str, float]:
        own = {
            "pipelines_ready": self.count_ready_pipelines(),
            "event_loop_delay_seconds_total": self._node.index.late_s,
        }
        return {**self._table.counters, **self._cache_statistics.counters, **own}

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        match message:
            case Tokens():
                if view := self.views.get(sender):
                    view.record_progress(self._clock.now())
                self._handle_tokens(message.tokens)
            case TokensFound():
                self._handle_found_tokens(sender, message)
            case PipelineStatus():
                self._handle_status(self._get_view(sender, message.pipeline), message)
            case WiringAnnouncement():
                view, pool = self._get_view(sender, message.pipeline), self.get_pool(message.fingerprint)
                view.record_wiring(message)
                pool.locations.record_wiring(message.pipeline, view.location)
                pool.update_views()  # A stage process keeps its model, so no view changes its pool.
            case PrefixReused():
                if attempt := self.attempts.get(message.attempt_id):
                    attempt.stream.record_start(attempt, message)
            case AttemptAttached():
                self._table.record_attachment(message)
                self._handle_tokens(message.tokens)
            case AttemptEnded():
                self._handle_attempt_end(message)

    async def handle_call(self, sender: ActorAddress, message: CountWaitingPrompts) -> WaitingPromptCount:
        return WaitingPromptCount(self._reservations.count_local_positions(message))

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        if view := self.views.get(address):
            view.link.record_loss()
            self._abandon_pipeline(view, AttemptReason.LINK_LOST)

    def _create_stream(self, record: RequestRecord, token_ids: Sequence[int], checkpoint: Checkpoint) -> Stream:
        pool = self.get_pool(record.fingerprint)
        return Stream(pool, record, token_ids, checkpoint, self._remove_stream, self._clock.now())

    def _remove_stream(self, stream: Stream) -> None:
        self.streams.pop(stream, None)
        if stream.token_ids and not stream.is_taken_over:
            is_intact = any(view.is_ready for view in stream.pool.list_located(stream.prefix.locations[:1]))
            counts = len(stream.record.prompt_ids), stream.get_checkpoint().cached_token_count or 0
            self._cache_statistics.record_prompt(*counts, stream.prefix, is_intact=is_intact)
        self._table.close_attempts(stream)

    def _finish_reservation(self, stream: Stream) -> None:
        if self._reserved_streams.get(stream.record.request_id) is stream:
            del self._reserved_streams[stream.record.request_id]
        if stream.is_reserving:
            stream.stop()
        self._handle_tokens(stream.pop_early_tokens())

    def _get_view(self, head: ActorAddress, pipeline: int) -> PipelineView:
        if head not in self.views:
            status, wiring = PipelineStatus(pipeline, 0), WiringAnnouncement(pipeline, -1, "", "", [])
            now, rotation = self._clock.now(), itertools.count(self._rotation_offset + 1)
            self.views[head] = PipelineView(head, status, wiring, now, now, rotation, self._node.index)
            self._node.first_view_at = min(self._node.first_view_at, now)
            self.monitor(head)
        return self.views[head]

    def _handle_tokens(self, tokens: list[Token]) -> None:
        now, table, min_credit = self._clock.now(), self._table, self._node.backpressure.credit_count // 2
        exhausted: dict[PipelineView, None] = {}
        self._token_count += len(tokens)
        for token in tokens:
            attempt_id, index, token_id, logprobs = token
            if (attempt := self.attempts.get(attempt_id)) is None or (stream := attempt.stream).hold_token(token):
                continue
            if index > len(stream.token_ids):
                self._handle_attempt_end(AttemptEnded(attempt_id, EndReason.GAP))
                continue
            if attempt.token_limit - index < min_credit:
                exhausted[attempt.view] = None
            if stream.hedge is not None and index == len(stream.token_ids):  # The first new token decides.
                action = Action.PROMOTE_HEDGE if attempt is stream.hedge else Action.CLOSE_HEDGE
                table.apply_decision(stream, Decision(action))
            try:
                stream.accept_token(attempt, index, token_id, logprobs, now)
            except Exception as error:  # The request's own data raised it, so the other requests continue.
                fields = {"error_type": type(error).__name__, "traceback": list_error_locations(error)}
                self.system.environment.log.write_event("request_raised", request_id=stream.record.request_id, **fields)
                stream.fail("generation_failed", f"processing the request raised {type(error).__name__}")
            if attempt.move_target is not None and attempt is stream.attempt:
                table.apply_decision(stream, recovery.decide_prepared_move(attempt, attempt.move_target))
        for view in exhausted:
            table.send_credits(view)

    def _handle_found_tokens(self, stage: ActorAddress, answer: TokensFound) -> None:
        """The stream continues after them in a new attempt, preferably where their KV blocks are."""
        attempt = self.attempts.get(answer.attempt_id)
        if attempt is None or answer.start_index + len(answer.token_ids) <= len(attempt.stream.token_ids):
            return
        pairs = enumerate(zip(answer.token_ids, answer.logprobs, strict=True), answer.start_index)
        self._handle_tokens([(answer.attempt_id, index, token_id, logprobs) for index, (token_id, logprobs) in pairs])
        if answer.attempt_id in self.attempts:
            views = (view for view in attempt.stream.pool.views if view.is_ready and stage in view.wiring.members)
            self._table.replace_attempts([attempt], AttemptReason.TAKEOVER, next(views, None))

    def _handle_status(self, view: PipelineView, status: PipelineStatus) -> None:
        self._check_link(view)
        status.is_ready &= view.link.is_usable
        was_ready, pool = view.is_ready, self.get_pool(view.wiring.fingerprint)
        if status.epoch != view.status.epoch or not status.is_ready:
            self._abandon_pipeline(view, AttemptReason.PIPELINE_BROKEN)
        for prefill in status.prefills:
            if attempt := self.attempts.get(prefill.attempt_id):
                attempt.record_prefill(prefill, self._clock.now())
        view.record_status(status, self._clock.now())
        if not status.intervals.is_close_to(self._node.intervals):
            self._request_status(view)
        pool.locations.prefixes.record_prefixes(status.prefixes, view.location, view.received_at)
        if view.is_ready:
            pool.outage_costs.record_status(status, view.received_at)
        if view.is_ready and not was_ready:
            self._rebalance_at = view.received_at + settings.REBALANCE_DELAY_S
            self._table.route_streams(self.streams)

    def _request_status(self, view: PipelineView) -> None:
        if view.record_request(self._clock.now()):
            self.send(view.head, RequestStatus(self._node.intervals))

    def _check_link(self, view: PipelineView) -> None:
        view.link.start_check(
            self, view.head.node_id, lambda: self.send(view.head, RequestStatus(self._node.intervals))
        )

    def _handle_attempt_end(self, message: AttemptEnded) -> None:
        if (attempt := self.attempts.get(message.attempt_id)) is None:
            return
        if message.reason is EndReason.NOT_READY:
            self._abandon_pipeline(attempt.view, AttemptReason.PIPELINE_BROKEN)
            return
        if (reason := _ATTEMPT_REASONS.get(message.reason)) is None:
            attempt.stream.record_failure(attempt.view, message.reason, message.positions)
        self._table.replace_attempts([attempt], reason or AttemptReason.ATTEMPT_FAILED)

    def _handle_tick(self) -> None:
        now = self._clock.now()
        late_s, delay_s = max(0.0, now - self._tick_due_at), CHECK_INTERVAL_S
        self._unchecked_s += now - self._ticked_at - max(0.0, late_s - CHECK_INTERVAL_S)
        iteration_s = self._probe.measure_iteration_time() if self._node.is_starved else 0.0
        self._node.record_tick(now - self._ticked_at, late_s, iteration_s)
        self._ticked_at, batch_interval_s = now, self._node.backpressure.interval_s
        self.system.set_timer_delay(batch_interval_s)
        try:
            views = dict.fromkeys((*self._silence_rotation.pop_views(SAMPLE_SIZE), *self._node.index.used))
            for view in views:
                delay_s = min(delay_s, self._check_silence(view, now))
            if silent_views := [view for view in views if view.is_unresponsive and view.is_ready]:
                fault = recovery.describe_fault(self._node, silent_views, now)
                delay_s = min(delay_s, *(self._handle_silence(view, fault, now) for view in silent_views))
            if self._unchecked_s >= CHECK_INTERVAL_S * 0.9 and now - self._checked_at >= batch_interval_s:
                elapsed_s, self._unchecked_s, self._checked_at = self._unchecked_s, 0.0, now
                self._check_streams(now, elapsed_s)
        finally:
            delay_s = max(delay_s, CHECK_INTERVAL_S / 10)
            self._tick_due_at = self._clock.now() + delay_s
            self.call_later(delay_s, self._handle_tick)

    def _check_silence(self, view: PipelineView, now: float) -> float:
        """Return when to look at `view` again. Shortly before it counts as silent, ask its standbys for progress."""
        remaining_s = view.check_silence(now)
        if not (view.attempt_ids and self._node.intervals.other_s):
            return remaining_s
        if not view.is_unresponsive and remaining_s > (lead_s := CHECK_INTERVAL_S / 4) + CHECK_INTERVAL_S / 10:
            return remaining_s - lead_s
        for attempt in self._table.list_attempts(view):
            for other in attempt.stream.pool.list_located(attempt.stream.locations):
                if not other.is_subscribed:
                    self._request_status(other)
        return remaining_s

    def _handle_silence(self, view: PipelineView, fault: recovery.Fault, now: float) -> float:
        """Return when to look at `view` again: soon, while streams that are not yet overdue lack a hedge."""
        if view.has_timed_out(now) or self._is_dead(view.head.node_id):
            self._abandon_pipeline(view, AttemptReason.SILENCE)
        elif view.attempt_ids and any(map(self._is_dead, view.location)):  # Its statuses may still call it ready.
            self._replace_lost_attempts(view, AttemptReason.SILENCE)
        table = self._table
        for attempt in table.list_attempts(view):
            if attempt is attempt.stream.hedge:
                attempt.stream.record_loss(attempt, now)
                table.close_attempt(attempt)
            else:
                table.apply_decision(attempt.stream, recovery.decide_hedge(attempt, fault, now))
        is_recent = now - view.progress_at < view.get_silence_timeout(now) + 2 * view.token_time_s
        is_unhedged = any(attempt.stream.hedge is None for attempt in table.list_attempts(view))
        return view.token_time_s / 10 if is_recent and is_unhedged else math.inf

    def _is_dead(self, node_id: NodeId) -> bool:
        record = self.system.membership.get_member(node_id)
        return record is not None and not record.is_live

    def _check_streams(self, now: float, elapsed_s: float) -> None:
        table, detached = self._table, defaultdict[ModelPool, list[Stream]](list)
        if is_rebalancing := now >= self._rebalance_at:
            self._rebalance_at = math.inf
        steady_until, steady_version = self._steady_period
        if is_complete := is_rebalancing or now >= steady_until or self._node.index.version != steady_version:
            self._steady_period = now + settings.STEADY_CHECK_INTERVAL_S, self._node.index.version
        for stream in self.streams:
            if stream.check_client(now) and stream.attempt is not None:
                table.send_credits(stream.attempt.view)
            if stream.is_detached:
                detached[stream.pool].append(stream)
        streams = [stream for stream in self.streams if is_complete or not stream.is_steady(now)]
        membership, has_losses = self.system.membership, any(stream.history.losses for stream in streams)
        mass_loss_times = list_mass_losses(membership, self.views.values()) if has_losses else []
        for stream in streams:
            stream.check_crashes(membership, mass_loss_times, now)
            if (attempt := stream.attempt) and not attempt.view.is_unresponsive:
                if attempt.has_token or not stream.token_ids:
                    table.update_standbys(attempt, is_rebalancing=is_rebalancing)
                table.query_missing_tokens(attempt)
                if stream.hedge is not None:
                    table.apply_decision(stream, recovery.decide_hedge_result(attempt, stream.hedge, now))
        for candidates in detached.values():
            unfinished = [stream for stream in candidates if not stream.is_stopped]
            for stream, action in decide_preemptions(unfinished, now) if unfinished else ():
                table.apply_decision(stream, Decision(action))
        table.route_streams(streams)
        for view, peers in itertools.chain.from_iterable(map(recovery.iterate_peers, self._pools.values())):
            attempts = [attempt for attempt in table.list_attempts(view) if attempt.stream.hedge is None]
            for attempt, decision in recovery.decide_moves(view, attempts, peers, now):
                table.apply_decision(attempt.stream, decision)
        for stream in streams:
            if not stream.is_stopped:
                stream.advance_timers(now, elapsed_s)

    def _renew_attempts(self) -> None:
        """Send credits, follow the entry nodes of this site, and forget the first stages that have gone."""
        self._node.record_token_rate(self._token_count / CREDIT_INTERVAL_S)
        self._token_count, entries = 0, self.system.membership.get_members(ENTRY_ROLE)
        peer_ids = {item.node_id for item in entries if item.is_live and item.site == self._node.site}
        self._node.set_rank(
            sum(node_id < self.address.node_id for node_id in peer_ids), len(peer_ids | {self.address.node_id})
        )
        for view in self._node.index.used:
            self._table.send_credits(view)
            granted, intervals = view.status.intervals, self._node.intervals
            if granted.prefers_slots != intervals.prefers_slots or not granted.is_close_to(intervals):
                self._request_status(view)
        for view in self._link_rotation.pop_views(round(SAMPLE_SIZE * CREDIT_INTERVAL_S / CHECK_INTERVAL_S)):
            if self._registry.resolve_name(str(StageName(view.status.pipeline, 0))) == view.head:
                self._check_link(view)
            is_member = self.system.membership.get_member(view.head.node_id) is not None
            if view.check_absence(is_member, self._clock.now()):
                del self.views[view.head]
                self._node.index.remove_view(view, view.wiring.fingerprint)
                self.get_pool(view.wiring.fingerprint).update_views()
                self.demonitor(view.head)

    def _abandon_pipeline(self, view: PipelineView, reason: AttemptReason) -> None:
        view.set_unready()
        self._replace_lost_attempts(view, reason)

    def _replace_lost_attempts(self, view: PipelineView, reason: AttemptReason) -> None:
        attempts = self._table.list_attempts(view)
        for attempt in attempts:
            attempt.stream.record_loss(attempt, self._clock.now())
        self._table.replace_attempts(attempts, reason)
