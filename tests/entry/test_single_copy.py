"""An idempotent retry gets no 200 for a failed write that a group of one member has inherited."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import encode_record
from stagewire.entry.request_log.interface import Content
from stagewire.entry.request_log.log_messages import Accept
from tests.support.entry import EntryCluster

pytestmark = pytest.mark.extended


def write_row(entries, record):
    """Store `record` only on `entries`, as a write does whose other messages are lost."""
    log = entries[0].node.service.log
    location = entries[0].process.run_until_complete(log.locate_request(record.request_id, is_idempotent=True))
    content = Content(encode_record(replace(record, request_id=location.request_id)))
    value, owned = log.context.create_value(location.group_id, 1, content), location.owned_ballot
    accept = Accept(location.group_id, owned.view_id, record.request_id, owned.ballot, True, value)
    for entry in entries:
        entry.process.run_until_complete(entry.node.service.log.context.rows.run_operations([accept]))


@pytest.mark.parametrize("copy_count", [1, 2])
@pytest.mark.parametrize("delay_s", [0, 10], ids=["running", "decided"])
def test_retry_at_the_last_member_needs_a_second_copy(copy_count, delay_s):
    with EntryCluster().start() as cluster:
        last, drained, lost = cluster.entries
        record = cluster.create_record("request")
        write_row([last, drained][:copy_count], record)
        lost.process.kill()
        drained.drain(is_command=True)
        cluster.wait_until(lambda: not drained.process.is_alive)
        cluster.world.run_for(delay_s)
        if copy_count == 1:
            with pytest.raises(UnavailableError) as refusal:
                cluster.submit_record(last, record)
            assert refusal.value.may_exist
            cluster.start_entry()
            cluster.wait_until(lambda: cluster.count_copies()["request"] == 2)
            cluster.world.run_for(1)
        state = cluster.submit_record(last, record)
        assert len(state.recorded_on) >= 2
