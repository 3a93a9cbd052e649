"""The messages between stores. An operation that a store refuses or fails has the reply None."""

import enum

import msgspec

from stagewire.actor import Message
from stagewire.entry.request_log.disk_space import (
    DECISION_RESERVE_FRACTION,
    ERASURE_RESERVE_FRACTION,
    VIEW_CHANGE_RESERVE_FRACTION,
)
from stagewire.entry.request_log.interface import Ballot, StoreId
from stagewire.entry.request_log.old_roster import RosterState
from stagewire.entry.request_log.registers import BodyId, Register, Value
from stagewire.entry.request_log.views import Member, TimedView, View

LOG_ACTOR_ID = "request-log"

RowCursor = tuple[int, int, str]  # State, expiry time and key.
Digests = list[tuple[int, int, int]]  # State, first expiry time of the bucket, and the sum of the rows' hashes.


class Operation(msgspec.Struct, tag=True, array_like=True, gc=False):
    """A store performs it only if `view_id` is the latest view that it knows."""

    group_id: str
    view_id: int

    @property
    def reserve_fraction(self) -> float:
        """How much of a full disk's reserve it may use."""
        return ERASURE_RESERVE_FRACTION

    @property
    def byte_count(self) -> int:
        return 0


class ReadRegister(Operation):
    key: str


class Prepare(Operation):
    key: str
    ballot: Ballot
    is_creation: bool

    @property
    def reserve_fraction(self) -> float:
        return 0.0 if self.is_creation else DECISION_RESERVE_FRACTION


class Accept(Prepare):
    value: Value | None

    @property
    def byte_count(self) -> int:
        return len(self.value.body) if self.value else 0


class Publish(Operation):
    """`value` is decided. It gets a reply other than None only if it is a tombstone, or if `needs_reply` is set."""

    key: str
    value: Value
    needs_reply: bool = False

    @property
    def may_be_deferred(self) -> bool:
        return not (self.needs_reply or self.value.erasure_reason)

    @property
    def reserve_fraction(self) -> float:
        return ERASURE_RESERVE_FRACTION if self.value.erasure_reason else DECISION_RESERVE_FRACTION

    @property
    def byte_count(self) -> int:
        return len(self.value.body)


class ViewChangeOperation(Operation):
    @property
    def reserve_fraction(self) -> float:
        return VIEW_CHANGE_RESERVE_FRACTION


class Vote(ViewChangeOperation):
    """Seal the view and promise `ballot`. Also accept `successor`, if it is set."""

    ballot: Ballot
    successor: View | None = None
    horizon_ms: int = 0  # The one that the proposer plans for the successor.
    fences: list[Register] = []  # Accepted absences. The store drops the values that they outrank.


class StageRows(ViewChangeOperation):
    """Save the undecided rows with which `successor` starts if it is chosen. The store must have the running bodies."""

    successor: View
    registers: list[Register]
    required_digests: Digests = []  # The store must also have these, and so the decided rows that they cover.

    @property
    def byte_count(self) -> int:
        return sum(register.byte_count for register in self.registers)


class ListRows(Operation):
    """Summarize the decided rows after `cursor` in the buckets that differ from `digests`."""

    incarnation: int  # Another one may have lost rows since the caller's previous operation.
    digests: Digests
    cursor: RowCursor
    includes_running: bool


class FetchRows(Operation):
    incarnation: int
    keys: list[str]
    expected_bytes: int  # Of the reply.

    @property
    def byte_count(self) -> int:
        return self.expected_bytes


class ListRequests(Operation):
    """List one page of the rows after `after_key`, without their bodies. The reply is empty after the last page."""

    after_key: str


class Reply(msgspec.Struct, tag=True, array_like=True, gc=False):
    @property
    def byte_count(self) -> int:
        return 0


class Done(Reply):
    pass


class Rejection(Reply):
    promise: Ballot


class RegisterReply(Reply):
    """`Accept` gets it instead of `Done` if the register is decided."""

    register: Register

    @property
    def byte_count(self) -> int:
        return self.register.byte_count


class RowsReply(Reply):
    registers: list[Register]

    @property
    def byte_count(self) -> int:
        return sum(register.byte_count for register in self.registers)


class VoteReply(RowsReply):
    """`registers` has the undecided rows of the view with `installed_epoch`, the running ones without their bodies."""

    incarnation: int
    is_proven: bool
    is_intact: bool  # It has installed the view, and has dropped no damaged row since.
    installed_epoch: int
    ballot: Ballot
    successor: View | None
    digests: Digests
    watermark_ms: int  # The latest creation time of its rows below the vote's `horizon_ms`.


class SummariesReply(Reply):
    summaries: str  # `[[state, expiry time, key, body size]]` in JSON.
    cursor: RowCursor | None  # None after the last page.
    running_sizes: list[tuple[BodyId, int]]

    @property
    def byte_count(self) -> int:
        return len(self.summaries)


RegisterOperation = ReadRegister | Prepare | Accept | Publish
AnyOperation = RegisterOperation | Vote | StageRows | ListRows | FetchRows | ListRequests
AnyReply = Done | Rejection | RegisterReply | RowsReply | VoteReply | SummariesReply


class Operations(Message, tag="log_operations"):
    views: list[TimedView]  # Those of the operations' shards.
    operations: list[AnyOperation]


class Replies(Message, tag="log_replies"):
    views: list[TimedView]  # Those of the same shards that the caller lacks, or whose time it underestimates.
    replies: list[AnyReply | None]  # For a prefix of the operations.


class CopyMode(enum.IntEnum):
    UPDATE = 0  # Only the decided rows of which the receiver has an older state.
    DECIDED = 1
    ALL = 2  # Also the bodies of the running rows.
    SEALED = 3  # The same, ahead of all other copies, because the group's requests wait for it.


class PullRows(Message, tag="log_pull_rows"):
    """Copy the sender's rows, and then perform `stage`. The reply is `Replies`, with `Done` or None."""

    view: TimedView
    incarnation: int
    mode: CopyMode
    stage: StageRows | None = None
    must_verify: bool = False  # First check the rows that the recipient already has, which the digests do not.


class StoreStatus(msgspec.Struct, frozen=True, array_like=True, gc=False):
    store_id: StoreId
    incarnation: int
    is_writable: bool
    is_draining: bool
    first_address: str  # Where the store was created.
    may_return: bool = False  # It drains after a signal, as for a restart.


class StatusRequest(Message, tag="log_status_request"):
    shard_digests: list[int]  # Of the sender's views. Empty asks for all views.
    old_roster_digest: int


class StatusReply(Message, tag="log_status_reply"):
    status: StoreStatus
    uptime_s: float
    started_at: float  # Unix seconds.
    views: list[TimedView]  # Of the shards whose digests differ.
    old_roster: RosterState | None  # If its digest differs.
    reached_stores: frozenset[StoreId] = frozenset()  # The other stores that answer the sender.


class AbsentMember(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A former member that has not returned since its group replaced it. It is part of the storage format."""

    group_id: str
    member: Member
    dropped_at_ms: int  # Group time.


class Announcement(Message, tag="log_announcement"):
    views: tuple[TimedView, ...] = ()
    forgotten_members: tuple[tuple[int, StoreId], ...] = ()  # With the id of their view.
    has_new_status: bool = False
    import_duration_s: float | None = None  # For how long the sender may import rows into the groups of `views`.
    absent_members: tuple[AbsentMember, ...] = ()
