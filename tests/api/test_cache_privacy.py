"""The prefix cache confirms neither another caller's prompt nor a deleted one."""

import pytest
from msgspec.structs import replace

from stagewire.api import cache_generations
from stagewire.api.cache_generations import CacheGenerations
from stagewire.entry.records import RequestRecord
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SimulatedCluster

RECORD = RequestRecord("id", "", "", 0.0, "", [1], SamplingParams(1))


class GenerationCluster(SimulatedCluster):
    def __init__(self):
        super().__init__()
        self.generations = {}
        self.start_callbacks.append(self._create_generations)

    def _create_generations(self, machine):
        if exchange := getattr(machine.node, "exchange", None):
            self.generations[machine.node] = CacheGenerations(exchange, machine.node.service.log)

    def assign_namespace(self, entry, scope):
        call = self.generations[entry.node].assign_namespace(replace(RECORD, cache_namespace=scope))
        return entry.process.run_until_complete(call).cache_namespace

    def get_namespace(self, scope):
        """All entry nodes must share it, once they know the same groups and generations."""
        self.assign_namespace(self.entries[0], scope)
        self.world.run_for(1.1)
        [namespace] = {self.assign_namespace(entry, scope) for entry in self.entries}
        assert namespace != RECORD.request_id
        return namespace

    def delete_request(self, namespace):
        entry, record = self.entries[0], replace(RECORD, cache_namespace=namespace)
        entry.process.run_until_complete(self.generations[entry.node].retire_namespace(record))

    def restart_entries(self, entries):
        for entry in entries:
            entry.process.kill()
        for entry in entries:
            self.start_entry(entry.disk, host=entry.process.host)
        self.world.run_for(5)


@pytest.fixture
def cluster():
    with GenerationCluster() as cluster:
        cluster.start(1)
        yield cluster


async def submit_request(api, **fields):
    await api.session.post("/v1/completions", json={"prompt": "Hi", "max_tokens": 1, **fields})
    return (await api.service.submissions.get()).record


async def test_callers_without_an_identity_share_no_namespace(api):
    assert (await submit_request(api)).cache_namespace != (await submit_request(api)).cache_namespace


@pytest.mark.parametrize("field", ["user", "cache_salt", "prompt_cache_key"])
async def test_delete_retires_only_the_namespace_of_its_request(api, field):
    deleted, other = [await submit_request(api, **{field: value}) for value in "ab"]
    assert (await api.session.delete(f"/v1/requests/{deleted.request_id}")).status == 200
    first, second, third = [(await submit_request(api, **{field: value})).cache_namespace for value in "aab"]
    assert deleted.cache_namespace != first == second
    assert third == other.cache_namespace


def test_deleted_namespace_recurs_on_no_node_and_after_no_restart(cluster):
    deleted = cluster.get_namespace("a" * 32)
    cluster.delete_request(deleted)
    current = cluster.get_namespace("a" * 32)
    assert current != deleted
    for entry in cluster.entries:
        cluster.restart_entries([entry])
        assert cluster.get_namespace("a" * 32) == current
    cluster.restart_entries(cluster.entries)
    assert cluster.get_namespace("a" * 32) == current


def test_deleted_namespace_does_not_recur_beyond_the_scope_limit(cluster, monkeypatch):
    monkeypatch.setattr(cache_generations, "MAX_SCOPE_COUNT", 2)
    deleted = set()
    for letter in "aaabcdabcdeba":
        namespace = cluster.get_namespace(letter * 32)
        assert namespace not in deleted
        deleted.add(namespace)
        cluster.delete_request(namespace)


def test_deleted_namespace_does_not_recur_from_a_node_that_missed_the_delete(cluster):
    deleted, (*others, isolated) = cluster.get_namespace("a" * 32), cluster.entries
    cluster.world.network.partition([isolated.host], [entry.host for entry in others])
    cluster.delete_request(deleted)
    cluster.restart_entries(others)
    cluster.world.network.heal()
    cluster.world.run_for(10)
    assert cluster.get_namespace("a" * 32) != deleted


@pytest.mark.extended
@pytest.mark.parametrize("has_new_addresses", [False, True])
@pytest.mark.parametrize("partition_s", [0, 30])
@pytest.mark.parametrize("entry_count", [3, 4])
def test_deleted_namespace_does_not_recur_after_both_of_its_nodes_are_lost(entry_count, partition_s, has_new_addresses):
    with GenerationCluster().start(1, entry_count) as cluster:
        deleted, hosts = cluster.get_namespace("a" * 32), [entry.host for entry in cluster.entries]
        cluster.world.network.partition(hosts[:2], hosts[2:])
        cluster.delete_request(deleted)
        for entry in cluster.entries[:2]:
            entry.process.kill()
            cluster.start_entry(entry.disk, host=None if has_new_addresses else entry.host)
        cluster.world.run_for(partition_s)
        cluster.world.network.heal()
        cluster.world.run_for(20)
        assert cluster.get_namespace("a" * 32) != deleted


@pytest.mark.extended
def test_partition_and_new_entry_node_keep_the_namespace(cluster):
    expected, isolated = cluster.get_namespace("a" * 32), cluster.entries[0]
    cluster.world.network.cut_links(isolated.host)
    cluster.world.run_for(30)
    cluster.world.network.heal()
    cluster.world.run_for(20)
    cluster.start_entry()
    cluster.world.run_for(10)
    assert cluster.get_namespace("a" * 32) == expected


@pytest.mark.extended
@pytest.mark.parametrize("restart_delay_s", [0, 1, 5])
def test_deleted_namespace_does_not_recur_from_a_node_that_was_paused_while_the_others_left(cluster, restart_delay_s):
    deleted, (*others, paused) = cluster.get_namespace("a" * 32), cluster.entries
    paused.process.pause()
    cluster.world.run_for(12)
    cluster.delete_request(deleted)
    for entry in others:
        entry.process.spawn(entry.node.stop())
    cluster.world.run_for(1)
    paused.process.resume()
    cluster.world.run_for(restart_delay_s)
    cluster.restart_entries(others)
    cluster.world.run_for(12)
    assert cluster.get_namespace("a" * 32) != deleted


@pytest.mark.extended
def test_replacement_of_a_drained_entry_node_keeps_the_namespace(cluster):
    expected = cluster.get_namespace("a" * 32)
    cluster.entries[0].drain()
    cluster.wait_until(lambda: len(cluster.entries) == 2)
    cluster.start_entry()
    cluster.world.run_for(10)
    assert cluster.get_namespace("a" * 32) == expected


@pytest.mark.parametrize("is_healed", [False, True])
@pytest.mark.parametrize("partition_s", [0, 1, pytest.param(5, marks=pytest.mark.extended)])
def test_deleted_namespace_is_not_assigned_during_or_directly_after_a_partition(cluster, partition_s, is_healed):
    deleted, (*others, isolated) = cluster.get_namespace("a" * 32), cluster.entries
    cluster.world.network.partition([isolated.host], [entry.host for entry in others])
    cluster.delete_request(deleted)
    cluster.world.run_for(partition_s)
    if is_healed:
        cluster.world.network.heal()
    assert cluster.assign_namespace(isolated, "a" * 32) != deleted


def test_delete_of_a_private_retry_retires_the_namespace_of_its_failed_try(cluster):
    entry, namespace = cluster.entries[0], cluster.get_namespace(scope := "a" * 32)
    retry = replace(RECORD, cache_namespace=RECORD.request_id, cache_scope=scope)
    entry.process.run_until_complete(cluster.generations[entry.node].retire_namespace(retry))
    assert cluster.get_namespace(scope) != namespace
