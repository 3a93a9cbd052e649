"""The loss of one of three sites, or of any two of nine entry nodes, needs no operator."""

import itertools

import pytest

from stagewire.entry.errors import RequestNotFoundError
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster, list_hosts, list_missing_addresses


def lose_entries_under_load(cluster, lost_entries):
    """Check every request that was acknowledged up to the moment of the loss."""
    finished_ids = cluster.complete_requests(16)
    clients = [cluster.submit_request(entry=entry) for entry in cluster.entries]
    for entry in lost_entries:
        cluster.accept_request(entry, f"cancelled-{entry.host}", max_tokens=1000)
    cluster.wait_until(lambda: all(client.is_accepted for client in clients))
    cluster.delete_request(lost_entries[0], deleted_id := finished_ids.pop())
    for entry in lost_entries:
        assert cluster.cancel_request(entry, f"cancelled-{entry.host}").status == "cancelled"
    cluster.accept_request(lost_entries[-1], "latest")
    for entry in lost_entries:
        entry.lose_power()
    cluster.verify_completion(30)
    cluster.wait_until(lambda: cluster.get_finish_events("latest"), 30)
    assert not any(client.is_provisional for client in clients)
    for entry in cluster.entries:
        assert not list_missing_addresses(entry)
        for request_id in (*finished_ids, "latest", *(client.request_id for client in clients)):
            cluster.verify_request(entry, request_id)
        for lost_entry in lost_entries:
            assert cluster.find_request(entry, f"cancelled-{lost_entry.host}").status == "cancelled"
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(entry, deleted_id)
    cluster.complete_requests(len(cluster.entries), "later")


@pytest.mark.parametrize("lost_site", ["a", *(pytest.param(site, marks=pytest.mark.extended) for site in "bc")])
@pytest.mark.parametrize(
    "sites",
    ["abcab", *(pytest.param(each, marks=pytest.mark.extended) for each in ("abc", "abcaa", "abcabc", "abcabcabc"))],
)
def test_loss_of_one_of_three_sites_needs_no_operator(sites, lost_site):
    with EntryCluster() as cluster:
        hosts = {site: [] for site in sites}
        for site in sites:
            hosts[site] += list_hosts([cluster.start_entry(site=site)])
        for first, second in itertools.combinations(hosts.values(), 2):
            cluster.network.add_conditions(LinkConditions(delay_s=0.05), first, second)
        cluster.start(entry_count=0).world.run_for(5)
        lose_entries_under_load(cluster, [entry for entry in cluster.entries if entry.site == lost_site])


@pytest.mark.extended
@pytest.mark.parametrize("sites", [" ", "abc"])
@pytest.mark.parametrize("indexes", [(0, 1), (2, 5), (3, 7), (4, 8)])
def test_loss_of_two_of_nine_entry_nodes_needs_no_operator(indexes, sites):
    with EntryCluster(seed=indexes[0]) as cluster:
        entries = [cluster.start_entry(site=site.strip()) for site in itertools.islice(itertools.cycle(sites), 9)]
        cluster.start(entry_count=0).world.run_for(5)
        lose_entries_under_load(cluster, [entries[index] for index in indexes])
