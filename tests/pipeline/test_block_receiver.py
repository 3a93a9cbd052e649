import itertools
from types import SimpleNamespace

import pytest

from stagewire.actor import ActorAddress
from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.kv_cache.block_manager import Block, BlockManager
from stagewire.pipeline.kv_cache.block_messages import BlockRange, StoreBlocks
from stagewire.pipeline.kv_cache.block_receiver import BlockReceiver
from stagewire.pipeline.kv_cache.block_transfer import encode_headers

BACKEND = create_backend(ModelConfig(activation_bytes=4096, kv_bytes_per_token=4096))
KEYS = [b"0", b"1", b"2"]


def receive_blocks(backend, order):
    """Return a stage, its cache, and the blocks that a receiver stores when they arrive in `order`."""
    stage = BACKEND.load_stage(0)
    cache = stage.create_cache([])
    stage.forward([cache], [len(KEYS) * BLOCK_POSITIONS], stage.embed_tokens(range(len(KEYS) * BLOCK_POSITIONS)))
    manager = BlockManager(SimpleNamespace(now=lambda: 0.0), 8, 0)
    receiver = BlockReceiver(backend, manager)
    for index in order:
        previous_key, data = [b"", *KEYS][index], cache.read_block(index)
        block_range = BlockRange("request", previous_key, encode_headers(previous_key, [Block(KEYS[index], data)]))
        assert receiver.store_blocks(ActorAddress("node", "stage"), StoreBlocks([block_range], []), memoryview(data))
    return stage, cache, [manager.blocks[key].data for key in KEYS]


@pytest.mark.parametrize("order", list(itertools.permutations(range(len(KEYS)))))
def test_restore_reads_no_rows_whatever_the_order_of_arrival(order):
    stage, cache, blocks = receive_blocks(BACKEND, order)
    for index, block in enumerate(blocks):
        assert bytes(block) == bytes(cache.read_block(index))
        block[:] = 0
    assert stage.create_cache(blocks).digest.intdigest() == cache.digest.intdigest()


def test_backend_without_import_block_receives_bytes():
    _, cache, blocks = receive_blocks(SimpleNamespace(), [2, 0, 1])
    assert {type(block) for block in blocks} == {bytes}
    assert blocks == [bytes(block) for block in cache.blocks]
