"""The size that an operator has declared with `stagewire resize`. Entry nodes keep the latest declaration."""

import math

import msgspec


class DeclaredSize(msgspec.Struct, frozen=True):
    declared_at: float = 0.0  # Unix seconds.
    pipeline_count: int | None = None  # None stands for the highest recent count.
    entry_count: int | None = None


class SizeSetting:
    def __init__(self) -> None:
        self.size = DeclaredSize()

    def declare_size(self, pipeline_count: int | None, entry_count: int | None, unix_time: float) -> None:
        """It supersedes every declaration that this node knows, even one from a clock that is ahead."""
        declared_at = max(unix_time, math.nextafter(self.size.declared_at, math.inf))
        self.size = DeclaredSize(declared_at, pipeline_count, entry_count)

    def merge_size(self, size: DeclaredSize) -> None:
        self.size = max(self.size, size, key=lambda item: item.declared_at)
