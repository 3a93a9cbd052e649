"""A DELETE reaches the run of its idempotency key on the other side of a partition."""

import pytest

from stagewire.entry.errors import RequestNotFoundError
from tests.support.entry import EntryCluster


@pytest.mark.parametrize("deleting_side", [0, 1])
@pytest.mark.parametrize("max_tokens", [3, 3000])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_delete_erases_the_other_run_after_the_heal(deleting_side, max_tokens, is_restarted):
    with EntryCluster().start(entry_count=5) as cluster:
        cluster.create_groups(cluster.entries[0], ["key", "kept"])
        sides = cluster.entries[0], cluster.entries[4]
        cluster.isolate_machines(*cluster.entries[3:])
        cluster.world.run_for(5)
        request_ids, kept_ids = (
            [
                cluster.accept_request(each, key, is_idempotent=True, max_tokens=count).record.request_id
                for each in sides
            ]
            for key, count in (("key", max_tokens), ("kept", 3))
        )
        assert len(set(request_ids)) == 2
        cluster.delete_request(sides[deleting_side], request_ids[deleting_side])
        if is_restarted:
            for entry in cluster.entries:
                cluster.restart_entry(entry)
        cluster.network.heal()
        cluster.world.run_for(15)
        assert not cluster.count_copies()["key"]
        for entry in cluster.entries:
            with pytest.raises(RequestNotFoundError):
                cluster.accept_request(entry, "key", is_idempotent=True, max_tokens=max_tokens)
            for request_id in request_ids:
                with pytest.raises(RequestNotFoundError):
                    cluster.find_request(entry, request_id)
            for request_id in kept_ids:
                cluster.verify_request(entry, request_id)
