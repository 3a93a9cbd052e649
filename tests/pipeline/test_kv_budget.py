"""The default KV budget follows the memory of the machine, its cgroups and the other stages on it."""

import os
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewire.config import Config, ModelConfig, StageConfig
from stagewire.errors import UsageError
from stagewire.model.backends import create_backend
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.host import MemoryPool, SystemHost
from stagewire.pipeline.kv_cache.budget import MIN_SHRUNK_BUDGET_BYTES, MemoryBudget
from stagewire.pipeline.messages import count_blocks
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.host import SimulatedHost

GIB = 2**30
MEMBERSHIP = SimpleNamespace(environment=SimpleNamespace(node_id=""))


def create_budget(config, memory_bytes=16 * GIB, **options):
    host = SimulatedHost([MemoryPool("", memory_bytes)], **options)
    return MemoryBudget(config, create_backend(config.model), host, MEMBERSHIP)


def list_budgets_gib(cluster):
    cluster.world.run_for(3)
    return [round(stage.node.get_statistics()["kv_budget_bytes"] / GIB, 2) for stage in cluster.stages]


def test_budget_below_one_context_is_refused():
    with pytest.raises(UsageError, match="kv_budget_mib is 1"):
        create_budget(Config(stage=StageConfig(kv_budget_mib=1)))


def test_budget_of_one_context_is_enough_for_any_output_limit():
    config = Config(model=ModelConfig(max_context_tokens=8192), stage=StageConfig(kv_budget_mib=2.2))
    assert create_budget(config).compute_capacity(0) >= count_blocks(8192)


def test_large_output_limits_fit_the_default_budget_without_evicting_the_prefix_cache():
    config = Config(model=ModelConfig(kv_bytes_per_token=256, max_context_tokens=8192))
    assert create_budget(config, GIB).compute_capacity(0) >= 200 * count_blocks(1000 + 4096)
    config = replace(
        SMALL_CONFIG, model=replace(SMALL_CONFIG.model, max_context_tokens=1024), stage=StageConfig(kv_budget_mib=0.05)
    )
    with SimulatedCluster(config=config).start() as cluster:
        cluster.submit_request(range(800), SamplingParams(1))
        cluster.verify_completion()
        client = cluster.submit_request([7], SamplingParams(1000, ignore_eos=True))
        cluster.wait_until(lambda: client.stream.texts)
        statistics = cluster.stages[0].node.get_statistics()
        assert statistics["kv_cache_usage_perc"] > 0.75  # Reserved, of 81 blocks.
        assert statistics["kv_blocks_stored"] == count_blocks(800)


def test_default_budget_is_at_most_half_of_the_memory():
    config = Config(model=ModelConfig(kv_bytes_per_token=8192, max_context_tokens=262_144))  # 2 GiB per context.
    for memory_gib in (5, 256):
        budget = create_budget(config, memory_gib * GIB)
        assert 0.499 < budget.compute_capacity(0) * budget.block_bytes / (memory_gib * GIB) <= 0.5
    with pytest.raises(UsageError, match="max_context_tokens = 262144"):
        create_budget(config, 3 * GIB)


@pytest.mark.parametrize(
    ("stored_gib", "spare_gib", "expected_bytes"),
    [(0, 2, 2 * GIB), (3, -1, 2 * GIB), (3, 9, 8 * GIB), (1, -9, MIN_SHRUNK_BUDGET_BYTES)],
)
def test_default_budget_leaves_the_memory_that_is_in_use(stored_gib, spare_gib, expected_bytes):
    budget = create_budget(Config(), spare_bytes=spare_gib * GIB)
    capacity = budget.compute_capacity(stored_gib * GIB // budget.block_bytes)
    assert capacity * budget.block_bytes == pytest.approx(expected_bytes, rel=1e-3)


def test_configured_budget_is_fixed():
    budget = create_budget(Config(stage=StageConfig(kv_budget_mib=12 * 1024)), spare_bytes=-GIB)
    assert budget.compute_capacity(0) == 12 * GIB // budget.block_bytes


def test_stages_share_half_of_their_machine_and_of_their_cgroup():
    machine, cgroup = MemoryPool("machine", 48 * GIB), MemoryPool("cgroup", 8 * GIB)
    pools = iter([[machine], [machine, cgroup], [machine, cgroup], [MemoryPool("other", 48 * GIB)]])
    with SimulatedCluster() as cluster:
        cluster.create_host = lambda: SimulatedHost(next(pools))
        cluster.start(spare_count=1)
        assert list_budgets_gib(cluster) == [8, 2, 2, 24]
        cluster.stages[2].process.kill()
        cluster.world.run_for(10)
        assert list_budgets_gib(cluster) == [12, 4, 24]


def test_streams_finish_while_the_budget_shrinks_below_their_blocks():
    config = Config(
        model=ModelConfig(stage_count=1, activation_bytes=64, kv_bytes_per_token=64, max_context_tokens=160)
    )
    with SimulatedCluster(config=config).start() as cluster:
        clients = [cluster.submit_request() for _ in range(6)]
        cluster.wait_until(lambda: all(client.stream.texts for client in clients))
        (host,) = cluster.hosts.values()
        host.memory_pools = [MemoryPool("", 1)]
        cluster.verify_completion()
        assert cluster.world.get_events("attempt_started", reason="preempted")
        assert cluster.stages[0].node.get_statistics()["kv_blocks_stored"] <= 2 * count_blocks(160)


@pytest.mark.parametrize(
    ("line", "directory", "names"),
    [
        ("0::/slice/unit", "slice", ("memory.max", "memory.current", "inactive_file", "file_mapped")),
        ("0::/", "", ("memory.max", "memory.current", "active_file", "file_mapped")),
        (
            "4:cpu,memory:/docker/id",
            "memory",
            ("memory.limit_in_bytes", "memory.usage_in_bytes", "total_inactive_file", "total_mapped_file"),
        ),
    ],
)
def test_host_reads_the_cgroup_limit_and_usage(tmp_path, monkeypatch, line, directory, names):
    monkeypatch.setattr("stagewire.pipeline.host.count_free_pool_bytes", lambda: 0)
    files = {
        "proc/self/cgroup": line,
        "proc/meminfo": f"MemFree: 1 kB\nMemAvailable:   {2**40} kB\n",
        "sys/fs/cgroup/slice/unit/memory.max": "max\n",
        f"sys/fs/cgroup/{directory}/{names[0]}": f"{GIB}\n",
        f"sys/fs/cgroup/{directory}/{names[1]}": f"{GIB * 3 // 4}\n",
        f"sys/fs/cgroup/{directory}/memory.stat": f"{names[2]} {GIB // 2}\n{names[3]} {GIB // 4}\n",
    }
    for name, text in files.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text)
    host = SystemHost(root=tmp_path)
    machine, cgroup = host.memory_pools
    assert (machine.byte_count, cgroup.byte_count) == (os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), GIB)
    assert machine.pool_id != cgroup.pool_id
    assert host.read_spare_memory() == GIB * 3 / 8
    (tmp_path / "proc/meminfo").write_text("MemAvailable: 0 kB\n")
    assert host.read_spare_memory() == -machine.byte_count / 8


def test_missing_disk_directory_is_refused(tmp_path):
    with pytest.raises(UsageError, match="kv_disk_directory"):
        SystemHost(str(tmp_path / "missing"))
