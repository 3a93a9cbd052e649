"""The entry node's actor that runs streams as attempts on pipelines, and follows the state of each pipeline."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import Any

from stagewire.actor import Actor, ActorAddress, ActorSystem
from stagewire.config import Config
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler.admission import AdmissionController, create_refusal
from stagewire.entry.scheduler.attempts import CREDIT_TOKENS, AttemptTable
from stagewire.entry.scheduler.detached import RECONNECT_TIME_S, abandon_oldest, schedule_detached
from stagewire.entry.scheduler.failover import FailoverPolicy
from stagewire.entry.scheduler.locations import LocationIndex
from stagewire.entry.scheduler.migration import MigrationPolicy
from stagewire.entry.scheduler.models import ServedModel
from stagewire.entry.scheduler.outage_cost import OutageCostTable
from stagewire.entry.scheduler.pipeline_report import summarize_pipelines
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.reasons import AttemptReason
from stagewire.entry.scheduler.reservation import reserve_pipeline
from stagewire.entry.scheduler.router import Router
from stagewire.entry.scheduler.stream import Stream, StreamListener
from stagewire.entry.scheduler.token_recovery import list_found_tokens, query_missing_tokens
from stagewire.entry.scheduler.waiting_prompts import CountWaitingPrompts, WaitingPromptCount, WaitingPrompts
from stagewire.entry.stall_timer import StallTimer
from stagewire.entry.tenancy.fair_share import UsageTable
from stagewire.entry.tenancy.peer_exchange import PeerExchange
from stagewire.entry.tenancy.stream_shares import KeyStreams
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import (
    AttemptEnded,
    EndReason,
    PipelineStatus,
    PrefixReused,
    Token,
    Tokens,
    TokensFound,
    WiringAnnouncement,
)
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID, StageName
from stagewire.pipeline.summary import PipelineSummary
from stagewire.registry import Registry

CHECK_INTERVAL_S = NOTICEABLE_DELAY_S
SILENT_TICK_INTERVAL_S = NOTICEABLE_DELAY_S / 10  # While a silent pipeline has attempts that are not yet hedged.
TICK_DELAY_WEIGHT = 1 / 8
CREDIT_INTERVAL_S = 1.0
STATUS_TIMEOUT_S = 5.0  # A pipeline whose first stage sends nothing for this long is no longer ready.
# After a long suspension, membership briefly lacks live members. A first stage would not announce its wiring again.
VIEW_RETENTION_S = 60.0
# Large KV copies move to their new partners once no further pipeline has become ready for this long (S8).
REBALANCE_DELAY_S = 5.0

_ATTEMPT_REASONS = {
    EndReason.NOT_READY: AttemptReason.PIPELINE_BROKEN,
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
        AttemptEnded,
        CountWaitingPrompts,
    )

    def __init__(self, system: ActorSystem, registry: Registry, models: Sequence[ServedModel], config: Config) -> None:
        super().__init__(system, DISPATCHER_ACTOR_ID)
        self.fingerprints, backend = [model.backend.fingerprint for model in models], models[0].backend
        self.stall_timeout_s = config.entry.stall_timeout_s
        self.streams: dict[Stream, None] = {}
        self.router = Router(system.environment.random)
        self._clock = system.environment.clock
        self._registry = registry
        self._stage_count = config.model.stage_count
        self._table = AttemptTable(self, self.router, config.entry)
        self.attempts = self._table.attempts
        self.recent_failovers = self._table.recent_failovers
        self._usage = UsageTable()
        self._admission = AdmissionController(config.entry, self._usage)
        self.stream_shares = self._admission.stream_shares
        self._locations = LocationIndex(registry, self._stage_count)
        self._reserved_streams: dict[str, Stream] = {}  # By request id, until `start_stream`.
        self._outage_costs = defaultdict[str, OutageCostTable](lambda: OutageCostTable(backend, config.compute))
        self._waiting_prompts = WaitingPrompts(self, self.streams)
        self._failover = FailoverPolicy(self.router, self._table, self._clock)
        self._migration = MigrationPolicy(self.router, self._table, self._failover)
        self._unchecked_s = 0.0
        self._rebalance_at = math.inf
        self._ticked_at = self._tick_due_at = self._clock.now()
        self.call_later(0, self._handle_tick)
        self.call_every(CREDIT_INTERVAL_S, self._renew_attempts)

    async def reserve_capacity(self, record: RequestRecord, entry_count: int) -> None:
        """Raise `OverloadedError` unless the new request may start. `start_stream` must follow without a wait."""
        stream = self._create_stream(record, (), Checkpoint())
        try:
            if stream.is_encodable and (views := self.router.list_alternatives(stream)):
                self._admission.check_request(record, views)
                await reserve_pipeline(stream, self.router, self._admission, self._table, self._clock)
            was_admitted = stream.is_isolated or stream.history.is_suspended  # And its attempt has already failed.
            if stream.attempt is None and not was_admitted:
                self._check_outage(record, stream.block_count, entry_count, 0)  # Before other nodes can count it.
                remote_count = await self._waiting_prompts.count_remote_positions(stream)
                self._check_outage(record, stream.block_count, entry_count, remote_count)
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
            abandon_oldest(self.streams, record, self._usage.get_user_usage(record).detached_count, self._clock.now())
            if stream.attempt is not None:
                self._table.record_start(stream.attempt)
        else:
            stream = self._create_stream(record, token_ids, checkpoint)
        stream.attach_listener(listener, stall_timer)
        if len(token_ids) >= record.sampling.max_tokens:
            self.call_later(0, stream.check_length)
        else:
            self.streams[stream] = None
            self._admission.update_usage(stream)
            self._failover.route_stream(stream)
        return stream

    def share_usage(self, exchange: PeerExchange) -> None:
        """Exchange stream counts with the other entry nodes, so that fair shares apply to the whole cluster."""
        topic = exchange.register_topic("stream_counts", list[KeyStreams], self.stream_shares.count_local_streams)
        self.stream_shares.list_peer_reports = lambda: topic.get_peer_reports().values()

    def has_usable_pipeline(self, fingerprint: str) -> bool:
        """Return whether a ready pipeline is neither silent nor draining."""
        return bool(self.router.list_usable(fingerprint))

    def has_ready_pipeline(self, fingerprint: str | None = None) -> bool:
        fingerprints = self.fingerprints if fingerprint is None else [fingerprint]
        return any(view.can_serve(each) for view in self.router.views.values() for each in fingerprints)

    def estimate_first_token(self, fingerprint: str, position_count: int) -> float | None:
        """Return the seconds until a prompt that overtakes nothing would have a token, or None with no pipeline."""
        times = (
            (view.backlog_count + position_count) * view.position_time_s + view.next_token_time_s
            for view in self.router.list_usable(fingerprint)
        )
        return min(times, default=None)

    def count_streams(self, fingerprint: str) -> int:
        return sum(stream.record.fingerprint == fingerprint for stream in self.streams)

    def describe_pipelines(self) -> list[PipelineSummary]:
        return summarize_pipelines(self._registry, self.router.views, self._stage_count, self.fingerprints)

    def get_statistics(self) -> dict[str, float]:
        return {
            **self._table.counters,
            "pipelines_ready": sum(view.is_ready for view in self.router.views.values()),
        }

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        match message:
            case Tokens():
                if view := self.router.views.get(sender):
                    view.record_progress(self._clock.now())
                self._handle_tokens(message.tokens)
            case TokensFound():
                self._handle_found_tokens(sender, message)
            case PipelineStatus():
                self._handle_status(self._get_view(sender, message.pipeline), message)
            case WiringAnnouncement():
                view = self._get_view(sender, message.pipeline)
                view.record_wiring(message)
                self._locations.record_wiring(message.pipeline, view.location)
            case PrefixReused():
                if attempt := self.attempts.get(message.attempt_id):
                    attempt.stream.record_start(attempt, message.position_count)
            case AttemptEnded():
                self._handle_attempt_end(message)

    async def handle_call(self, sender: ActorAddress, message: CountWaitingPrompts) -> WaitingPromptCount:
        return self._waiting_prompts.count_local_positions(message)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        if view := self.router.views.get(address):
            view.link.record_loss()
            self._abandon_pipeline(view, AttemptReason.LINK_LOST)

    def _create_stream(self, record: RequestRecord, token_ids: Sequence[int], checkpoint: Checkpoint) -> Stream:
        stream = Stream(record, token_ids, checkpoint, self._remove_stream, self._clock.now())
        self._locations.locate_blocks(stream, checkpoint)
        return stream

    def _finish_reservation(self, stream: Stream) -> None:
        if self._reserved_streams.get(stream.record.request_id) is stream:
            del self._reserved_streams[stream.record.request_id]
        if stream.is_reserving:
            stream.stop()
        tokens, stream.early_tokens = stream.early_tokens, []
        self._handle_tokens(tokens)

    def _check_outage(self, record: RequestRecord, block_count: int, entry_count: int, remote_count: int) -> None:
        """The pipeline that returns may be the slowest, and may have lost every block.

        The other entry nodes have at least `remote_count` waiting positions, and are assumed to be as busy as this one.
        """
        streams = (stream for stream in self.streams if stream.record.fingerprint == record.fingerprint)
        paused = [stream for stream in streams if stream.detached_since is None]
        costs = self._outage_costs[record.fingerprint]
        local_count = sum(stream.position_count for stream in paused)
        waiting_count = max(entry_count * local_count, local_count + remote_count)
        position_count = waiting_count + len(record.prompt_ids)
        cost, stream_count = costs.get_worst_cost(), entry_count * len(paused) + 1
        paused_s, token_s = position_count * cost.position_s, stream_count * cost.token_s
        self._admission.check_paused_request(record, paused_s, token_s, len(paused), waiting_count)
        if not costs.has_blocks(costs.estimate_used_blocks(paused, entry_count), block_count):
            raise create_refusal(
                f"no pipeline is ready, and the waiting requests leave no {block_count} free KV blocks"
            )

    def _get_view(self, head: ActorAddress, pipeline: int) -> PipelineView:
        view = self.router.views.get(head)
        if view is None:
            wiring, now = WiringAnnouncement(pipeline, -1, "", "", []), self._clock.now()
            view = self.router.views[head] = PipelineView(head, PipelineStatus(pipeline, 0), wiring, now, now)
            self.monitor(head)
        return view

    def _handle_tokens(self, tokens: list[Token]) -> None:
        now = self._clock.now()
        for token in tokens:
            attempt_id, index, token_id, logprobs = token
            if (attempt := self.attempts.get(attempt_id)) is None:
                continue
            stream = attempt.stream
            if stream.is_reserving or stream.early_tokens:
                stream.early_tokens.append(token)
                continue
            if index > len(stream.token_ids):
                self._handle_attempt_end(AttemptEnded(attempt_id, EndReason.GAP))
                continue
            if attempt.token_limit - index < CREDIT_TOKENS // 2:
                self._table.send_credits(attempt.view)
            if stream.hedge is not None and index == len(stream.token_ids):  # The first new token decides.
                if attempt is stream.hedge:
                    self._table.promote_attempt(attempt)
                else:
                    self._table.close_attempt(stream.hedge)
            attempt.has_token = True
            try:
                stream.accept_token(index, token_id, logprobs, now)
            except Exception as error:
                self._table.fail_stream(stream, error)
            if attempt is stream.attempt:
                if not index:
                    self._admission.update_usage(stream)
                if attempt.move_target is not None:
                    self._migration.handle_token(attempt)

    def _handle_found_tokens(self, stage: ActorAddress, answer: TokensFound) -> None:
        """The stream continues after them in a new attempt, preferably where their KV blocks are."""
        attempt = self.attempts.get(answer.attempt_id)
        if attempt is None or answer.start_index + len(answer.token_ids) <= len(attempt.stream.token_ids):
            return
        self._handle_tokens(list_found_tokens(answer))
        if answer.attempt_id in self.attempts:
            views = (view for view in self.router.views.values() if view.is_ready and stage in view.wiring.members)
            self._failover.replace_attempts([attempt], AttemptReason.TAKEOVER, next(views, None))

    def _handle_status(self, view: PipelineView, status: PipelineStatus) -> None:
        view.link.start_check(self, view.head.node_id)
        status.is_ready &= view.link.is_usable
        was_ready = view.is_ready
        if status.epoch != view.status.epoch or not status.is_ready:
            self._abandon_pipeline(view, AttemptReason.PIPELINE_BROKEN)
        view.record_status(status, self._clock.now())
        self._locations.record_prefixes(status.prefix_hashes, view.location)
        if view.is_ready:
            self._outage_costs[view.wiring.fingerprint].record_status(status, view.received_at)
        if view.is_ready and not was_ready:
            self._rebalance_at = view.received_at + REBALANCE_DELAY_S
            self._failover.route_streams(self.streams)

    def _handle_attempt_end(self, message: AttemptEnded) -> None:
        if (attempt := self.attempts.get(message.attempt_id)) is None:
            return
        if message.reason is EndReason.NOT_READY:
            self._abandon_pipeline(attempt.view, AttemptReason.PIPELINE_BROKEN)
            return
        if (reason := _ATTEMPT_REASONS.get(message.reason)) is None:
            attempt.stream.record_failure(attempt.view, message.reason, message.positions)
        self._failover.replace_attempts([attempt], reason or AttemptReason.ATTEMPT_FAILED)

    def _handle_tick(self) -> None:
        now = self._clock.now()
        # While this process was suspended or busy, it could not have heard a pipeline.
        late_s, delay_s = max(0.0, now - self._tick_due_at), CHECK_INTERVAL_S
        self._unchecked_s += now - self._ticked_at - max(0.0, late_s - CHECK_INTERVAL_S)
        self._ticked_at = now
        # The cap keeps a single pause from counting as starvation.
        self.router.tick_delay_s += (min(late_s, 2 * CHECK_INTERVAL_S) - self.router.tick_delay_s) * TICK_DELAY_WEIGHT
        try:
            for view in self.router.views.values():
                view.progress_at, view.received_at = (
                    min(now, view.progress_at + late_s),
                    min(now, view.received_at + late_s),
                )
                if view.is_ready and now - view.progress_at >= NOTICEABLE_DELAY_S - delay_s:
                    remaining_s = view.progress_at + view.get_silence_timeout(now) - now
                    view.is_late |= remaining_s <= 0
                    if view.attempt_ids and not view.is_late:
                        delay_s = min(delay_s, max(remaining_s, SILENT_TICK_INTERVAL_S))
            for view in [view for view in self.router.views.values() if view.is_late and view.is_ready]:
                delay_s = min(delay_s, self._handle_silence(view, now))
            if self._unchecked_s >= CHECK_INTERVAL_S * 0.9:
                elapsed_s, self._unchecked_s = self._unchecked_s, 0.0
                self._check_streams(now, elapsed_s)
        finally:
            self._tick_due_at = self._clock.now() + delay_s
            self.call_later(delay_s, self._handle_tick)

    def _handle_silence(self, view: PipelineView, now: float) -> float:
        """Return when to look at `view` again."""
        if now - view.progress_at > STATUS_TIMEOUT_S and now - view.received_at > STATUS_TIMEOUT_S:
            self._abandon_pipeline(view, AttemptReason.SILENCE)
        self._failover.hedge_attempts(view, now)
        is_recent = now - view.progress_at < view.get_silence_timeout(now) + 2 * view.token_time_s
        is_unhedged = any(attempt.stream.hedge is None for attempt in self._table.list_attempts(view))
        return max(SILENT_TICK_INTERVAL_S, view.token_time_s / 10) if is_recent and is_unhedged else CHECK_INTERVAL_S

    def _check_streams(self, now: float, elapsed_s: float) -> None:
        detached: defaultdict[str, list[Stream]] = defaultdict(list)
        if is_rebalancing := now >= self._rebalance_at:
            self._rebalance_at = math.inf
        for stream in list(self.streams):
            if stream.history.losses:
                stream.check_crashes(self.system.membership, now)
            if stream.needs_priority != (stream.detached_since is None):
                stream.detached_since, stream.is_parked = None if stream.needs_priority else now, False
                stream.is_preemptible = not stream.needs_priority
                self._admission.update_usage(stream)
                if stream.attempt is not None:
                    self._table.send_credits(stream.attempt.view)
            if stream.detached_since is None and now - stream.orphaned_at > RECONNECT_TIME_S:
                stream.orphaned_at = -math.inf  # Its client has resumed.
            if (attempt := stream.attempt) and not attempt.view.is_late:
                if attempt.has_token or not stream.token_ids:
                    self._table.update_standbys(attempt, is_rebalancing=is_rebalancing)
                if stream.missing_token_count:
                    query_missing_tokens(self, self.router, attempt)
                if stream.hedge is not None:
                    self._failover.resolve_hedge(attempt, stream.hedge, now)
            if stream.detached_since is not None:
                detached[stream.record.fingerprint].append(stream)
        for streams in detached.values():
            schedule_detached(streams, self.router, self._table, self._failover, now)
        self._failover.route_streams(self.streams)
        self._migration.check_attempts(now)
        for stream in list(self.streams):
            stream.advance_timers(now, elapsed_s, self._is_stalled(stream))

    def _is_stalled(self, stream: Stream) -> bool:
        """Return whether no pipeline advances the stream or the work ahead of it (I9)."""
        if stream.attempt is None and stream.is_withheld:
            return not self.router.list_alternatives(stream)
        return not any(attempt and attempt.is_advancing for attempt in (stream.attempt, stream.hedge))

    def _renew_attempts(self) -> None:
        """Send credits, and forget the first stages that have gone."""
        now = self._clock.now()
        for view in list(self.router.views.values()):
            self._table.send_credits(view)
            if self._registry.resolve_name(str(StageName(view.status.pipeline, 0))) == view.head:
                view.link.start_check(self, view.head.node_id)
            is_unused = not view.attempt_ids and now - view.received_at > STATUS_TIMEOUT_S
            is_absent = is_unused and not self.system.membership.get_member(view.head.node_id)
            view.absent_s = view.absent_s + CREDIT_INTERVAL_S if is_absent else 0.0
            if view.absent_s >= VIEW_RETENTION_S:
                del self.router.views[view.head]
                self.demonitor(view.head)

    def _abandon_pipeline(self, view: PipelineView, reason: AttemptReason) -> None:
        view.status.is_ready = False
        attempts = self._table.list_attempts(view)
        for attempt in attempts:
            attempt.stream.record_loss(attempt, self._clock.now())
        self._failover.replace_attempts(attempts, reason)

    def _remove_stream(self, stream: Stream) -> None:
        self.streams.pop(stream, None)
        self._admission.update_usage(stream)
        self._table.close_attempts(stream)
