"""An attempt, as the first stage sees it."""

import math
from array import array
from dataclasses import dataclass, field

from stagewire.actor import ActorAddress
from stagewire.pipeline.messages import OpenAttempt, SequenceSpec, compute_queue_offset
from stagewire.pipeline.priority import Priority


@dataclass(slots=True, eq=False)
class Reader:
    """An entry node that receives the tokens of `attempt`, under an attempt id of its own."""

    attempt_id: str
    entry: ActorAddress
    attempt: "HeadAttempt"
    renewed_at: float
    priority: Priority
    is_preemptible: bool
    is_detached: bool


@dataclass(slots=True, eq=False)
class HeadAttempt:
    spec: SequenceSpec
    request: OpenAttempt
    token_limit: int
    opened_at: float
    renewed_at: float  # By any reader, or else when it lost its last one.
    priority: Priority = Priority.DEFAULT
    is_preemptible: bool = False  # It yields its KV capacity at once.
    is_detached: bool = False  # It has no client. Unless it is preemptible, its reservation still limits admission.
    is_reservation_deferred: bool = False  # It is preemptible only because another detached attempt reserves blocks.
    readers: list[Reader] = field(default_factory=list)
    is_overdue: bool = False  # Its stream has waited so long for a token that its input yields to no class.
    is_overlapping: bool = False  # As in `PrefixReused`.
    is_closed: bool = False
    has_token: bool = False
    has_end_token: bool = False
    unopened_count: int | None = None  # Stages that have not opened the sequence. None while it waits for KV.
    opened_stages: set[ActorAddress] = field(default_factory=set)  # Those that `unopened_count` no longer includes.
    stored_prefix: tuple[int, int] | None = None  # The blocks, then the rows, that each of the other stages has.
    inherited_count: float = math.inf  # The blocks that other requests have computed, on each of those stages.
    start_position: int = 0
    sent_position: int = 0
    processed_position: int = 0
    next_token_id: int = 0  # Sampled, and not yet sent.
    draft_ids: list[int] = field(default_factory=list)  # They follow that token, until its lap has finished.
    has_uncommitted_rows: bool = False  # On the stages, from its latest segment.
    is_held: bool = False  # That token waits for credit.
    started_at: float = 0.0  # When it got its KV capacity.
    fetched_at: float = -math.inf  # When a stage last reported that its fetch advances.
    fetch_times: dict[ActorAddress, float] = field(
        default_factory=dict
    )  # The seconds left, of each stage that fetches.
    setup_s: float = 0.0  # For its own fetch and input.
    first_token_at: float = math.inf
    token_ids: "array[int]" = field(default_factory=lambda: array("I"))  # That it has produced.
    logprobs: list[bytes] = field(default_factory=list)  # Of those tokens, if the request asks for them.
    base: "HeadAttempt | None" = None  # Another attempt, whose first `shared_count` positions this one reuses.
    shared_count: int = 0
    awaited_count: int = 0  # The longest prefix of it for which another attempt has waited.

    def set_base(self, base: "HeadAttempt | None", shared_count: int) -> None:
        """Until every stage has opened it, its deadline and its reported work assume that it starts after them."""
        self.base, self.shared_count = base, shared_count if base else 0
        if self.unopened_count != 0:
            self.start_position = self.processed_position = self.shared_count

    def merge_credits(self, now: float) -> None:
        """Call it after each change of `readers`. Without one, it keeps its class and its KV capacity."""
        self.renewed_at = max((reader.renewed_at for reader in self.readers), default=now)
        self.priority = max((reader.priority for reader in self.readers), default=self.priority)
        if self.readers:
            self.is_reservation_deferred = False
            self.is_preemptible = all(reader.is_preemptible for reader in self.readers)
            self.is_detached = all(reader.is_detached for reader in self.readers)

    @property
    def input_priority(self) -> Priority:
        return Priority.INTERACTIVE if self.is_overdue else self.priority

    @property
    def position_count(self) -> int:
        return self.spec.input_count + len(self.token_ids)

    @property
    def output_count(self) -> int:
        """With the tokens of earlier attempts."""
        return self.position_count - self.spec.prompt_count

    @property
    def reserved_block_count(self) -> int:
        return self.spec.count_reserved_blocks(self.position_count)

    @property
    def may_crash_stage(self) -> bool:
        return not self.has_token and self.processed_position < self.request.crash_position

    @property
    def waiting_since(self) -> float:
        """When its request arrived or had its previous token, until this attempt has one."""
        return self.opened_at + self.request.deadline.remaining_s - self.request.deadline.allowed_s

    @property
    def is_replay(self) -> bool:
        return self.spec.input_count > self.spec.prompt_count

    def compute_deadline(self, position_time_s: float) -> float:
        """A prefix that others await is queued as an input of its own, so that they do not wait for its suffix too.

        A detached input joins the queue at `started_at`, because admission has ignored it until then.
        """
        end_position = self.spec.input_count - self.deferred_count
        own_time_s = max(0, end_position - max(self.start_position, self._assumed_position)) * position_time_s
        offset_s = compute_queue_offset(
            own_time_s, self.is_replay, self.request.deadline.was_interrupted, self.input_priority
        )
        due_at = self.opened_at + self.request.deadline.remaining_s
        return (max(due_at, self.started_at) if self.is_detached else due_at) + offset_s

    @property
    def deferred_count(self) -> int:
        """The positions after a prefix that others still await."""
        is_awaited = max(self.processed_position, self._assumed_position) < self.awaited_count
        return self.spec.input_count - self.awaited_count if is_awaited else 0

    @property
    def remaining_count(self) -> int:
        """The positions of its input that have not passed the last stage."""
        return self.spec.input_count - self.processed_position

    @property
    def expected_count(self) -> int:
        """The positions to compute."""
        return self.spec.input_count - max(self.processed_position, self._assumed_position)

    @property
    def is_queued(self) -> bool:
        """Whether its input may precede a new one. That of a detached attempt does not while it waits for KV."""
        return not (self.has_token or (self.is_detached and self.unopened_count is None))

    @property
    def _assumed_position(self) -> int:
        """Until every stage has answered, it counts on the blocks that its entry node expects."""
        return self.spec.stored_count if self.unopened_count != 0 else 0
