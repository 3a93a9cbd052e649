"""On the first stage: sends each entry node the pipeline's newest status, as often as that node has asked."""

import math
from collections import Counter, deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from stagewire.actor import Actor, ActorAddress
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.head.token_outbox import TokenOutbox
from stagewire.pipeline.messages import CachedPrefix, PipelineStatus, StatusIntervals, WiringAnnouncement
from stagewire.pipeline.names import DISPATCHER_ACTOR_ID
from stagewire.pipeline.priority import Priority
from stagewire.transport.interface import NodeId

MAX_KEPT_PREFIXES = 1024


@dataclass(slots=True)
class _Recipient:
    attempt_number: int = -1
    announcement: WiringAnnouncement | None = None  # The one that it has been sent.
    prefixes: list[CachedPrefix] | None = None  # For its next status. None until it has been sent the kept ones.
    sent_state: object = None  # What its last status said, apart from the load and the progress.
    sent_at: float = -math.inf
    sent_progress_at: float = -math.inf


class StatusPublisher:
    """A change of state reaches every entry node at once. Load and progress wait for the node's interval."""

    def __init__(self, actor: Actor, dispatchers: Mapping[NodeId, ActorAddress]) -> None:
        self.announcement: WiringAnnouncement | None = None
        self.intervals: dict[ActorAddress, StatusIntervals] = {}  # As each entry node has requested them.
        self._actor = actor
        self._clock = actor.system.environment.clock
        self._dispatchers = dispatchers
        self._recipients: dict[NodeId, _Recipient] = {}
        self._requester: ActorAddress | None = None  # The next status answers it, and is not news for the others.
        self._kept_prefixes: deque[tuple[float, CachedPrefix]] = deque(maxlen=MAX_KEPT_PREFIXES)  # With their times.

    def stop(self) -> None:
        self._dispatchers = {}

    def record_attempt(self, node_id: NodeId, number: int) -> None:
        self._get_recipient(node_id).attempt_number = number

    def record_request(self, entry: ActorAddress, intervals: StatusIntervals) -> None:
        """`publish_status` must follow."""
        self.intervals[entry], self._requester = intervals, entry

    def handle_loss(self, node_id: NodeId) -> None:
        if recipient := self._recipients.get(node_id):
            recipient.announcement = recipient.sent_state = None

    def remove_entry(self, node_id: NodeId) -> None:
        self._recipients.pop(node_id, None)
        self.intervals.pop(ActorAddress(node_id, DISPATCHER_ACTOR_ID), None)

    def publish_status(
        self,
        status: PipelineStatus,
        outbox: TokenOutbox | None,
        classed: Sequence[HeadAttempt],
        progress_at: float,
    ) -> None:
        """`status` counts every attempt in `other_sequence_count`. The fields that depend on the recipient change.

        `classed` has the attempts whose class is not the default.
        """
        class_counts = Counter(attempt.priority for attempt in classed)
        own_counts = Counter((reader.entry, attempt.priority) for attempt in classed for reader in attempt.readers)
        now, prefixes, sequence_count = self._clock.now(), status.prefixes, status.other_sequence_count
        kept = [(now, prefix) for prefix in prefixes if prefix.standbys]  # A miss of one of these would be costly.
        state = status.epoch, status.is_ready, status.is_draining, status.blocked_link, status.refusal, *status.failures
        state += tuple(prefix.namespace_hash for prefix in status.running_prefixes)
        requester, self._requester = self._requester, None
        for node_id, dispatcher in self._dispatchers.items():
            recipient, own_count = self._get_recipient(node_id), outbox.attempt_counts[dispatcher] if outbox else 0
            if self.announcement is not None and recipient.announcement is not self.announcement:
                self._announce_wiring(dispatcher, recipient, now)
            if recipient.prefixes is not None:
                recipient.prefixes += prefixes
            intervals = self.intervals.get(dispatcher) or StatusIntervals()
            own_state = state, recipient.attempt_number, own_count > 0
            # After a status that showed old progress, new progress is reported at once.
            elapsed_s = max(now - recipient.sent_at, progress_at - recipient.sent_progress_at)
            interval_s = intervals.subscribed_s if own_count else intervals.other_s
            is_due = dispatcher == requester if requester else elapsed_s >= interval_s
            if not (is_due or kept or own_state != recipient.sent_state):
                continue
            status.attempt_number, status.other_sequence_count = recipient.attempt_number, sequence_count - own_count
            if classed:
                status.other_batch_count, status.other_interactive_count = (
                    max(0, class_counts[priority] - own_counts[dispatcher, priority])
                    for priority in (Priority.BATCH, Priority.INTERACTIVE)
                )
            status.intervals, status.prefixes = intervals, recipient.prefixes or []
            status.progress_age_s = now - progress_at if intervals.other_s else math.inf
            if outbox is not None:
                outbox.flush_held_tokens(dispatcher)
            self._actor.send(dispatcher, status)
            status.prefixes.clear()
            recipient.sent_state, recipient.sent_at, recipient.sent_progress_at = own_state, now, progress_at
            if intervals.other_s and not own_count:  # The jitter spreads the statuses of all pipelines over time.
                max_jitter_s = intervals.other_s if requester else intervals.other_s / 2
                recipient.sent_at -= self._actor.system.environment.random.random() * max_jitter_s
        self._kept_prefixes += kept

    def _get_recipient(self, node_id: NodeId) -> _Recipient:
        if (recipient := self._recipients.get(node_id)) is None:
            recipient = self._recipients[node_id] = _Recipient()
        return recipient

    def _announce_wiring(self, dispatcher: ActorAddress, recipient: _Recipient, now: float) -> None:
        """An entry node that has just started also gets the conversations of the past."""
        assert self.announcement is not None
        self._actor.monitor(dispatcher)
        self._actor.send(dispatcher, self.announcement)
        recipient.announcement, recipient.sent_state = self.announcement, None
        if recipient.prefixes is None:
            lifetimes = ((prefix, prefix.lifetime_s - (now - time)) for time, prefix in self._kept_prefixes)
            recipient.prefixes = [replace(prefix, lifetime_s=time_s) for prefix, time_s in lifetimes if time_s > 0]
