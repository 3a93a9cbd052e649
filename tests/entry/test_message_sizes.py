"""No message between entry nodes grows with the number of requests, or with their logprobs."""

from msgspec.structs import replace

from stagewire.transport.interface import MAX_FRAME_BYTES
from tests.support.entry import PRINCIPAL, EntryCluster


def test_holder_that_lost_them_receives_tokens_whose_logprobs_exceed_a_frame():
    with EntryCluster().start() as cluster:
        entry, holder, _ = cluster.entries
        state = cluster.accept_request(entry, "request", max_tokens=4000)
        cluster.wait_until(lambda: len(state.token_ids) >= 40)
        state.logprobs[:40] = [bytes(MAX_FRAME_BYTES // 39)] * 40
        entry.process.run(cluster.get_driver(entry).resend_tokens)
        replica = holder.node.service.actor.follower_table.followers[state.record.request_id].tokens
        replica.token_ids, replica.logprobs = [], []
        cluster.wait_until(lambda: len(replica.token_ids) >= 40, 2)
        assert replica.logprobs[:40] == state.logprobs[:40]


def test_simultaneous_reads_of_large_requests_are_all_answered():
    with EntryCluster().start() as cluster:
        record = replace(cluster.create_record("request"), user="x" * 200_000)
        cluster.store_records(entry := cluster.entries[2], [record], token_ids=[1])
        calls = [entry.process.spawn(entry.node.service.find_request("request", PRINCIPAL)) for _ in range(64)]
        cluster.wait_until(lambda: all(call.done() for call in calls))
        assert {call.result().status for call in calls} == {"completed"}
