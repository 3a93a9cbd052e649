"""A copy that exceeds the frame limit is written, looked up and fetched in parts."""

import pytest

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.lookup import LookupMode
from stagewire.transport.interface import MAX_FRAME_BYTES
from tests.support.entry import EntryCluster, create_copy


@pytest.mark.extended
def test_copy_that_exceeds_a_frame_reaches_a_holder_and_a_new_store():
    with EntryCluster().start(entry_count=2) as cluster:
        entry, store_ids = cluster.entries[0], tuple(sorted(each.node.service.store_id for each in cluster.entries))
        logprobs = [bytes(range(256)) * (MAX_FRAME_BYTES // 256)]
        copy = create_copy("request", store_ids, token_ids=[1], logprobs=logprobs, outcome=Outcome("completed"))
        entry.process.run_until_complete(entry.node.service.actor.replicator.replicate_copy(copy))
        entry = cluster.start_entry()
        cluster.wait_until(lambda: cluster.is_ready(1))
        result = entry.process.run_until_complete(
            entry.node.service.actor.look_up_request("request", LookupMode.INSPECT)
        )
        assert result.copy.logprobs == logprobs
        assert cluster.count_copies()["request"] == 3
