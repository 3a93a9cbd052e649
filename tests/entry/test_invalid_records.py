"""Release 0.3.0 stored records that do not decode. Each fails alone, and can be read and deleted."""

import pytest

from stagewire.entry.errors import RequestNotFoundError
from tests.support.entry import EntryCluster


@pytest.mark.parametrize("wait_s", [0, 10])
def test_stored_record_with_a_null_parameter_fails_and_stays_deletable(wait_s):
    with EntryCluster().start() as cluster:
        entry = cluster.entries[2]
        cluster.store_records(entry, [cluster.create_record("request", temperature=None)])
        cluster.world.run_for(wait_s)
        assert len(cluster.world.get_events("request_finished")) == bool(wait_s)
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(entry, "request", "other principal")
        assert cluster.find_request(entry, "request").outcome.error_code == "generation_failed"
        cluster.delete_request(entry, "request")
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(entry, "request")
