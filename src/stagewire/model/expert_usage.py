"""The optional attribute `expert_usage` of a `StageModel`, from which the runtime predicts the time of a batch."""

from typing import NamedTuple


class ExpertUsage(NamedTuple):
    """The defaults describe a dense model. Equal positions, as in a probe, must select the same experts."""

    active_share: float = 1.0  # Of a layer's experts, those that one position selects.
    inactive_ratio: float = 0.0  # The weights of the other experts, divided by all that one position reads.
