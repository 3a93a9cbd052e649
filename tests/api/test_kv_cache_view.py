"""Operators see the hit rate, the causes of misses, the bytes in each tier and the conversations without a copy."""

import msgspec

from stagewire.api.cluster_view.kv_cache import CACHE_WINDOW_S, CacheSampler, describe_kv_cache
from stagewire.cli.status import summarize_kv_cache
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.host import SimulatedHost, SimulatedScratchFile
from tests.support.conversations import CONFIG, Conversation, limit_memory, sum_statistic


def test_rates_cover_only_the_window():
    sampler, hits = CacheSampler(), "prefix_cache_hits_total"
    assert sampler.count_recent_tokens({hits: 5}, 1.0) == {"hits": 5}
    statistics = {hits: 14, "prefix_cache_misses_lost_total": 1}
    counts = sampler.count_recent_tokens(statistics, 2.0 + CACHE_WINDOW_S)
    text = summarize_kv_cache(msgspec.to_builtins(describe_kv_cache([counts, {"misses_no_namespace": 10}], [])))
    assert text.endswith("Prompt tokens in 5 min: 45.0% cached, 50.0% no namespace, 5.0% lost.")
    assert describe_kv_cache([{}], []).hit_rate is None


def test_entry_node_sums_the_tiers_of_all_stages():
    def describe_cluster():
        cluster.world.run_for(3)
        return describe_kv_cache([], cluster.entries[0].node.dispatcher.describe_pipelines())

    with SimulatedCluster(config=limit_memory(CONFIG, 2.5)) as cluster:
        cluster.create_host = lambda: SimulatedHost(scratch_file=SimulatedScratchFile(2**30))
        cluster.start(2)
        for user in "ab":
            Conversation(cluster, user).run_turn()
        view = describe_cluster()
        for name in ("budget_bytes", "memory_bytes", "disk_bytes"):
            assert getattr(view, name) == sum_statistic(cluster, f"kv_{name}") > 0
        assert view.conversations_without_copy == 0
