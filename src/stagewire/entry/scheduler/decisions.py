"""What a policy may decide for an accepted stream. `AttemptTable.apply_decision` carries it out."""

import enum
from typing import NamedTuple

from stagewire.entry.scheduler.pipeline_view import PipelineView


class Action(enum.Enum):
    WAIT = enum.auto()  # For a usable pipeline.
    DEFER = enum.auto()  # Until the requests with fewer crashes have started.
    START = enum.auto()  # An attempt on the target.
    FAIL = enum.auto()  # No stage could receive the request.
    HEDGE = enum.auto()  # On the target.
    PROMOTE_HEDGE = enum.auto()
    CLOSE_HEDGE = enum.auto()
    STAY = enum.auto()  # The evidence for a move is discarded.
    PREPARE_MOVE = enum.auto()  # Copy the KV blocks to the target.
    MOVE = enum.auto()  # To the target, or else to the best pipeline.
    PREEMPT = enum.auto()
    RESUME = enum.auto()  # After a preemption.
    RESTART = enum.auto()  # With an attempt that does not yield its KV capacity.


class Decision(NamedTuple):
    action: Action
    target: PipelineView | None = None
