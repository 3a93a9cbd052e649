"""What the operator grants one API key name."""

from typing import Annotated

import msgspec
from msgspec import Meta

from stagewire.pipeline.priority import PriorityName


class KeyPolicy(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """The class, the share and the cluster-wide limits of one key name."""

    priority: PriorityName = "default"  # A request may ask for a lower class.
    weight: Annotated[float, Meta(ge=0.001, le=1000)] = 1.0
    max_streams: Annotated[int, Meta(ge=1, le=2**53)] | None = None
    max_tokens_per_minute: Annotated[int, Meta(ge=1, le=2**53)] | None = None

    @property
    def has_limit(self) -> bool:
        return self.max_streams is not None or self.max_tokens_per_minute is not None
