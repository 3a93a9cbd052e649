"""Idle slots of partly used slabs return to the kernel."""

import sys
import weakref

import psutil
import pytest

from stagewire.model.block_pool import MAX_RESERVE_BYTES, BlockPool


@pytest.mark.skipif(sys.platform != "linux", reason="MADV_DONTNEED frees pages only on Linux")
@pytest.mark.parametrize("block_bytes", [45_056 * 16, 26_400 * 16])
def test_idle_slots_between_used_blocks_are_released_and_reused(block_bytes):
    pool = BlockPool(block_bytes)
    blocks = [pool.allocate_block() for _ in range(200)]
    slabs = weakref.WeakSet(block.allocation[1][0] for block in blocks)
    slab_count = len(slabs)
    for index in range(len(blocks)):
        blocks[index][:] = 7
    resident_bytes = psutil.Process().memory_info().rss
    blocks = blocks[::4]
    pool.trim_slabs()
    pool.trim_slabs()
    assert resident_bytes - psutil.Process().memory_info().rss > 0.8 * (150 * block_bytes - MAX_RESERVE_BYTES)
    assert len(pool.free_slots) * block_bytes <= MAX_RESERVE_BYTES

    new_blocks = [pool.allocate_block() for _ in range(150)]
    for index in range(len(new_blocks)):
        new_blocks[index][:] = 9
    assert all(block.allocation[1][0] in slabs for block in new_blocks) and len(slabs) == slab_count
    assert all((block == 7).all() for block in blocks)
    assert len({block.ctypes.data for block in blocks + new_blocks}) == 200

    for group in (new_blocks, blocks):
        group.clear()
        pool.trim_slabs()
        pool.trim_slabs()
    assert len(slabs) <= len({slab for slab, _ in pool.free_slots}) + 1  # The latest slab has unwritten slots.
