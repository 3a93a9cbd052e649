"""Where a request's time went. It is stored with the outcome, so fields may only be appended, with defaults.

Times are seconds since the record's `created_at`. A timeline holds no text of the prompt or the answer.
"""

import msgspec

from stagewire.transport.interface import Address, NodeId

MAX_ATTEMPT_COUNT = 12
MAX_GAP_COUNT = 5


class Cause(msgspec.Struct, frozen=True, array_like=True, gc=False):
    code: str  # docs/slow-requests.md lists the codes.
    node_id: NodeId | None = None
    address: Address | None = None
    stage: int | None = None  # None for an entry node.
    pipeline: int | None = None


class TimedAttempt(msgspec.Struct, array_like=True, gc=False):
    start_s: float
    reason: str  # An `AttemptReason`.
    pipeline: int
    epoch: int
    entry_id: NodeId
    entry_address: Address
    stream_count: int  # On the pipeline at `start_s`, with this one.
    idle_token_s: float  # The token time of that pipeline with one stream.
    queue_s: float = 0.0  # For which its input waited for other inputs or for KV capacity.
    first_token_s: float | None = None
    cause: Cause | None = None  # Of the previous attempt's end.


class Gap(msgspec.Struct, array_like=True, gc=False):
    """A noticeable wait for the token at `token_index`."""

    start_s: float
    duration_s: float
    token_index: int
    cause: Cause | None = None  # A failover is not stored here, because the attempts show it.

    @property
    def end_s(self) -> float:
        return self.start_s + self.duration_s


class Timeline(msgspec.Struct, array_like=True):
    recorded_s: float | None = None  # When a majority had fsynced the request.
    first_token_s: float | None = None
    longest_gap_s: float = 0.0
    attempts: list[TimedAttempt] = []  # The first and the latest ones.
    gaps: list[Gap] = []  # The longest ones, oldest first.
    omitted_attempt_count: int = 0
    omitted_gap_s: float = 0.0  # After the first token.
    slow_stage: Cause | None = None  # A member of its last pipeline that the planner has found slow.
    outage: Cause | None = None  # If no pipeline was ready at its start: a lost stage of the most complete one.

    def add_attempt(self, attempt: TimedAttempt) -> None:
        self.attempts.append(attempt)
        if len(self.attempts) > MAX_ATTEMPT_COUNT:
            del self.attempts[MAX_ATTEMPT_COUNT // 2]
            self.omitted_attempt_count += 1

    def add_gap(self, gap: Gap) -> None:
        """The newest gap may still grow, so it is never the one that is omitted."""
        if len(self.gaps) >= MAX_GAP_COUNT:
            shortest = min(self.gaps, key=lambda item: item.duration_s)
            self.gaps.remove(shortest)
            self.omitted_gap_s += shortest.duration_s if shortest.token_index else 0.0
        self.gaps.append(gap)


encode_timeline = msgspec.msgpack.Encoder().encode
_decode_timeline = msgspec.msgpack.Decoder(Timeline).decode


def decode_timeline(data: bytes) -> Timeline | None:
    """Return None for the empty `data` of a request that an earlier release stored, or that no driver reported."""
    return _decode_timeline(data) if data else None
