"""The messages that carry KV blocks between stages."""

import msgspec

from stagewire.actor import Message

BULK_LANES = range(4, 12)


class BlockHeader(msgspec.Struct, array_like=True, gc=False):
    key: bytes
    byte_count: int
    checksum: int


class BlockRange(msgspec.Struct, array_like=True):
    """Consecutive blocks of one request. `previous_key` is that of the block before them, or empty."""

    request_id: str
    previous_key: bytes
    headers: list[BlockHeader]


class StoreBlocks(Message, tag="store_blocks"):
    """Tags a payload that holds the blocks of `ranges`, concatenated."""

    ranges: list[BlockRange]
    released_request_ids: list[str]


class RequestBlocks(Message, tag="request_blocks"):
    request_id: str
    previous_key: bytes
    keys: list[bytes]


class BlocksFound(Message, tag="blocks_found"):
    """Answers `RequestBlocks`. The first `block_count` of its keys follow in `StoreBlocks` messages."""

    block_count: int
