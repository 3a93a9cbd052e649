"""Why an entry node opens an attempt. The values appear in the `attempt_started` event."""

import enum


class AttemptReason(enum.StrEnum):
    NEW = "new"
    TAKEOVER = "takeover"  # Another entry node drove the request.
    PIPELINE_BROKEN = "pipeline_broken"
    LINK_LOST = "link_lost"  # To the pipeline's first stage.
    SILENCE = "silence"  # The pipeline shows no progress.
    DRAIN = "drain"
    REBALANCE = "rebalance"  # Another pipeline is much faster for the request.
    ATTEMPT_FAILED = "attempt_failed"
    EXPIRED = "expired"
    PREEMPTED = "preempted"  # The request had yielded its KV capacity or its turn.


PLANNED_REASONS = frozenset({AttemptReason.DRAIN, AttemptReason.REBALANCE, AttemptReason.PREEMPTED})
