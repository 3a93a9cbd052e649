"""Verifies and stores the KV blocks and rows that other stages send."""

from collections.abc import Callable

from xxhash import xxh3_64_intdigest

from stagewire.model.interface import BlockImporter, KvBlock, ModelBackend
from stagewire.pipeline.kv_cache.block_manager import BlockManager, RowCopy
from stagewire.pipeline.messages import TOKEN_ID_BYTES
from stagewire.pipeline.stage_messages import BlockRange, RowRange, StoreBlocks


def compute_checksum(previous_key: bytes, key: bytes, data: KvBlock) -> int:
    return xxh3_64_intdigest(data, xxh3_64_intdigest(previous_key + key))


def split_rows(data: bytes, row_count: int) -> list[bytes]:
    size = len(data) // row_count
    return [data[index * size : (index + 1) * size] for index in range(row_count)]


class BlockReceiver:
    def __init__(self, backend: ModelBackend, manager: BlockManager) -> None:
        self._importer = backend if isinstance(backend, BlockImporter) else None
        self._manager = manager

    def store_blocks(
        self, message: StoreBlocks, payload: memoryview, pin_fetched: Callable[[], None] = lambda: None
    ) -> bool:
        """Retain whatever has the right checksum, and return whether every block had.

        `pin_fetched` is called after each fetched range, before a later range can evict it.
        """
        is_intact, offset = True, 0
        for block_range in message.ranges:
            is_intact &= self._store_range(block_range, payload[offset:])
            if block_range.is_fetched:
                pin_fetched()
            offset += sum(header.byte_count for header in block_range.headers)
        for row_range in message.row_ranges:
            self._store_rows(row_range, payload[offset : offset + row_range.byte_count])
            offset += row_range.byte_count
        for request_id in message.released_request_ids:
            self._manager.release_request(request_id, is_expendable=True)
        return is_intact

    def _store_range(self, block_range: BlockRange, payload: memoryview) -> bool:
        previous_key, entries = block_range.previous_key, []
        previous_block = self._manager.blocks.get(previous_key)
        previous = previous_block.data if previous_block else None if previous_key else b""
        for header in block_range.headers:
            data, payload = payload[: header.byte_count], payload[header.byte_count :]
            if header.checksum != compute_checksum(previous_key, header.key, data):
                break
            previous = self._importer.import_block(data, previous) if self._importer else bytes(data)
            entries.append((previous_key := header.key, previous))
        lifetime_s = block_range.cache_lifetime_s
        self._manager.retain_blocks(block_range.request_id, entries, lifetime_s, is_idle=block_range.is_idle)
        for header in block_range.headers[: len(entries)]:
            if (block := self._manager.get_block(header.key)) and not block.origin:
                block.origin = header.origin
        return len(entries) == len(block_range.headers)

    def _store_rows(self, row_range: RowRange, data: memoryview) -> None:
        request_id, previous_key, token_ids = row_range.request_id, row_range.previous_key, row_range.packed_token_ids
        rows = self._manager.find_rows(request_id, previous_key, token_ids)[: row_range.start_index]
        if len(rows) == row_range.start_index and row_range.checksum == compute_checksum(previous_key, token_ids, data):
            rows += split_rows(bytes(data), len(token_ids) // TOKEN_ID_BYTES - len(rows))
            self._manager.row_copies[request_id] = RowCopy(previous_key, token_ids, rows)
            self._manager.retain_blocks(request_id, ())
