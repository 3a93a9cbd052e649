"""Verifies the KV blocks that other stages send, and lets the backend import each after its predecessor."""

from collections import OrderedDict

from stagewire.actor import ActorAddress
from stagewire.model.interface import BlockImporter, KvBlock, ModelBackend
from stagewire.pipeline.kv_cache.block_manager import BlockManager
from stagewire.pipeline.kv_cache.block_messages import StoreBlocks
from stagewire.pipeline.kv_cache.block_transfer import compute_checksum

MAX_EARLY_BLOCKS = 256  # A block that is dropped from this table only makes `create_cache` slower.


class BlockReceiver:
    def __init__(self, backend: ModelBackend, manager: BlockManager) -> None:
        self._importer = backend if isinstance(backend, BlockImporter) else None
        self._manager = manager
        # Blocks that overtook an earlier one of their sequence on another lane: previous key to key, and those keys.
        self._early_successors: OrderedDict[bytes, bytes] = OrderedDict()
        self._early_keys: set[bytes] = set()

    def store_blocks(self, sender: ActorAddress, message: StoreBlocks, payload: memoryview) -> bool:
        """Retain the blocks whose checksum is right, and return whether all were."""
        for request_id in message.released_request_ids:
            self._manager.release_request(request_id)
        is_intact = True
        for block_range in message.ranges:
            previous_key, entries = block_range.previous_key, []
            previous = self._find_previous(previous_key)
            for header in block_range.headers:
                data, payload = payload[: header.byte_count], payload[header.byte_count :]
                if header.checksum != compute_checksum(previous_key, header.key, data):
                    is_intact = False
                    break
                block = self._importer.import_block(data, previous) if self._importer else bytes(data)
                entries.append((header.key, block))
                if previous is None:
                    self._record_early_block(previous_key, header.key)
                else:
                    previous = block
                previous_key = header.key
            self._manager.retain_blocks(block_range.request_id, entries, sender)
            if previous is not None:
                self._import_successors(previous_key, previous)
        return is_intact

    def _find_previous(self, key: bytes) -> KvBlock | None:
        if not key:
            return b""
        block = self._manager.blocks.get(key)
        return None if block is None or key in self._early_keys else block.data

    def _record_early_block(self, previous_key: bytes, key: bytes) -> None:
        self._early_keys.add(self._early_successors.setdefault(previous_key, key))
        if len(self._early_successors) > MAX_EARLY_BLOCKS:
            self._early_keys.discard(self._early_successors.popitem(last=False)[1])

    def _import_successors(self, key: bytes, previous: KvBlock) -> None:
        while key := self._early_successors.pop(key, b""):
            self._early_keys.discard(key)
            block = self._manager.blocks.get(key)
            if block is None or block.pin_count or self._importer is None:
                return
            previous = block.data = self._importer.import_block(memoryview(block.data), previous)
