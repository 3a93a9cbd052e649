"""What a stage, or a whole pipeline, has in its KV cache."""

import msgspec


class KvUsage(msgspec.Struct, frozen=True, gc=False):
    budget_bytes: int = 0
    memory_bytes: int = 0
    disk_bytes: int = 0
    conversations_without_copy: int = 0

    def add_stage(self, other: "KvUsage") -> "KvUsage":
        """The stages of a pipeline mostly hold the same conversations, so their counts are not added."""
        return KvUsage(
            self.budget_bytes + other.budget_bytes,
            self.memory_bytes + other.memory_bytes,
            self.disk_bytes + other.disk_bytes,
            max(self.conversations_without_copy, other.conversations_without_copy),
        )
