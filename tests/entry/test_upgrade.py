"""Requests that formats 1 to 3 accepted, served by whole simulated nodes."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import RequestNotFoundError
from stagewire.entry.records import Outcome
from tests.support.entry import UNIX_TIME, EntryCluster
from tests.support.old_formats import OldRow, count_old_rows, create_old_disk


@pytest.mark.parametrize("version", [1, 2, 3])
def test_old_requests_are_served_finished_cancelled_and_deleted(version):
    with EntryCluster() as cluster:
        lengths = {"finished": 30, "unfinished": 30, "cancelled": 500}
        records = {
            key: replace(cluster.create_record(key, max_tokens=length), created_at=UNIX_TIME)
            for key, length in lengths.items()
        }
        rows = [OldRow(record) for record in records.values()]
        rows[0].outcome = Outcome("completed", "length", finished_at=UNIX_TIME)
        rows[0].token_ids = cluster.generate_reference("finished").token_ids
        checkpoints = {"unfinished": [cluster.generate_reference("unfinished").token_ids[:11], [], 0.0]}
        for index in range(3):
            cluster.start_entry(
                create_old_disk(cluster.world, version, index, 3, rows, UNIX_TIME, checkpoints=checkpoints)
            )
        entry = cluster.start(entry_count=0).entries[0]
        assert cluster.cancel_request(entry, "cancelled").status == "cancelled"
        cluster.wait_until(lambda: cluster.get_finish_events("unfinished"))
        events = [each for each in cluster.world.get_events("request_taken_over") if each["request_id"] == "unfinished"]
        assert events[0]["token_count"] == 10
        for key in ("finished", "unfinished"):
            cluster.verify_request(entry, key)
            assert cluster.submit_record(entry, records[key]).record.request_id == key
            cluster.delete_request(entry, key)
            with pytest.raises(RequestNotFoundError):
                cluster.find_request(cluster.entries[1], key)
        assert not any(count_old_rows(each.disk) for each in cluster.entries)
