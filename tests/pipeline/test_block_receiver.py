from types import SimpleNamespace

from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.kv_cache.block_manager import BlockManager
from stagewire.pipeline.kv_cache.block_receiver import BlockReceiver, compute_checksum
from stagewire.pipeline.stage_messages import BlockHeader, BlockRange, StoreBlocks

BACKEND = create_backend(ModelConfig(activation_bytes=4096, kv_bytes_per_token=4096))
KEYS = [b"0", b"1", b"2"]


def receive_blocks(backend):
    """Return a stage, its cache, and the blocks that a receiver stores."""
    stage = BACKEND.load_stage(0)
    cache = stage.create_cache([])
    stage.forward([cache], [len(KEYS) * BLOCK_POSITIONS], stage.embed_tokens(range(len(KEYS) * BLOCK_POSITIONS)))
    manager = BlockManager(SimpleNamespace(now=lambda: 0.0), 8)
    receiver = BlockReceiver(backend, manager)
    for index in range(len(KEYS)):
        previous_key, data = [b"", *KEYS][index], cache.read_block(index)
        header = BlockHeader(KEYS[index], len(data), compute_checksum(previous_key, KEYS[index], data))
        assert receiver.store_blocks(
            StoreBlocks([BlockRange("request", previous_key, [header])], [], []), memoryview(data)
        )
    return stage, cache, [manager.blocks[key].data for key in KEYS]


def test_restore_reads_no_rows():
    stage, cache, blocks = receive_blocks(BACKEND)
    for index, block in enumerate(blocks):
        assert bytes(block) == bytes(cache.read_block(index))
        block[:] = 0
    assert stage.create_cache(blocks).digest.intdigest() == cache.digest.intdigest()


def test_backend_without_import_block_receives_bytes():
    _, cache, blocks = receive_blocks(SimpleNamespace())
    assert {type(block) for block in blocks} == {bytes}
    assert blocks == [bytes(block) for block in cache.blocks]
