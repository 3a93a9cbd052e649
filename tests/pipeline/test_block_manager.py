from random import Random
from types import SimpleNamespace

import pytest

from stagewire.pipeline.kv_cache.block_manager import (
    DISK_RETENTION_S,
    RELEASE_SLICE_BLOCKS,
    RETENTION_S,
    BlockManager,
    compute_root_key,
)


def create_manager(capacity):
    clock = SimpleNamespace(now=lambda: 0.0)
    return BlockManager(clock, capacity), clock


def write_blocks(manager):
    for block in manager.select_unwritten_blocks(100):
        manager.record_write(block.key)


def test_eviction_takes_finished_blocks_then_copies_and_never_pinned_blocks():
    manager, _ = create_manager(5)
    manager.pin_block(b"pinned", b"")
    manager.retain_blocks("live", [(b"copy-0", b""), (b"copy-1", b"")])
    manager.retain_blocks("finished", [(b"cached-0", b""), (b"cached-1", b"")])
    manager.release_request("finished")
    for number, expected_keys in enumerate([{b"cached-1"}, {b"cached-0"}, {b"copy-1"}, {b"copy-0"}, set()]):
        keys = set(manager.blocks)
        manager.pin_block(bytes([number]), b"")
        assert keys - set(manager.blocks) == expected_keys


def test_new_copies_evict_the_blocks_of_the_least_recently_extended_request():
    manager, _ = create_manager(4)
    manager.retain_blocks("live", [(b"live-0", b"")])
    manager.retain_blocks("abandoned", [(b"abandoned-0", b""), (b"abandoned-1", b"")])
    manager.retain_blocks("live", [(b"live-1", b""), (b"live-2", b"")])
    assert set(manager.blocks) == {b"abandoned-0", b"live-0", b"live-1", b"live-2"}


@pytest.mark.parametrize("is_expendable", [False, True])
@pytest.mark.parametrize("runs_callbacks", [False, True])
def test_long_request_is_released_in_slices_and_loses_its_last_blocks_first(is_expendable, runs_callbacks):
    keys, callbacks = [index.to_bytes(2) for index in range(3 * RELEASE_SLICE_BLOCKS)], []
    manager, clock = create_manager(len(keys) + 1)
    clock.call_soon = callbacks.append
    manager.retain_blocks("live", [(b"copy", b"")])
    manager.retain_blocks("long", [(key, b"") for key in keys])
    manager.release_request("long", is_expendable=is_expendable)
    for index, callback in enumerate(callbacks if runs_callbacks else ()):
        callback()
        assert sum(manager.blocks[key].request_id is None for key in keys) == (index + 1) * RELEASE_SLICE_BLOCKS
    manager.set_capacity(101)
    assert set(manager.blocks) == {b"copy", *keys[:100]}


def test_request_that_retains_its_blocks_again_during_their_release_keeps_them():
    entries, callbacks = [(index.to_bytes(2), b"") for index in range(2 * RELEASE_SLICE_BLOCKS)], []
    manager, clock = create_manager(len(entries))
    clock.call_soon = callbacks.append
    manager.retain_blocks("long", entries)
    manager.release_request("long")
    manager.retain_blocks("long", entries)
    for callback in callbacks:
        callback()
    assert manager.count_retained_blocks(-1) == [len(entries)]
    assert {block.request_id for block in manager.blocks.values()} == {"long"}


def test_prefix_ends_at_the_first_absent_block():
    manager, _ = create_manager(5)
    manager.retain_blocks("request", [(b"0", b"first"), (b"2", b"third")])
    assert [block.data for block in manager.pin_prefix([b"0", b"1", b"2"])] == [b"first"]


def test_shared_block_stays_until_its_last_user_unpins_it():
    manager, _ = create_manager(0)
    blocks = [manager.pin_block(b"shared", b"data") for _ in range(2)]
    for block, expected_keys in zip(blocks, ([b"shared"], []), strict=True):
        manager.unpin_blocks([block], "request")
        manager.release_request("request")
        assert list(manager.blocks) == expected_keys


def test_copies_that_are_never_released_expire():
    manager, clock = create_manager(5)
    manager.retain_blocks("old", [(b"old", b"")])
    clock.now = lambda: RETENTION_S + 1
    manager.retain_blocks("new", [(b"new", b"")])
    manager.expire_blocks()
    assert [block.request_id for block in manager.blocks.values()] == [None, "new"]


def test_keys_differ_by_model_stage_and_namespace():
    arguments = [("model", 0, "key"), ("other", 0, "key"), ("model", 1, "key"), ("model", 0, "other")]
    assert len({compute_root_key(*values) for values in arguments}) == 4


def test_released_copy_is_evicted_before_a_cached_prefix():
    manager, _ = create_manager(2)
    for request_id in ("own", "copy"):
        manager.retain_blocks(request_id, [(request_id.encode(), b"")])
        manager.release_request(request_id, is_expendable=request_id == "copy")
    manager.pin_block(b"new", b"")
    assert set(manager.blocks) == {b"own", b"new"}


def test_expired_blocks_are_found_only_by_the_unfinished_request_that_retains_them():
    manager = BlockManager(SimpleNamespace(now=lambda: 0.0), 8)
    manager.retain_blocks("unfinished", [(b"key", b"data")], lifetime_s=0.0)
    assert manager.find_prefix([b"key"], "unfinished")
    assert not manager.find_prefix([b"key"], "other")


def test_requests_that_wait_longer_than_the_retention_still_find_their_expired_blocks():
    manager, clock = create_manager(8)
    for request_id in ("first", "second"):
        manager.retain_blocks(request_id, [(b"shared", b""), (request_id.encode(), b"")], lifetime_s=60.0)
    clock.now = lambda: RETENTION_S + 1
    manager.expire_blocks()
    counts = [len(manager.find_prefix([b"shared", b"first"], name)) for name in ("first", "second", "other")]
    assert counts == [2, 1, 0]


def cache_blocks(manager, request_id, keys, lifetime_s=3600.0, **options):
    manager.retain_blocks(request_id, [(key, key) for key in keys], lifetime_s)
    manager.release_request(request_id, **options)


def test_expendable_copy_does_not_displace_the_prefix_that_it_shares():
    manager, _ = create_manager(3)
    cache_blocks(manager, "old", [b"old"])
    cache_blocks(manager, "own", [b"shared"])
    cache_blocks(manager, "copy", [b"shared", b"copy"], is_expendable=True)
    for key in (b"first", b"second"):
        manager.pin_block(key, b"")
    assert set(manager.blocks) == {b"shared", b"first", b"second"}


def test_block_that_is_computed_again_is_in_memory_once():
    manager, _ = create_manager(2)
    manager.retain_blocks("request", [(b"key", bytearray(4))])
    assert manager.pin_block(b"key", data := bytearray(4)).data is data


def test_retentions_time_out_while_pinned_blocks_exceed_a_lowered_budget():
    manager, clock = create_manager(1)
    manager.pin_block(b"pinned", b"")
    for request_id in ("first", "second"):
        manager.retain_blocks(request_id, [])
    manager.capacity, clock.now = 0, lambda: RETENTION_S + 1
    manager.expire_blocks()
    assert manager.count_retained_blocks(-1) == []


def test_idle_copy_displaces_no_copy_of_a_live_request():
    manager, _ = create_manager(2)
    manager.retain_blocks("live", [(b"live", b"")])
    manager.retain_blocks("idle", [(b"idle-0", b""), (b"idle-1", b"")], is_idle=True)
    assert set(manager.blocks) == {b"live", b"idle-0"}


def test_blocks_are_written_once_half_of_the_memory_is_used_unless_they_are_expendable():
    manager, _ = create_manager(6)
    cache_blocks(manager, "first", [b"0", b"1"])
    cache_blocks(manager, "private", [b"private"], is_expendable=True)
    assert manager.select_unwritten_blocks(9) == []
    manager.pin_block(b"pinned", b"")
    assert [block.key for block in manager.select_unwritten_blocks(9)] == [b"1", b"0"]


def test_spilled_block_keeps_its_data_for_a_transfer_and_its_expiry():
    manager, clock = create_manager(1)
    cache_blocks(manager, "request", [b"key"], 10.0)
    (block,) = manager.find_prefix([b"key"])
    write_blocks(manager)
    manager.pin_block(b"new", b"")
    assert (block.data, manager.find_prefix([b"key"])) == (b"key", [])
    assert manager.find_spilled_prefix([b"key"], "other") == [b"key"]
    clock.now = lambda: 10.0
    assert manager.retain_prefix([b"key"], "other", 0.0, uses_disk=True) == 0
    manager.expire_blocks()
    assert not manager.written_keys and not manager.spilled_blocks


def test_expired_block_leaves_the_disk_although_its_request_is_never_released():
    manager, clock = create_manager(1)
    manager.retain_blocks("request", [(b"key", b"")], 60.0)
    write_blocks(manager)
    assert manager.written_keys
    clock.now = lambda: DISK_RETENTION_S + 0.5
    manager.expire_blocks()
    write_blocks(manager)
    assert not manager.written_keys and manager.find_prefix([b"key"], "request")


@pytest.mark.parametrize("seed", range(20))
def test_random_operations_keep_the_budget_and_leave_nothing_behind(seed):
    random, (manager, clock), pinned, now = Random(seed), create_manager(12), {}, 0.0
    clock.now = lambda: now
    for _ in range(300):
        request_id, name, lifetime_s = random.choice("abcde"), random.randrange(4), random.choice((0, 30, 200))
        keys = [bytes([name, index]) for index in range(random.randint(1, 6))]
        match random.randrange(9):
            case 0 if request_id not in pinned:
                pinned[request_id] = manager.pin_prefix(keys, request_id)
                pinned[request_id] += [manager.pin_block(key, key) for key in keys[len(pinned[request_id]) :]]
            case 1 | 2:
                manager.unpin_blocks(pinned.pop(request_id, []), request_id, lifetime_s)
            case 3:
                manager.retain_blocks(request_id, [(key, key) for key in keys], lifetime_s, is_idle=name == 0)
            case 4:
                manager.retain_prefix(keys, request_id, lifetime_s, uses_disk=True)
            case 5:
                manager.release_request(request_id, is_expendable=random.random() < 0.5)
            case 6:
                write_blocks(manager)
            case 7:
                manager.evict_spilled_block() if name else manager.erase_from_disk(keys[-1])
            case 8:
                now += random.choice((1, 40))
                manager.expire_blocks()
        pinned_keys = {block.key for blocks in pinned.values() for block in blocks}
        assert all(manager.blocks[block.key] is block for blocks in pinned.values() for block in blocks)
        assert len(manager.blocks) <= max(manager.capacity, len(pinned_keys))
        assert manager.pinned_count == len(pinned_keys)
        assert all(block.data == key for key, block in manager.blocks.items())
        assert manager.spilled_blocks.keys() == manager.written_keys - manager.blocks.keys()
    for request_id, blocks in pinned.items():
        manager.unpin_blocks(blocks, request_id, 30)
    for _ in range(2):
        now += 300
        manager.expire_blocks()
    manager.set_capacity(0)
    assert [name for name, value in vars(manager).items() if isinstance(value, dict | set) and value] == []
