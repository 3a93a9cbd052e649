"""What an entry node inherits when it takes a request over."""

import msgspec


class AttemptSummary(msgspec.Struct, frozen=True, array_like=True):
    """The attempts of a request that produced no token. It applies only while the request has `token_count` tokens."""

    token_count: int
    start_position: int = -1  # Of the latest attempt.
    crash_count: int = 0  # Stage processes that ended while they ran a position in `crash_range`.
    crash_range: tuple[int, int] = (0, 0)


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    pipeline: int | None = None
    standby: int | None = None
    stalled_s: float = 0.0
    cached_token_count: int | None = None
    waited_s: float = 0.0  # For the next token, with a usable pipeline.
    former_pipelines: tuple[int, ...] = ()  # Their stages may still store some of the request's KV blocks.
    is_stalled: bool = False  # `stalled_s` is increasing.
    delivered_count: int = 0  # The most tokens that any client has received.
    attempts: AttemptSummary | None = None
    epoch: int | None = None  # Of `pipeline`, while an attempt runs there.
    is_preempted: bool = False  # It has no client, and waits for idle stages.
