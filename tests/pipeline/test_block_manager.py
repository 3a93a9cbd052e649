from types import SimpleNamespace

import pytest

from stagewire.config import Config, ModelConfig, StageConfig
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.pipeline.kv_cache.block_manager import RETENTION_S, BlockManager, compute_root_key
from stagewire.pipeline.kv_cache.budget import compute_budget_limit, compute_capacities, read_memory_limit
from stagewire.pipeline.messages import count_blocks


def create_manager(capacity, cache_capacity):
    clock = SimpleNamespace(now=lambda: 0.0)
    return BlockManager(clock, capacity, cache_capacity), clock


def test_eviction_takes_finished_blocks_then_copies_and_never_pinned_blocks():
    manager, _ = create_manager(5, 5)
    manager.pin_block(b"pinned", b"")
    manager.retain_blocks("live", [(b"copy-0", b""), (b"copy-1", b"")])
    manager.retain_blocks("finished", [(b"cached-0", b""), (b"cached-1", b"")])
    manager.release_request("finished")
    for number, expected_keys in enumerate([{b"cached-1"}, {b"cached-0"}, {b"copy-1"}, {b"copy-0"}, set()]):
        keys = set(manager.blocks)
        manager.pin_block(bytes([number]), b"")
        assert keys - set(manager.blocks) == expected_keys


def test_new_copies_evict_the_blocks_of_the_least_recently_extended_request():
    manager, _ = create_manager(4, 0)
    manager.retain_blocks("live", [(b"live-0", b"")])
    manager.retain_blocks("abandoned", [(b"abandoned-0", b""), (b"abandoned-1", b"")])
    manager.retain_blocks("live", [(b"live-1", b""), (b"live-2", b"")])
    assert set(manager.blocks) == {b"abandoned-0", b"live-0", b"live-1", b"live-2"}


def test_prefix_ends_at_the_first_absent_block():
    manager, _ = create_manager(5, 5)
    manager.retain_blocks("request", [(b"0", b"first"), (b"2", b"third")])
    assert [block.data for block in manager.pin_prefix([b"0", b"1", b"2"])] == [b"first"]


def test_shared_block_stays_until_its_last_user_unpins_it():
    manager, _ = create_manager(5, 0)
    blocks = [manager.pin_block(b"shared", b"data") for _ in range(2)]
    for block, expected_keys in zip(blocks, ([b"shared"], []), strict=True):
        manager.unpin_blocks([block], "request")
        manager.release_request("request")
        assert list(manager.blocks) == expected_keys


def test_copies_that_are_never_released_expire():
    manager, clock = create_manager(5, 0)
    manager.retain_blocks("old", [(b"old", b"")])
    clock.now = lambda: RETENTION_S + 1
    manager.retain_blocks("new", [(b"new", b"")])
    assert list(manager.blocks) == [b"new"]


def test_keys_differ_by_model_stage_and_namespace():
    arguments = [("model", 0, "key"), ("other", 0, "key"), ("model", 1, "key"), ("model", 0, "other")]
    assert len({compute_root_key(*values) for values in arguments}) == 4


def test_budget_below_one_context_is_refused():
    config = Config(stage=StageConfig(kv_budget_mib=1))
    with pytest.raises(UsageError, match="kv_budget_mib is 1"):
        compute_capacities(config, create_backend(config.model))


REAL_MODEL = ModelConfig(backend="transformers")
REAL_BACKEND = SimpleNamespace(max_context_tokens=8192, kv_bytes_per_token=256)


def test_budget_of_one_context_is_enough_for_any_output_limit():
    config = Config(model=REAL_MODEL, stage=StageConfig(kv_budget_mib=2.2))
    assert compute_capacities(config, REAL_BACKEND)[0] >= count_blocks(8192)


def test_large_output_limits_fit_the_default_budget_without_enlarging_the_prefix_cache():
    capacity, cache_capacity = compute_capacities(Config(model=REAL_MODEL), REAL_BACKEND)
    assert capacity >= 200 * count_blocks(1000 + 4096)
    assert cache_capacity == 8 * count_blocks(8192)


def test_released_copy_is_evicted_before_a_cached_prefix():
    manager, _ = create_manager(2, 2)
    for request_id in ("own", "copy"):
        manager.retain_blocks(request_id, [(request_id.encode(), b"")])
        manager.release_request(request_id, is_copy=request_id == "copy")
    manager.pin_block(b"new", b"")
    assert set(manager.blocks) == {b"own", b"new"}


@pytest.mark.parametrize(
    ("line", "files"),
    [
        ("0::/slice/unit", {"slice/memory.max": "1073741824\n", "slice/unit/memory.max": "max\n"}),
        ("0::/", {"memory.max": "1073741824\n"}),
        ("4:cpu,memory:/docker/id", {"memory/memory.limit_in_bytes": "1073741824\n"}),
    ],
)
def test_default_budget_fits_the_cgroup_limit(tmp_path, line, files):
    for name, text in {"../../../proc/self/cgroup": line, **files}.items():
        path = (tmp_path / "sys/fs/cgroup" / name).resolve()
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(text)
    assert read_memory_limit(tmp_path) == 2**30
    assert compute_budget_limit(2**30) == 2**29


def test_expired_blocks_are_found_only_by_the_unfinished_request_that_retains_them():
    manager = BlockManager(SimpleNamespace(now=lambda: 0.0), 8, 8)
    manager.retain_blocks("unfinished", [(b"key", b"data")], lifetime_s=0.0)
    assert manager.find_prefix([b"key"], "unfinished")
    assert not manager.find_prefix([b"key"], "other")


def test_requests_that_wait_longer_than_the_retention_still_find_their_expired_blocks():
    manager, clock = create_manager(8, 8)
    for request_id in ("first", "second"):
        manager.retain_blocks(request_id, [(b"shared", b""), (request_id.encode(), b"")], lifetime_s=60.0)
    clock.now = lambda: RETENTION_S + 1
    manager.retain_blocks("other", [])
    counts = [len(manager.find_prefix([b"shared", b"first"], name)) for name in ("first", "second", "other")]
    assert counts == [2, 1, 0]
