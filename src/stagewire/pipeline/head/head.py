"""The duties of a pipeline's first stage: it paces heartbeats and reports their results to entry nodes."""

import msgspec

from stagewire.actor import ActorAddress
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.head.sequencer import Sequencer
from stagewire.pipeline.messages import PipelineStatus, RingReport, WiringAnnouncement
from stagewire.pipeline.timing import predict_token_time
from stagewire.pipeline.wiring.coordinator import WiringCoordinator
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.pipeline.wiring.messages import Heartbeat
from stagewire.pipeline.wiring.participant import WiringParticipant
from stagewire.transport.interface import NodeId, Timer

BUSY_INTERVAL_S = 0.1
IDLE_INTERVAL_S = 0.5
SMOOTHING_WEIGHT = 0.1
IDLE_SMOOTHING_WEIGHT = 0.02  # Lets a pipeline that was slow attract a request again.


class PipelineHead:
    def __init__(
        self,
        context: StageContext,
        participant: WiringParticipant,
        worker: Worker,
        pipeline: int,
        dispatchers: dict[NodeId, ActorAddress],
    ) -> None:
        self.coordinator = WiringCoordinator(context, participant, pipeline, self._start_heartbeats)
        self.sequencer = Sequencer(context, worker, self._shorten_interval)
        self._context = context
        self._dispatchers = dispatchers
        self._kv_capacity = worker.table.manager.capacity
        self._announced: set[NodeId] = set()
        self._status = PipelineStatus(pipeline, 0)
        self._interval_s = IDLE_INTERVAL_S
        self._timer: Timer = context.actor.call_later(IDLE_INTERVAL_S, self._handle_timer)

    def stop(self) -> None:
        self._timer.cancel()
        self.coordinator.stop()

    def handle_epoch_end(self) -> None:
        self.sequencer.discard_attempts()
        self._status.is_ready = False
        self._publish_status()

    def handle_loss(self, address: ActorAddress) -> None:
        self._announced.discard(address.node_id)
        self.sequencer.expire_entry(address)

    def handle_heartbeat(self, wiring: Wiring, heartbeat: Heartbeat) -> None:
        """Process a heartbeat that has completed its lap."""
        status, is_first_lap = self._status, not self.coordinator.has_completed_heartbeat
        ring_time_s = self.coordinator.complete_heartbeat(heartbeat)
        self.sequencer.kv_capacity = heartbeat.report.kv_capacity
        self.sequencer.record_ring_time(ring_time_s)
        status.ring_time_s += (ring_time_s - status.ring_time_s) * (SMOOTHING_WEIGHT if status.is_ready else 1.0)
        status.ring_time_s = min(status.ring_time_s, 2 * ring_time_s)
        status.is_ready = heartbeat.lease_count == len(wiring.members)
        status.is_draining, status.interval_s = heartbeat.is_draining, heartbeat.interval_s
        status.uncopied_request_ids = heartbeat.report.uncopied_request_ids
        if status.is_ready:
            self.coordinator.clear_failures()
        backlog, rate = self.sequencer.list_backlog(), self.sequencer.prefill_queue.rate
        status.backlog_positions, status.longest_positions = sum(backlog), max(backlog, default=0)
        status.position_time_s, status.position_margin_s = rate.position_time_s, rate.margin_s
        if heartbeat.report.is_computing:
            self.sequencer.record_progress()
        self._update_slowdown()
        self._publish_status()
        if is_first_lap:  # The other stages get their leases on the second lap.
            self._handle_timer()

    def _start_heartbeats(self) -> None:
        if wiring := self._context.fence.wiring:
            self._status = PipelineStatus(wiring.pipeline, wiring.epoch)
            self._announced.clear()
            self._handle_timer()

    def _shorten_interval(self) -> None:
        if self._interval_s > BUSY_INTERVAL_S:
            self._handle_timer()

    def _handle_timer(self) -> None:
        self._interval_s = BUSY_INTERVAL_S if self.sequencer.attempts else IDLE_INTERVAL_S
        self._timer.cancel()
        self._timer = self._context.actor.call_later(self._interval_s, self._handle_timer)
        self.coordinator.check_progress()
        self.sequencer.check_deadlines()
        if wiring := self._context.fence.wiring:
            self.coordinator.send_heartbeat(wiring, self._interval_s, RingReport(self._kv_capacity))
        else:
            self._publish_status()

    def _update_slowdown(self) -> None:
        status, measured_s = self._status, self.sequencer.take_mean_token_time()
        if measured_s is not None:
            predicted_s = predict_token_time(self._context.config, len(self.sequencer.attempts), status.ring_time_s)
            sample = min(measured_s / predicted_s, 3 * status.slowdown)  # One pause does not make a pipeline slow.
            status.slowdown += (sample - status.slowdown) * SMOOTHING_WEIGHT
        elif not self.sequencer.attempts:
            status.slowdown += (1.0 - status.slowdown) * IDLE_SMOOTHING_WEIGHT

    def _publish_status(self) -> None:
        context, status = self._context, self._status
        status.blocked_link, status.refusal = self.coordinator.blocked_link, self.coordinator.refusal
        attempt_counts, remaining_counts = self.sequencer.summarize_attempts(status.ring_time_s)
        for node_id, dispatcher in self._dispatchers.items():
            if node_id not in self._announced and (wiring := context.fence.wiring):
                self._announced.add(node_id)
                context.actor.monitor(dispatcher)
                fingerprint, site = context.backend.fingerprint, context.membership.local_record.site
                context.actor.send(
                    dispatcher, WiringAnnouncement(wiring.pipeline, wiring.epoch, fingerprint, site, wiring.members)
                )
            addressed_status = msgspec.structs.replace(
                status,
                other_sequence_count=len(self.sequencer.attempts) - attempt_counts[node_id],
                remaining_counts=remaining_counts.get(node_id, {}),
            )
            context.actor.send(dispatcher, addressed_status)
