"""How many prompt positions a perfect prefix cache would have supplied, from a history alone."""

import math
from collections.abc import Iterable, Mapping, Sequence

from stagewire.testing.history import StreamRecord


def count_reusable_positions(streams: Sequence[StreamRecord]) -> dict[str | None, int]:
    """Return, by request id, the positions in the leading messages that a request which ended earlier also had.

    Requests share a prefix only under the same `cache_salt`, or without one, the same `user`.
    """
    prefixes: dict[tuple[str, ...], tuple[float, int]] = {}  # When each was first complete, and its positions.
    counts = {}
    for stream in sorted(streams, key=lambda stream: stream.sent_at):
        body = stream.body
        contents = [message["content"] for message in body.get("messages", ())]
        key = (f"salt {body['cache_salt']}" if "cache_salt" in body else f"user {body.get('user')}", *contents)
        candidates = (prefixes.get(key[:length], (math.inf, 0)) for length in range(2, len(key)))
        counts[stream.request_id] = max((count for time, count in candidates if time < stream.sent_at), default=0)
        if stream.outcome == "completed" and contents:
            prefixes.setdefault(key[:2], (stream.ended_at, len(contents[0].split())))
            # The last token was sampled, but never processed.
            position_count = stream.prompt_tokens + len(stream.texts) - 1
            prefixes.setdefault((*key, "".join(stream.texts)), (stream.ended_at, position_count))
    return counts


def compute_hit_share(streams: Iterable[StreamRecord], reusable_counts: Mapping[str | None, int]) -> float | None:
    pairs = [(stream.cached_tokens, reusable_counts[stream.request_id]) for stream in streams]
    total_count = sum(reusable_count for _, reusable_count in pairs)
    return sum(map(min, pairs)) / total_count if total_count else None
