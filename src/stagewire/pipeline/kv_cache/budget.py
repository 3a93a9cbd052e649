"""How many KV blocks a stage stores in memory. The stages of one machine or cgroup share half of its memory."""

from collections import Counter

from stagewire.config import Config
from stagewire.errors import UsageError
from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord
from stagewire.model.block_pool import count_padding_bytes
from stagewire.model.interface import BLOCK_POSITIONS, ModelBackend
from stagewire.pipeline.host import Host
from stagewire.pipeline.messages import count_blocks

BLOCK_OVERHEAD_BYTES = 384  # The key, the object headers and the table entries.
MIN_SHRUNK_BUDGET_BYTES = 256 * 2**20  # Giving up more would fail streams' copies, and relieve the machine little.
POOLS_TAG = "pools"  # In a member record: the ids of the node's memory pools, its machine's first.


def list_pool_ids(record: MemberRecord) -> list[str]:
    return record.tags.get(POOLS_TAG, "").split()


class MemoryBudget:
    """Raises `UsageError` if one context does not fit."""

    def __init__(self, config: Config, backend: ModelBackend, host: Host, membership: Membership) -> None:
        data_bytes = BLOCK_POSITIONS * backend.kv_bytes_per_token
        self.block_bytes = data_bytes + count_padding_bytes(data_bytes) + BLOCK_OVERHEAD_BYTES
        self._host = host
        self._node_id = membership.environment.node_id
        self._peer_counts: Counter[str] = Counter()  # The other live stages, by pool id.
        budget_mib, context_count = config.stage.kv_budget_mib, count_blocks(backend.max_context_tokens)
        memory_bytes = min(pool.byte_count for pool in host.memory_pools)
        budget_bytes = int(memory_bytes / 2 if budget_mib is None else budget_mib * 2**20)
        self._max_count = max(budget_bytes // self.block_bytes, context_count)
        if budget_bytes < (context_bytes := context_count * (data_bytes + BLOCK_OVERHEAD_BYTES)):
            limit = f"half of this stage's {memory_bytes // 2**20} MiB of memory"
            raise UsageError(
                f"one sequence of max_context_tokens = {backend.max_context_tokens} needs "
                f"{context_bytes / 2**20:.6g} MiB of KV blocks, over "
                f"{limit if budget_mib is None else f'the budget (kv_budget_mib is {budget_mib:g})'}: "
                "lower [model] max_context_tokens, or set a larger [stage] kv_budget_mib"
            )
        # One sequence, and the copy of another.
        self._min_count = min(2 * context_count, self._max_count) if budget_mib is None else self._max_count
        if pool_ids := " ".join(pool.pool_id for pool in host.memory_pools).strip():
            membership.update_local_record(tags={**membership.local_record.tags, POOLS_TAG: pool_ids})
            for record in membership.get_members():
                self._handle_member_change(None, record)
            membership.subscribe(self._handle_member_change)

    def count_machine_stages(self) -> int:
        return 1 + self._peer_counts[self._host.memory_pools[0].pool_id]

    def compute_capacity(self, stored_count: int) -> int:
        """Return the stage's share, or less if the memory is in use by weights or other programs."""
        pools = self._host.memory_pools
        byte_count = min(pool.byte_count / 2 / (1 + self._peer_counts[pool.pool_id]) for pool in pools)
        if self._min_count < self._max_count and byte_count > MIN_SHRUNK_BUDGET_BYTES:
            spare_bytes = self._host.read_spare_memory() / (1 + self._peer_counts[pools[-1].pool_id])
            byte_count = min(byte_count, max(stored_count * self.block_bytes + spare_bytes, MIN_SHRUNK_BUDGET_BYTES))
        return min(max(int(byte_count) // self.block_bytes, self._min_count), self._max_count)

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        for record, step in ((old, -1), (new, 1)):
            if record is not None and record.is_live and record.node_id != self._node_id:
                for pool_id in list_pool_ids(record):
                    if any(pool_id == pool.pool_id for pool in self._host.memory_pools):
                        self._peer_counts[pool_id] += step
