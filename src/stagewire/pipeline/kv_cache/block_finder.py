"""Asks other stages how many of a sequence's blocks they store, and answers such questions."""

import itertools
from collections.abc import Callable

from stagewire.actor import Actor, ActorAddress
from stagewire.pipeline.kv_cache.block_manager import BlockManager
from stagewire.pipeline.stage_messages import BlocksFound, FindBlocks


class BlockFinder:
    def __init__(self, actor: Actor, manager: BlockManager) -> None:
        self._actor = actor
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
        if blocks := self._manager.find_prefix(query.keys, query.request_id):
            self._manager.retain_blocks(query.request_id, ((block.key, block.data) for block in blocks), lifetime_s=0.0)
        self._actor.send(sender, BlocksFound(query.query_id, len(blocks)))

    def handle_answer(self, sender: ActorAddress, answer: BlocksFound) -> None:
        if query := self._queries.pop(answer.query_id, None):
            query[1](answer.block_count)

    def handle_loss(self, address: ActorAddress) -> None:
        for query_id in [query_id for query_id, (peer, _) in self._queries.items() if peer == address]:
            self.handle_answer(address, BlocksFound(query_id, 0))
