"""Asks other stages how many of a sequence's blocks they store, and answers such questions."""

import itertools
from collections.abc import Callable

from stagewire.actor import ActorAddress
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.kv_cache.block_manager import BlockManager
from stagewire.pipeline.kv_cache.disk_tier import DiskTier
from stagewire.pipeline.stage_messages import BlocksFound, FindBlocks
from stagewire.transport.interface import NodeId


class BlockFinder:
    def __init__(self, context: StageContext, manager: BlockManager, disk: DiskTier) -> None:
        # Each peer's clock minus this one, from its latest answer. The answer's delay only lowers it.
        self.clock_offsets: dict[NodeId, float] = {}
        self._actor = context.actor
        self._clock = context.environment.clock
        self._disk = disk
        self._manager = manager
        self._query_ids = itertools.count()
        self._queries: dict[int, tuple[ActorAddress, Callable[[int], None]]] = {}

    def find_blocks(
        self, peer: ActorAddress, request_id: str, keys: list[bytes], handle_count: Callable[[int], None]
    ) -> None:
        """Pass to `handle_count` how many of the first `keys` the monitored `peer` has, or 0 after a loss."""
        query_id = next(self._query_ids)
        self._queries[query_id] = peer, handle_count
        self._actor.send(peer, FindBlocks(query_id, request_id, keys))

    def answer_query(self, sender: ActorAddress, query: FindBlocks) -> None:
        count = self._manager.retain_prefix(query.keys, query.request_id, 0.0, uses_disk=not self._disk.is_stalled)
        self._actor.send(sender, BlocksFound(query.query_id, count, self._clock.now()))

    def handle_answer(self, sender: ActorAddress, answer: BlocksFound) -> None:
        if query := self._queries.pop(answer.query_id, None):
            if answer.sent_at is not None:
                self.clock_offsets[sender.node_id] = answer.sent_at - self._clock.now()
            query[1](answer.block_count)

    def handle_loss(self, address: ActorAddress) -> None:
        self.clock_offsets.pop(address.node_id, None)
        for query_id in [query_id for query_id, (peer, _) in self._queries.items() if peer == address]:
            self.handle_answer(address, BlocksFound(query_id, 0))
