"""The messages that carry KV blocks between stages."""

import msgspec

from stagewire.actor import Message

BULK_LANES = range(4, 12)


class BlockData(msgspec.Struct, array_like=True, gc=False):
    key: bytes
    data: bytes
    checksum: int


class CopyBlocks(Message):
    blocks: list[tuple[str, list[BlockData]]]  # By request id.
    released_request_ids: list[str]


class FetchBlocks(Message):
    keys: list[bytes]


class FetchedBlocks(Message):
    blocks: list[BlockData]
