"""Every entry node finds the token ids that another one has stored, until they expire or are erased."""

import pytest

from stagewire.entry import segment_store
from stagewire.testing.simulation.cluster import SimulatedCluster

SEGMENTS = {b"first": b"1111", b"second": b"2222"}


@pytest.fixture
def cluster():
    with SimulatedCluster() as cluster:
        cluster.start(1)
        yield cluster


def call_store(cluster, method_name, *arguments):
    async def call_method():
        getattr(cluster.entries[0].node.segment_store, method_name)(*arguments)

    cluster.entries[0].process.run_until_complete(call_method())
    cluster.world.run_for(0.1)


def find_segments(entry, namespace="a"):
    return entry.process.run_until_complete(entry.node.segment_store.find_segments(namespace, list(SEGMENTS), 0.2))


def list_stored_bytes(cluster):
    return sorted(entry.node.segment_store.stored_bytes for entry in cluster.entries)


def test_one_node_stores_segments_for_all_until_each_expires(cluster):
    call_store(cluster, "store_segments", "a", SEGMENTS, 2.0)
    assert list(map(find_segments, cluster.entries)) == [SEGMENTS] * 3
    assert list_stored_bytes(cluster)[:2] == [0, 0]
    assert find_segments(cluster.entries[1], "b") == {}
    call_store(cluster, "store_segments", "a", {b"first": None, b"unknown": None}, 5.0)
    call_store(cluster, "store_segments", "a", {b"first": None}, 1.0)
    cluster.world.run_for(2)
    assert find_segments(cluster.entries[1]) == {b"first": b"1111"}
    cluster.world.run_for(4)
    assert list_stored_bytes(cluster) == [0, 0, 0]


def test_erasure_frees_the_namespace(cluster):
    call_store(cluster, "store_segments", "a", SEGMENTS, 60.0)
    call_store(cluster, "erase_namespace", "a")
    assert list_stored_bytes(cluster) == [0, 0, 0]


def test_silent_home_costs_only_the_timeout(cluster):
    call_store(cluster, "store_segments", "a", SEGMENTS, 60.0)
    *others, home = sorted(cluster.entries, key=lambda entry: entry.node.segment_store.stored_bytes)
    home.process.kill(silent=True)
    started_at = cluster.world.now
    assert find_segments(others[0]) == {}
    assert cluster.world.now - started_at < 0.3


def test_full_store_evicts_the_least_recently_used_namespace(cluster, monkeypatch):
    monkeypatch.setattr(segment_store, "SEGMENT_OVERHEAD_BYTES", segment_store.BUDGET_BYTES // 5)
    for index in range(20):
        call_store(cluster, "store_segments", str(index), SEGMENTS, 60.0)
    assert 0 < list_stored_bytes(cluster)[-1] <= segment_store.BUDGET_BYTES
    assert [find_segments(cluster.entries[0], name) for name in ("0", "19")] == [{}, SEGMENTS]
