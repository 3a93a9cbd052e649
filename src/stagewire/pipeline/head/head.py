"""The duties of a pipeline's first stage: it paces heartbeats, and reports their results to entry nodes."""

import math

import msgspec

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S, PipelineCost
from stagewire.pipeline.execution.stage_report import StageReporter
from stagewire.pipeline.head.attempt_table import HeadAttemptTable
from stagewire.pipeline.head.batcher import MicroBatcher
from stagewire.pipeline.head.cost_tracker import CostTracker
from stagewire.pipeline.head.draft_planner import DraftPlanner
from stagewire.pipeline.head.status_publisher import StatusPublisher
from stagewire.pipeline.messages import (
    AttemptEnded,
    CloseAttempt,
    EndReason,
    FindTokens,
    OpenAttempt,
    PipelineStatus,
    RequestStatus,
    RingReport,
    WiringAnnouncement,
)
from stagewire.pipeline.priority import Priority
from stagewire.pipeline.stage_messages import StageFailed
from stagewire.pipeline.wiring.coordinator import WiringCoordinator
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.pipeline.wiring.messages import Heartbeat
from stagewire.pipeline.wiring.participant import WiringParticipant
from stagewire.transport.interface import NodeId, Timer

BUSY_INTERVAL_S = NOTICEABLE_DELAY_S
IDLE_INTERVAL_S = 0.5
MIN_INTERVAL_S = 0.005  # Between the first heartbeats of an epoch.


class PipelineHead:
    def __init__(
        self,
        context: StageContext,
        participant: WiringParticipant,
        reporter: StageReporter,
        pipeline: int,
        dispatchers: dict[NodeId, ActorAddress],
    ) -> None:
        self.coordinator = WiringCoordinator(context, participant, pipeline, self._start_epoch)
        self.table: HeadAttemptTable | None = None  # From the first heartbeat of an epoch that returns.
        self.archive = reporter.worker.table.archive  # It outlasts a change of this node's stage index.
        self._context = context
        self._clock = context.environment.clock
        self._reporter = reporter
        self._publisher = StatusPublisher(context.actor, dispatchers)
        self._status = PipelineStatus(pipeline, 0)
        self._is_status_scheduled = False
        self._committed_at = self._returned_at = self._advanced_at = -math.inf
        self._costs = self._create_tracker()
        self._interval_s = IDLE_INTERVAL_S
        self._timer: Timer = context.actor.call_later(IDLE_INTERVAL_S, self._handle_timer)

    def stop(self) -> None:
        self._timer.cancel()
        self._publisher.stop()
        self.coordinator.stop()

    def open_attempt(self, entry: ActorAddress, request: OpenAttempt) -> None:
        context = self._context
        self._publisher.record_attempt(entry.node_id, request.number)
        is_current = context.fence.check_epoch(request) and request.fingerprint == context.backend.fingerprint
        if self.table is None or not is_current or not self._status.is_ready:
            context.actor.send(entry, AttemptEnded(request.spec.attempt_id, EndReason.NOT_READY))
            return
        was_idle = not self.table.attempts
        self.table.open_attempt(entry, request)
        self.schedule_status()
        if was_idle and self._interval_s > BUSY_INTERVAL_S:
            self._handle_timer()

    def close_attempt(self, entry: ActorAddress, message: CloseAttempt) -> None:
        if self.table is None:
            self.archive.remove_attempt(message.attempt_id)
            return
        was_busy = bool(self.table.attempts)
        self.table.close_attempt(entry, message)
        if was_busy and not self.table.attempts:
            self.schedule_status()

    def find_tokens(self, entry: ActorAddress, query: FindTokens) -> None:
        if answer := self.archive.find_tokens(query, self.table.attempts.values() if self.table else ()):
            self._context.actor.send(entry, answer)

    def request_status(self, entry: ActorAddress, request: RequestStatus) -> None:
        self._publisher.record_request(entry, request.intervals)
        self._publish_status()

    def handle_epoch_end(self) -> None:
        self._set_unready()
        self.table = self._publisher.announcement = None
        self._status.failures, self._status.blocked_link = {}, None
        self._publish_status()

    def handle_loss(self, address: ActorAddress) -> None:
        self._publisher.handle_loss(address.node_id)
        if self.table is not None:
            self.table.remove_entry(address)

    def remove_entry(self, node_id: NodeId) -> None:
        self._publisher.remove_entry(node_id)

    def handle_stage_failure(self, sender: ActorAddress, message: StageFailed) -> None:
        if self._context.fence.check_epoch(message):
            self._status.failures[message.stage] = message.reason
            self._set_unready()
            self._publish_status()

    def handle_heartbeat(self, wiring: Wiring, heartbeat: Heartbeat) -> None:
        """Process a heartbeat that has passed every stage."""
        status, report, is_first = self._status, heartbeat.report, self.table is None
        round_trip_s, now = self.coordinator.complete_heartbeat(heartbeat), self._clock.now()
        elapsed_s, self._returned_at = min(now - self._returned_at, 2 * IDLE_INTERVAL_S), now
        # Heartbeats can miss a stage's repeated pauses. A stream waits out all of each, which is twice the mean wait.
        round_trip_s = max(round_trip_s, 2 * sum(speed.wait_s for speed in report.stage_speeds))
        self._costs.record_heartbeat(report.cost, round_trip_s, elapsed_s, is_ready=status.is_ready)
        self._costs.record_repeated_pauses(2 * sum(speed.repeated_wait_s for speed in report.stage_speeds))
        if self.table is None:
            self.table = self._create_table(wiring, report)
        batcher = self.table.batcher
        has_backlog = batcher.prompts.has_backlog
        self._costs.record_prefill(batcher.finished_count, has_backlog, elapsed_s, batcher.oldest_chunk_size)
        status.cost = self.table.batcher.cost = self._costs.cost
        self.table.batcher.drafts.is_supported = report.verifies_drafts
        self.table.batcher.update_plan()
        self.table.batcher.send_batches()
        status.is_draining, status.interval_s = heartbeat.is_draining, heartbeat.interval_s
        status.failures, status.blocked_link = report.failures, report.blocked_link
        status.uncopied_request_ids, status.kv_usage = report.uncopied_request_ids, report.kv_usage
        status.unreachable_standby_ids = report.unreachable_standby_ids
        status.stage_speeds = report.stage_speeds if len(report.stage_speeds) == len(wiring.members) else []
        is_working = report.are_links_verified and not report.failures and report.blocked_link is None
        if is_working and heartbeat.lease_count == len(wiring.members):
            status.is_ready = True
            self.coordinator.clear_failures()
        else:
            self._set_unready()
        self._publish_status(is_advancing=not report.is_stalled)
        if is_first:  # The other stages get their leases from the second heartbeat.
            self._handle_timer()

    def _create_tracker(self) -> CostTracker:
        return CostTracker(self._context.backend.activation_bytes, self._context.backend.kv_bytes_per_token)

    def _create_table(self, wiring: Wiring, report: RingReport) -> HeadAttemptTable:
        context, sampling_fields = self._context, frozenset(report.sampling_fields or ())
        fingerprint, site = context.backend.fingerprint, context.membership.local_record.site
        self._publisher.announcement = WiringAnnouncement(
            wiring.pipeline, wiring.epoch, fingerprint, site, wiring.members, sampling_fields
        )
        worker = self._reporter.worker
        drafts = DraftPlanner(context.actor, context.config.stage.max_draft_tokens, worker)
        batcher = MicroBatcher(self._clock, wiring, report.cost, worker.accept_batch, drafts)
        table = HeadAttemptTable(context, wiring, batcher, self.archive)
        table.outbox.intervals = self._publisher.intervals
        return table

    def _set_unready(self) -> None:
        self._status.is_ready = False
        if self.table is not None:
            self.table.end_attempts()

    def _start_epoch(self) -> None:
        if wiring := self._context.fence.wiring:
            self._status, self._committed_at = PipelineStatus(wiring.pipeline, wiring.epoch), self._clock.now()
            self._costs = self._create_tracker()
            self._handle_timer()

    def _handle_timer(self) -> None:
        # A slow ring gets fewer heartbeats, because its cores may be saturated (S8).
        busy_interval_s = min(max(BUSY_INTERVAL_S, 2 * self._status.ring_time_s), IDLE_INTERVAL_S)
        interval_s = busy_interval_s if self.table and self.table.attempts else IDLE_INTERVAL_S
        # The interval doubles from the start of an epoch, whose links are being verified and measured.
        age_s = max(self._clock.now() - self._committed_at, self._status.ring_time_s, MIN_INTERVAL_S)
        self._interval_s = min(interval_s, age_s)
        self._timer.cancel()
        self._timer = self._context.actor.call_later(self._interval_s, self._handle_timer)
        self.coordinator.check_progress()
        if self.table is not None:
            self.table.check_deadlines()
        if wiring := self._context.fence.wiring:
            report = self._create_report()
            self._reporter.update_report(wiring, report, self._interval_s)
            self.coordinator.send_heartbeat(wiring, self._interval_s, report)
        else:
            self._publish_status()

    def _create_report(self) -> RingReport:
        stage_count = self._context.config.model.stage_count
        if self.table is None:
            queue_delay_s = NOTICEABLE_DELAY_S / stage_count
            return RingReport(queue_delay_s, NOTICEABLE_DELAY_S, False, PipelineCost(), self._reporter.sampling_fields)
        batcher, cost = self.table.batcher, self._status.cost
        # Rows are copied one by one if computing them again would take longer than a token, and a user would notice it.
        replay_s = BLOCK_POSITIONS * cost.total.position_s
        is_slow = replay_s > max(batcher.token_time_s, NOTICEABLE_DELAY_S / 4)
        copies_rows = is_slow and cost.row_copy_s < cost.predict_position_time()
        # Otherwise a failover replays half a block on average, and a later copy adds a quarter of that.
        block_interval_s = max(batcher.token_time_s * BLOCK_POSITIONS / 4, NOTICEABLE_DELAY_S / 2)
        copy_interval_s = batcher.token_time_s / 2 if copies_rows else block_interval_s
        return RingReport(
            batcher.prompts.get_token_slack() / 2 / stage_count,
            copy_interval_s,
            copies_rows,
            PipelineCost(ring_time_s=cost.ring_time_s),
        )

    def schedule_status(self) -> None:
        if not self._is_status_scheduled:
            self._is_status_scheduled = True
            self._context.actor.call_later(0, self._publish_scheduled_status)

    def _publish_scheduled_status(self) -> None:
        self._is_status_scheduled = False
        self._publish_status()

    def _publish_status(self, *, is_advancing: bool = False) -> None:
        table = self.table
        self._advanced_at = self._clock.now() if is_advancing else self._advanced_at
        status = msgspec.structs.replace(
            self._status,
            is_advancing=is_advancing,
            blocked_link=self._status.blocked_link or self.coordinator.blocked_link,
            refusal=self.coordinator.refusal,
            unreachable_id=self.coordinator.unreachable_id,
        )
        if table is None:
            self._publisher.publish_status(status, None, (), self._advanced_at)
            return
        status.prefills, status.free_block_count = table.list_prefills(), table.count_free_blocks()
        status.detached_reservation = table.compute_detached_reservation()
        status.other_sequence_count, status.idle_attempt_ids = len(table.attempts), table.list_idle_attempts()
        status.prefixes, table.prefixes, status.finished_count = table.prefixes, [], table.batcher.finished_count
        counters = self._reporter.worker.table.draft_counters
        status.draft_counts = counters.draft_count, counters.accepted_count
        status.running_prefixes = table.list_running_prefixes()
        progress_at = max(self._advanced_at, table.outbox.progress_at)
        classed = [attempt for attempt in table.attempts.values() if attempt.priority is not Priority.DEFAULT]
        self._publisher.publish_status(status, table.outbox, classed, progress_at)
