"""Which entry nodes accept a caller's own key whose shard has no group yet."""

import pytest

from stagewire.entry.errors import UnavailableError
from tests.support.entry import MEMBER_DEATH_S, UNIX_TIME, EntryCluster, list_hosts
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.old_formats import create_old_disk


def submit_own_key(cluster, entry, key="key"):
    """Return the request id, or None after a refusal."""
    try:
        return cluster.accept_request(entry, key, is_idempotent=True, is_best_effort=False).record.request_id
    except UnavailableError:
        return None


def count_runs(cluster, entries):
    return len({submit_own_key(cluster, entry) for entry in entries} - {None})


NO_GROUP_XFAIL = pytest.mark.xfail(strict=True, raises=KnownBugError, reason="no view has recorded the losses")


@pytest.mark.parametrize(
    ("entry_count", "has_group"), [(5, True), (6, True), pytest.param(5, False, marks=NO_GROUP_XFAIL)]
)
def test_key_is_accepted_with_a_shared_namespace_after_crashes_in_turn(entry_count, has_group):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        entry, *others = cluster.entries
        cluster.create_groups(entry, ["another shard"] * has_group)
        for other in others[:3]:
            other.process.kill()
            cluster.world.run_for(MEMBER_DEATH_S)
        with expect_symptom(UnavailableError, "entry nodes are silent"):
            state = cluster.accept_request(entry, "key", is_idempotent=True, is_best_effort=False)
        assert state.record.cache_namespace == ""


@pytest.mark.parametrize(("entry_count", "member_count"), [(4, 1), (7, 2)])
def test_key_runs_at_most_once_after_one_side_of_a_partition_restarts(entry_count, member_count):
    """The restarted side has `member_count` members of the only group, which is one less than a majority."""
    with EntryCluster().start(entry_count=entry_count) as cluster:
        cluster.create_groups(cluster.entries[0], ["another shard"])
        addresses = [peer.address for peer in cluster.entries[0].node.service.log.list_members("another shard")]
        members = [each for each in cluster.entries if each.process.address in addresses]
        side = [*members[:member_count], next(each for each in cluster.entries if each not in members)]
        cluster.network.partition(list_hosts(side), [each.host for each in cluster.entries if each not in side])
        for entry in side:
            entry.process.kill()
        restarted = [cluster.restart_entry(entry) for entry in side]
        cluster.world.run_for(10)
        assert submit_own_key(cluster, members[-1])
        assert submit_own_key(cluster, restarted[0]) is None


def test_blocked_group_does_not_stop_other_shards_on_a_restarted_node():
    with EntryCluster().start(entry_count=7) as cluster:
        entry, keys = cluster.entries[0], [f"key-{index}" for index in range(12)]
        cluster.create_groups(entry, keys)
        cluster.world.run_for(5)
        for other in cluster.entries[4:]:
            other.process.kill()
        entry.process.kill()
        entry = cluster.restart_entry(entry)
        cluster.world.run_for(10)
        log = entry.node.service.log
        available_keys = list(filter(log.has_majority, keys))
        assert log.list_blocked_groups() and available_keys
        assert all(submit_own_key(cluster, entry, key) for key in available_keys)


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="no group decides between two equal halves")
def test_key_runs_once_on_equal_halves_of_a_cluster_without_a_group():
    with EntryCluster().start(entry_count=4) as cluster:
        cluster.network.partition(list_hosts(cluster.entries[:2]), list_hosts(cluster.entries[2:]))
        cluster.world.run_for(5)
        run_count = count_runs(cluster, cluster.entries[::2])
        with expect_symptom():
            assert run_count <= 1


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="each side is identical to a healthy cluster")
def test_key_runs_once_on_entry_nodes_that_have_never_met():
    with EntryCluster().start(entry_count=2) as cluster:
        first, hosts = cluster.entries[0], [machine.host for machine in cluster.machines]
        cluster.network.partition(hosts, ["entry-2", "entry-3"])
        cluster.seeds = ["entry-2:7000"]
        second, _ = (cluster.start_entry(host=f"entry-{index}") for index in (2, 3))
        cluster.world.run_for(4)
        run_count = count_runs(cluster, [first, second])
        with expect_symptom():
            assert run_count <= 1


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a missing store of format 3 does not stop a key")
def test_key_runs_once_while_its_stores_of_an_older_format_are_missing():
    with EntryCluster() as cluster:
        for index in range(2):
            cluster.start_entry(create_old_disk(cluster.world, 3, index, 5, [], UNIX_TIME))
        entry = cluster.start(entry_count=0).entries[0]
        cluster.world.run_for(5)
        request_id = submit_own_key(cluster, entry)
        with expect_symptom():
            assert request_id is None  # The three missing stores may have accepted it.


def test_refused_key_stays_refused_after_its_node_restarts():
    with EntryCluster() as cluster:
        for site in "aaabc":
            cluster.start_entry(site=site)
        side, others = cluster.start(entry_count=0).entries[:3], cluster.entries[3:]
        cluster.create_groups(side[0], ["another shard"])
        cluster.network.partition(list_hosts(side), list_hosts(others))
        cluster.world.run_for(10)
        assert submit_own_key(cluster, others[0])
        assert submit_own_key(cluster, side[0]) is None
        cluster.world.run_for(5)
        restarted = cluster.restart_entry(side[0])
        cluster.world.run_for(10)
        assert submit_own_key(cluster, restarted) is None


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="until the first group, the node count is only in memory")
def test_key_runs_once_after_a_restart_in_a_partition_that_precedes_the_first_prompt():
    with EntryCluster().start(entry_count=5) as cluster:
        side, others = cluster.entries[:2], cluster.entries[2:]
        cluster.network.partition(list_hosts(side), list_hosts(others))
        cluster.world.run_for(10)
        assert submit_own_key(cluster, others[0])
        assert submit_own_key(cluster, side[0]) is None
        restarted = cluster.restart_entry(side[0])
        cluster.world.run_for(10)
        with expect_symptom():
            assert submit_own_key(cluster, restarted) is None


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="each side is identical to a cluster that lost one node")
def test_key_runs_once_if_two_separated_nodes_each_get_a_new_partner():
    with EntryCluster().start(entry_count=2) as cluster:
        first, second = cluster.entries
        cluster.create_groups(first, ["key"])
        cluster.network.partition([first.host, "entry-2"], [second.host, "entry-3"])
        for index in (2, 3):
            cluster.start_entry(host=f"entry-{index}")
        cluster.world.run_for(15)
        run_count = count_runs(cluster, [first, second])
        with expect_symptom():
            assert run_count <= 1
