"""Whose share of the parser and of the body budget a request body uses."""

from typing import NamedTuple

from stagewire.pipeline.priority import Priority


class Sender(NamedTuple):
    tenant: str = ""
    weight: float = 1.0
    priority: Priority = Priority.DEFAULT
    user: str | None = None  # None until the body has been read. Until then, `priority` is that of the API key.


def get_class_weight(priority: Priority) -> float:
    """Return the weight that gives `priority` its `min_share` beside the highest class."""
    return 1.0 if priority is Priority.INTERACTIVE else priority.min_share / (1 - priority.min_share)
