"""A retry on the smaller side of a partition finds the request that its key already has."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from tests.support.entry import EntryCluster, create_key_in_shard, list_hosts


@pytest.fixture
def cluster():
    with EntryCluster().start(entry_count=7) as cluster:
        cluster.create_groups(cluster.entries[0], ["key"])
        yield cluster


def split_entries(cluster):
    """Return the five members of the key's group, and the two other entry nodes."""
    addresses = [peer.address for peer in cluster.entries[0].node.service.log.list_members("key")]
    members = [entry for entry in cluster.entries if entry.process.address in addresses]
    return members, [entry for entry in cluster.entries if entry not in members]


def cut_off_entries(cluster, *entries):
    """Both sides still reach the stages."""
    cluster.world.run_for(1)
    cluster.network.partition(list_hosts(entries), [each.host for each in cluster.entries if each not in entries])
    cluster.world.run_for(5)


@pytest.mark.parametrize("max_tokens", [3, 1000])
@pytest.mark.parametrize("is_member", [False, True])
def test_retry_that_reaches_one_member_continues_the_request(cluster, max_tokens, is_member):
    members, others = split_entries(cluster)
    first = cluster.accept_request(members[0], "key", is_idempotent=True, max_tokens=max_tokens)
    cut_off_entries(cluster, members[1], others[0])
    entry = members[1] if is_member else others[0]
    retry = cluster.accept_request(entry, "key", is_idempotent=True, max_tokens=max_tokens)
    assert retry.record.request_id == first.record.request_id
    retry.subscribe(lambda: None)
    cluster.wait_until(lambda: retry.outcome, 120)
    assert retry.token_ids == cluster.generate_reference("key").token_ids
    cluster.network.heal()
    cluster.world.run_for(30)
    cluster.verify_request(entry, "key")
    assert len(cluster.get_finish_events("key")) == 1


def test_retry_that_reaches_only_the_driver_continues_the_request(cluster):
    _, others = split_entries(cluster)
    first = cluster.accept_request(others[0], "key", is_idempotent=True, max_tokens=4000)
    first.subscribe(lambda: None)
    cut_off_entries(cluster, *others)
    retry = cluster.accept_request(others[1], "key", is_idempotent=True, max_tokens=4000)
    assert retry.record.request_id == first.record.request_id


def test_retry_that_reaches_a_tombstone_is_unavailable(cluster):
    members, others = split_entries(cluster)
    cluster.accept_request(members[0], "key", is_idempotent=True)
    cluster.delete_request(members[0], "key")
    cut_off_entries(cluster, members[1], others[0])
    with pytest.raises(UnavailableError, match="no majority"):
        cluster.accept_request(others[0], "key", is_idempotent=True)


def test_retry_of_a_background_request_is_unavailable_and_runs_nothing(cluster):
    members, others = split_entries(cluster)
    record = replace(cluster.create_record("key"), is_background=True)
    cluster.submit_record(members[0], record)
    cut_off_entries(cluster, members[1], others[0])
    with pytest.raises(UnavailableError, match="no majority") as error:
        cluster.submit_record(others[0], record)
    assert error.value.may_exist


def test_retry_of_a_write_that_only_the_minority_has_is_accepted_in_a_new_group(cluster):
    members, _ = split_entries(cluster)

    def cut_off_before_write(record):
        hosts = list_hosts(members[:2])
        cluster.network.partition(hosts, [each.host for each in cluster.entries if each.host not in hosts])

    record = cluster.create_record("key")
    with pytest.raises(UnavailableError):
        cluster.submit_record(members[0], record, check_quota=cut_off_before_write)
    assert cluster.count_copies()["key"] == 2
    state = cluster.submit_record(members[0], record)
    cluster.wait_until(lambda: state.outcome)
    cluster.verify_request(members[1], "key")


def test_own_key_that_no_member_can_find_is_refused_only_without_a_majority(cluster):
    members, others = split_entries(cluster)
    options = {"is_idempotent": True, "is_best_effort": False, "max_tokens": 3}
    first = cluster.accept_request(others[0], "key", **options)
    cut_off_entries(cluster, *others)
    with pytest.raises(UnavailableError, match="cannot tell whether") as error:
        cluster.accept_request(others[0], "key", **options)
    assert error.value.may_exist
    assert cluster.accept_request(members[0], "key", **options).record.request_id == first.record.request_id
    cluster.accept_request(members[0], create_key_in_shard("key"), **options)
    cluster.accept_request(others[0], "unkeyed")
    cluster.accept_request(others[0], "generated", is_idempotent=True)
