"""Each finished request has one `request_finished` event."""

from stagewire.entry.request_log.registers import RowState
from tests.support.entry import EntryCluster


def test_request_is_counted_although_the_creator_of_its_outcome_dies():
    with EntryCluster().start() as cluster:
        entry, holder, _ = cluster.entries
        cluster.accept_request(entry, "request")
        query = f"SELECT 1 FROM registers WHERE state = {RowState.PROPOSED}"
        assert cluster.world.run_until(lambda: holder.disk.query_durable_rows(query), 5, interval_s=0)
        entry.process.kill()
        cluster.world.run_for(5)
        cluster.verify_request(holder, "request")
        assert len(cluster.world.get_events("request_finished")) == 1
