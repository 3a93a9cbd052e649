"""Fair shares of an overloaded cluster, when the callers use different entry nodes."""

from collections import Counter

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import OverloadedError
from stagewire.entry.tenancy.fair_share import Usage
from tests.entry.test_admission import Entry
from tests.support.entry import EntryCluster, create_record

CAPACITY = 100


@pytest.mark.parametrize(
    ("fields", "expected_share"),
    [({"principal": "b"}, 0.5), ({"principal": "b", "weight": 3.0}, 0.75), ({"user": "b"}, 0.5)],
)
def test_caller_gains_its_share_from_a_flood_on_another_entry_node(fields, expected_share):
    first, streams = Entry(CAPACITY, lambda: entries[1].usage.count_streams()), []
    entries = [first, Entry(CAPACITY, first.usage.count_streams)]
    records = [create_record("flood"), replace(create_record("later"), **fields)]

    def submit_until_refused(index):
        with pytest.raises(OverloadedError):
            while True:
                streams.append((index, entries[index].admit_request(records[index], len(streams))))

    for _ in range(3 * CAPACITY):  # The flood is always the first to ask for a stream that has ended.
        submit_until_refused(0)
        submit_until_refused(1)
        index, owner = streams.pop(0)
        entries[index].usage.set_usage(owner, records[index], Usage())
    assert Counter(index for index, _ in streams)[1] / len(streams) == pytest.approx(expected_share, abs=0.05)


def test_entry_nodes_exchange_their_stream_counts():
    with EntryCluster().start() as cluster:
        for entry in cluster.entries:
            entry.process.run(entry.node.dispatcher.share_usage, entry.node.exchange)
        sampling = create_record("long", max_tokens=500).sampling
        clients = [cluster.submit_request(None, sampling, entry=cluster.entries[0], user=user) for user in "aab"]
        cluster.world.run_for(1.5)
        pool = cluster.entries[1].node.dispatcher.get_pool(clients[0].record.fingerprint)
        shares = pool.usage.compute_shares(clients[0].record, 3, 3)
        assert (shares.key_count, shares.user_count, shares.known_fraction) == (3, 2, 1)


async def test_api_server_gives_admission_the_stream_counts_of_its_peers(api):
    assert api.context.dispatcher.shared_exchanges == [api.context.exchange]
