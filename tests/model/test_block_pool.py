import weakref
from pathlib import Path

import pytest

from stagewire.config import ModelConfig
from stagewire.model.backends import create_backend
from stagewire.model.block_pool import HUGE_PAGE_BYTES, MIN_POOLED_BYTES, RESERVE_BLOCKS, BlockPool, create_block
from stagewire.model.interface import BLOCK_POSITIONS

LARGE_ROW_CONFIG = ModelConfig(activation_bytes=4096, kv_bytes_per_token=4096)


@pytest.mark.parametrize("part_bytes", [4, MIN_POOLED_BYTES + 4])
def test_block_is_the_concatenation_of_its_parts(part_bytes):
    parts = [bytes([index]) * part_bytes for index in range(3)]
    assert bytes(create_block(parts)) == b"".join(parts)


def test_slot_is_reused_only_after_its_last_view_is_dropped():
    pool = BlockPool(MIN_POOLED_BYTES)
    block = pool.allocate_block()
    address, view = block.ctypes.data, memoryview(block)[1:]
    del block
    other = pool.allocate_block()
    assert other.ctypes.data != address
    del view
    assert pool.allocate_block().ctypes.data == address


@pytest.mark.skipif(not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="no transparent huge pages")
def test_slabs_are_aligned_and_request_huge_pages():
    block = BlockPool(MIN_POOLED_BYTES).allocate_block()
    assert block.ctypes.data % HUGE_PAGE_BYTES == 0
    lines = Path("/proc/self/smaps").read_text().splitlines()
    assert any(line.startswith("VmFlags:") and "hg" in line.split() for line in lines)


def test_idle_slabs_are_unmapped_and_blocks_in_use_are_kept():
    pool = BlockPool(HUGE_PAGE_BYTES // 8)
    blocks = [pool.allocate_block() for _ in range(8 * RESERVE_BLOCKS)]
    slabs = weakref.WeakSet(block.allocation[1][0] for block in blocks)
    kept = blocks[2 * RESERVE_BLOCKS]
    kept[:] = 7
    blocks.clear()
    pool.trim_slabs()
    assert len(slabs) == RESERVE_BLOCKS
    pool.trim_slabs()
    assert len(slabs) == RESERVE_BLOCKS // 8 + 1
    assert (kept == 7).all()


@pytest.mark.parametrize("block_bytes", [2**18, 2**20, 2**22, 2**24])
def test_reserve_is_bounded_in_bytes(block_bytes):
    pool = BlockPool(block_bytes)
    pool.fill_reserve()
    assert len(pool.free_slots) * block_bytes <= 16 * 2**20


def import_blocks(missing_index=None):
    """Return a stage, its cache of 3 blocks, and their imports. Block `missing_index` overtakes its predecessor."""
    backend = create_backend(LARGE_ROW_CONFIG)
    stage = backend.load_stage(0)
    cache = stage.create_cache([])
    stage.forward([cache], [3 * BLOCK_POSITIONS], stage.embed_tokens(range(3 * BLOCK_POSITIONS)))
    blocks = [b""]
    for index in range(3):
        previous = None if index == missing_index else blocks[-1]
        blocks.append(backend.import_block(memoryview(cache.read_block(index)), previous))
    return stage, cache, blocks[1:]


@pytest.mark.parametrize("missing_index", [None, 0, 1, 2])
def test_cache_from_imported_blocks_continues_as_the_original(missing_index):
    stage, cache, blocks = import_blocks(missing_index)
    expected, actual = stage.embed_tokens(range(20)), stage.embed_tokens(range(20))
    stage.forward([cache], [20], expected)
    stage.forward([stage.create_cache(blocks)], [20], actual)
    assert actual == expected


def test_restoring_a_cache_reads_no_imported_rows():
    stage, cache, blocks = import_blocks()
    for block in blocks:
        block[:] = 0
    assert stage.create_cache(blocks).digest.intdigest() == cache.digest.intdigest()
