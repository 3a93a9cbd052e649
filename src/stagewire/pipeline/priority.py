"""Priority classes. A class uses the capacity that higher ones leave, and a small share that they cannot take (S2)."""

import enum
from typing import Literal

PriorityName = Literal["batch", "default", "interactive"]

# The lowest class is admitted only below this fraction of a limit on prompts or KV blocks. It cannot yield those,
# because it would need a replay for every token that is due.
BATCH_MEMORY_FRACTION = 1 / 2


class Priority(enum.IntEnum):
    """The values are part of the request log's format."""

    BATCH = 0
    DEFAULT = 1
    INTERACTIVE = 2

    @classmethod
    def from_name(cls, name: PriorityName) -> "Priority":
        return cls[name.upper()]

    @property
    def min_share(self) -> float:
        """Of a stage that higher classes could fill. Both lower classes together add under half to a token time."""
        return 1 / 11 if self is Priority.BATCH else 1 / 4
