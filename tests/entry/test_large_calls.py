"""A copy that exceeds the frame limit is written, looked up and fetched in parts."""

import pytest

from stagewire.transport.interface import MAX_FRAME_BYTES
from tests.support.entry import EntryCluster


@pytest.mark.extended
def test_copy_that_exceeds_a_frame_reaches_a_holder_and_a_new_store():
    with EntryCluster().start(entry_count=2) as cluster:
        logprobs = [bytes(range(256)) * (MAX_FRAME_BYTES // 256)]
        cluster.store_records(cluster.entries[0], [cluster.create_record("request")], token_ids=[1], logprobs=logprobs)
        entry = cluster.start_entry()
        cluster.wait_until(lambda: cluster.is_ready(1))
        assert cluster.find_request(entry, "request").logprobs == logprobs
        cluster.wait_until(lambda: cluster.count_copies()["request"] == 3, 5)
