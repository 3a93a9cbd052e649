"""What an entry node inherits when it takes a request over."""

import msgspec


class Checkpoint(msgspec.Struct, frozen=True, array_like=True):
    pipeline: int | None = None
    standby: int | None = None
    stalled_s: float = 0.0
    cached_token_count: int | None = None
    waited_s: float = 0.0  # For the next token, with a usable pipeline.
    former_pipelines: tuple[int, ...] = ()  # Their stages may still store some of the request's KV blocks.
    is_stalled: bool = False  # `stalled_s` is increasing.
    delivered_count: int = 0  # The most tokens that any client has received.
