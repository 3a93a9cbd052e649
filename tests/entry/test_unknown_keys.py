"""A store that cannot answer for a key does not make it absent, and any trace of the key prevents a second run."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from tests.support.entry import MEMBER_DEATH_S, EntryCluster, list_hosts


def restart_two_entries(cluster, *, is_reboot):
    """Stop every entry node, and start only two again."""
    entries = list(cluster.entries)
    for entry in entries:
        entry.process.kill()
        if is_reboot:
            entry.disk.lose_power()
    restarted = [cluster.restart_entry(entry) for entry in entries[:2]]
    cluster.world.run_for(6)
    return restarted[0]


def submit_key(cluster, entry, key="key", *, is_best_effort=True, **fields):
    return cluster.accept_request(entry, key, is_idempotent=True, is_best_effort=is_best_effort, **fields)


def split_entries(cluster, count):
    """Cut the first `count` entry nodes off from the others. Both sides still reach the stages."""
    cluster.network.partition(list_hosts(cluster.entries[:count]), list_hosts(cluster.entries[count:]))


@pytest.mark.parametrize(("entry_count", "is_reboot"), [(3, True), (5, False)])
@pytest.mark.parametrize("max_tokens", [3, 4000])
def test_retry_continues_its_request_after_a_staggered_restart(entry_count, is_reboot, max_tokens):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        first = submit_key(cluster, cluster.entries[0], max_tokens=max_tokens)
        cluster.world.run_for(3)
        entry = restart_two_entries(cluster, is_reboot=is_reboot)
        assert submit_key(cluster, entry, max_tokens=max_tokens).record.request_id == first.record.request_id


def test_rebooted_members_refuse_a_deleted_key_and_an_own_key_that_they_cannot_exclude():
    with EntryCluster().start() as cluster:
        cluster.create_groups(cluster.entries[0], ["own"])
        submit_key(cluster, cluster.entries[0])
        cluster.delete_request(cluster.entries[0], "key")
        entry = restart_two_entries(cluster, is_reboot=True)
        for key in ("key", "own"):
            with pytest.raises(UnavailableError) as error:
                submit_key(cluster, entry, key, is_best_effort=key == "key")
            assert error.value.may_exist
        submit_key(cluster, entry, "own")


def test_member_remembers_the_acceptance_after_a_resume():
    with EntryCluster().start(entry_count=5) as cluster:
        first = submit_key(cluster, cluster.entries[4], max_tokens=4000)
        cluster.world.run_for(1)
        split_entries(cluster, 2)
        cluster.world.run_for(8)
        cluster.resume_with_prompt(cluster.entries[0], first, 0).subscribe(lambda: None)
        cluster.world.run_for(1)
        assert submit_key(cluster, cluster.entries[0], max_tokens=4000).record.request_id == first.record.request_id


@pytest.mark.parametrize("has_group", [False, True])
@pytest.mark.parametrize("entry_count", [2, 3, 4, 5])
def test_own_key_is_accepted_after_the_loss_of_one_node(entry_count, has_group):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        entry = cluster.entries[0]
        cluster.create_groups(entry, ["key"] * has_group)
        cluster.entries[1].process.kill()
        if entry_count == 2:
            cluster.start_entry()
        cluster.world.run_for(3)
        submit_key(cluster, entry, is_best_effort=False)


def test_smaller_side_refuses_an_own_key_whose_shard_has_no_group_until_the_others_are_forgotten():
    with EntryCluster().start(entry_count=5) as cluster:
        entry, _, *others = cluster.entries
        cluster.create_groups(entry, ["another shard"])
        split_entries(cluster, 2)
        cluster.world.run_for(5)
        submit_key(cluster, others[0], is_best_effort=False)
        with pytest.raises(UnavailableError, match="3 entry nodes are silent"):
            submit_key(cluster, entry, is_best_effort=False)
        for other in others:
            other.process.kill()
        cluster.world.run_for(MEMBER_DEATH_S)
        cluster.forget_stores(entry, others)
        submit_key(cluster, entry, "new", is_best_effort=False)


@pytest.mark.parametrize("is_local", [False, True])
def test_resume_without_a_majority_is_refused_if_a_node_that_answers_has_the_tombstone(is_local):
    with EntryCluster().start(entry_count=5) as cluster:
        entry = cluster.entries[0]
        state = submit_key(cluster, entry)
        cluster.wait_until(lambda: state.outcome)
        cluster.delete_request(entry, "key")
        cluster.world.run_for(1)
        for other in cluster.entries[1:]:
            other.process.kill()
        if not is_local:
            entry = cluster.start_entry()
            cluster.world.run_for(2)
        with pytest.raises(UnavailableError, match="no majority"):
            cluster.resume_with_prompt(entry, state, 0)
        assert not cluster.count_drivers()


def test_resume_that_missed_a_delete_ends_with_request_not_found():
    with EntryCluster().start() as cluster:
        entry, other, _ = cluster.entries
        state = submit_key(cluster, other, max_tokens=2000)
        state.subscribe(lambda: None)
        cluster.wait_until(lambda: state.outcome, 120)
        cluster.world.run_for(1)
        split_entries(cluster, 1)
        cluster.delete_request(other, "key")
        resumed = cluster.resume_with_prompt(entry, state, 0)
        resumed.subscribe(lambda: None)
        cluster.network.heal()
        cluster.wait_until(lambda: resumed.outcome)
        assert resumed.outcome.error_code == "request_not_found"


@pytest.mark.parametrize("key", ["key", "new"])
def test_draining_node_tells_whether_the_key_may_exist(key):
    with EntryCluster().start() as cluster:
        entry, other, _ = cluster.entries
        submit_key(cluster, other, max_tokens=4000)
        entry.node.service.actor.is_draining = True
        with pytest.raises(UnavailableError, match="shutting down") as error:
            submit_key(cluster, entry, key)
        assert error.value.may_exist == (key == "key")
        split_entries(cluster, 1)
        with pytest.raises(UnavailableError, match="shutting down") as error:
            submit_key(cluster, entry)
        assert error.value.may_exist


def create_shared_record(cluster, namespace, **fields):
    return replace(cluster.create_record("key", **fields), cache_namespace=namespace, cache_scope="scope")


def list_retired_namespaces(cluster):
    """Return a list that grows with each erasure."""
    namespaces = []

    async def retire_namespace(record):
        namespaces.append(record.cache_namespace)

    for entry in cluster.entries:
        entry.node.service.prepare_erasure = retire_namespace
    return namespaces


def test_delete_retires_the_first_namespace_after_a_retry_without_a_majority():
    with EntryCluster().start(entry_count=7) as cluster:
        retired = list_retired_namespaces(cluster)
        cluster.create_groups(cluster.entries[0], ["key"])
        addresses = [peer.address for peer in cluster.entries[0].node.service.log.list_members("key")]
        member, *members = (each for each in cluster.entries if each.process.address in addresses)
        outsider, *others = (each for each in cluster.entries if each.process.address not in addresses)
        cluster.submit_record(members[0], create_shared_record(cluster, "first", max_tokens=2000))
        cluster.world.run_for(0.1)
        cluster.network.partition(list_hosts([member, outsider]), list_hosts([*members, *others]))
        retry = cluster.submit_record(outsider, create_shared_record(cluster, "second", max_tokens=2000))
        retry.subscribe(lambda: None)
        assert retry.record.cache_namespace == "key"
        cluster.network.heal()
        cluster.wait_until(lambda: retry.outcome, 120)
        cluster.delete_request(member, "key")
        assert retired == ["first"]


def test_delete_of_a_possible_second_run_waits_until_it_can_retire_the_first_namespace():
    with EntryCluster().start(entry_count=5) as cluster:
        retired, (entry, *_, other) = list_retired_namespaces(cluster), cluster.entries
        cluster.create_groups(entry, ["key"])
        split_entries(cluster, 2)
        cluster.world.run_for(5)
        first, second = (
            cluster.submit_record(each, create_shared_record(cluster, "shared")) for each in (other, entry)
        )
        assert (first.record.cache_namespace, second.record.cache_namespace) == ("shared", "key")
        with pytest.raises(UnavailableError, match="prefix cache"):
            cluster.delete_request(entry, second.record.request_id)
        cluster.network.heal()
        cluster.world.run_for(10)
        cluster.delete_request(entry, second.record.request_id)
        assert "shared" in retired


def test_other_run_is_erased_with_its_namespace_although_a_third_group_is_blocked():
    with EntryCluster().start(entry_count=7) as cluster:
        retired, entries = list_retired_namespaces(cluster), list(cluster.entries)
        sides = entries[:2], entries[2:4], entries[4:]
        for side in sides:
            cluster.network.partition(list_hosts(side), [each.host for each in entries if each not in side])
        cluster.world.run_for(5)
        request_ids = [submit_key(cluster, side[0]).record.request_id for side in sides]
        cluster.delete_request(sides[2][0], request_ids[2])
        cluster.network.heal()
        cluster.world.run_for(0)
        blocked_views = sides[0][0].node.service.log.context.views.views
        for entry in sides[0]:
            entry.process.kill()
        for entry in entries[2:]:
            views = entry.node.service.log.context.views
            timed_views = map(sides[0][0].node.service.log.context.views.get_timed_view, blocked_views)
            entry.process.run(views.learn_views, list(timed_views))
        cluster.world.run_for(20)
        assert not cluster.count_copies()["key"] and len(retired) > 1


def test_own_key_is_refused_while_one_of_its_groups_imports_rows():
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        cluster.create_groups(entry, ["key"])
        context = entry.node.service.log.context
        [closed_id] = context.views.active_views
        entries = list(cluster.entries)
        restart_two_entries(cluster, is_reboot=True)
        entry = cluster.restart_entry(entries[2])
        cluster.world.run_for(5)
        entry.node.service.log.context.pending_imports.expect_import(closed_id, None, 20)
        with pytest.raises(UnavailableError, match="cannot tell whether"):
            submit_key(cluster, entry, is_best_effort=False)
        cluster.world.run_for(20)
        submit_key(cluster, entry, is_best_effort=False)
