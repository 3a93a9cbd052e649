"""A takeover attaches to the attempt that the previous driver opened. Durations are virtual."""

from array import array

import pytest
from msgspec.structs import replace

from stagewire.config import Config, StageConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.head.attempt_table import CREDIT_TIMEOUT_S
from stagewire.pipeline.head.readers import build_attachment
from stagewire.pipeline.messages import OpenAttempt, SequenceSpec, pack_token_ids
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from tests.support.entry import EntryCluster
from tests.support.pipelines import count_processed_positions, find_longest_gap, start_streams

SAMPLING = SamplingParams(max_tokens=9)


def list_tables(cluster):
    return [stage.node.stage.head.table for stage in cluster.stages if stage.node.stage.head]


def count_needed_positions(clients):
    return sum(len(client.record.prompt_ids) + len(client.stream.texts) - 1 for client in clients)


def assert_no_attempt_remains(cluster):
    for table in list_tables(cluster):
        assert not (table.attempts or table.reader_table.readers or table.outbox.attempt_counts)
    assert not any(stage.node.stage.worker.sequences for stage in cluster.stages)


@pytest.mark.parametrize(("silent", "resume_delay_s"), [(False, 0), (True, 0.1), (False, 1.7)])
def test_takeover_computes_no_position_again_and_moves_no_block(silent, resume_delay_s):
    with EntryCluster().start(3, entry_count=4) as cluster:
        clients = start_streams(cluster, 6, max_tokens=150)
        entry, token_time_s = clients[0].entry, find_longest_gap(clients)
        moved = [client for client in clients if client.entry is entry]
        attempts = {item: item.spec.copy_targets for table in list_tables(cluster) for item in table.attempts.values()}
        for client in moved:
            client.disconnect()
        entry.process.kill(silent=silent)
        cluster.world.run_for(resume_delay_s)
        for client in moved:
            client.connect()
        cluster.verify_completion()
        assert [event["reason"] for event in cluster.world.get_events("request_taken_over")] == ["resume"] * len(moved)
        assert count_processed_positions(cluster) == count_needed_positions(clients)
        assert all(attempt.spec.copy_targets == targets for attempt, targets in attempts.items())
        assert find_longest_gap(moved) < resume_delay_s + 2 * token_time_s
        cluster.world.run_for(0.1)
        assert_no_attempt_remains(cluster)


def test_members_wait_for_a_client_while_the_others_still_arrive_but_not_for_ever():
    with EntryCluster().start() as cluster:
        entry, sampling = cluster.entries[0], SamplingParams(200, ignore_eos=True)
        *clients, absent = [cluster.submit_request(sampling=sampling, entry=entry) for _ in range(4)]
        cluster.wait_until(lambda: all(len(client.stream.texts) > 60 for client in cluster.clients))
        for client in cluster.clients:
            client.disconnect()
        entry.process.kill()
        for client in clients:
            cluster.world.run_for(1.1)
            client.connect()
        cluster.world.run_for(1.3)
        assert [event["reason"] for event in cluster.world.get_events("request_taken_over")] == 3 * ["resume"] + [
            "orphan"
        ]
        absent.connect()
        cluster.verify_completion()
        assert count_processed_positions(cluster) == count_needed_positions(cluster.clients)


def test_new_prompt_does_not_take_the_kv_capacity_of_an_attempt_that_awaits_its_client():
    model = replace(SMALL_CONFIG.model, max_context_tokens=6000)
    with EntryCluster(config=Config(model=model, stage=StageConfig(kv_budget_mib=0.25))).start() as cluster:
        client = cluster.submit_request([7] * 5000, SamplingParams(200, ignore_eos=True))
        cluster.wait_until(lambda: len(client.stream.texts) > 60)
        client.disconnect()
        client.entry.process.kill()
        cluster.world.run_for(0.6)
        cluster.submit_request([8] * 5000, SAMPLING)
        cluster.world.run_for(0.6)
        client.connect()
        cluster.verify_completion()
        assert count_processed_positions(cluster) == count_needed_positions(cluster.clients)
        assert cluster.world.get_events("attempt_attached")


def test_takeover_continues_a_prefill():
    config = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, max_context_tokens=8000))
    with EntryCluster(config=config, stall_timeout_s=1).start(2) as cluster:
        client = cluster.submit_request([7] * 7000, SAMPLING)
        cluster.wait_until(lambda: count_processed_positions(cluster) > 500)
        client.entry.process.kill()
        client.connect()
        cluster.verify_completion()
        assert cluster.world.get_events("attempt_attached")[0]["token_count"] == 0
        assert count_processed_positions(cluster) == count_needed_positions([client])


@pytest.mark.parametrize("sampling", [SamplingParams(40, ignore_eos=True, top_logprobs=2), SamplingParams(500)])
def test_takeover_receives_the_end_of_an_attempt_that_finished_without_a_reader(sampling):
    with EntryCluster().start(2) as cluster:
        client = cluster.submit_request(sampling=sampling)
        cluster.wait_until(lambda: client.stream.texts)
        expected_count = len(cluster.generate_reference(client.record.request_id).token_ids)
        cluster.world.run_until(lambda: len(client.stream.texts) >= expected_count - 10, 30, interval_s=0)
        client.disconnect()
        client.entry.process.kill()
        cluster.wait_until(lambda: not any(table.attempts for table in list_tables(cluster)))
        position_count = count_processed_positions(cluster)
        client.connect()
        cluster.verify_completion()
        assert count_processed_positions(cluster) == position_count


@pytest.mark.parametrize("leaving_index", [None, 0, 1])
def test_drivers_on_both_sides_of_a_partition_share_one_attempt(leaving_index):
    with EntryCluster().start() as cluster:
        first, second, third = cluster.entries
        states = [cluster.accept_request(first, "request", max_tokens=200)]
        states[0].subscribe(lambda: None)
        cluster.wait_until(lambda: len(states[0].texts) > 20)
        cluster.network.partition([first.host], [second.host, third.host])
        states.append(cluster.resume_request(second, "request"))
        states[1].subscribe(lambda: None)
        cluster.wait_until(lambda: len(states[1].texts) > 60)
        if leaving_index is not None:
            cluster.get_driver((first, second)[leaving_index]).release_request()
            del states[leaving_index]
        cluster.wait_until(lambda: all(len(state.texts) == 200 for state in states))
        assert all(state.token_ids == cluster.generate_reference("request").token_ids for state in states)
        assert count_processed_positions(cluster) == len(states[0].record.prompt_ids) + 199


@pytest.mark.parametrize("is_deleted", [False, True])
def test_attempt_without_a_reader_ends_and_revives_no_ended_request(is_deleted):
    with EntryCluster().start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=500)
        cluster.wait_until(lambda: len(state.texts) > 20)
        cluster.entries[0].process.kill()
        (cluster.delete_request if is_deleted else cluster.cancel_request)(cluster.entries[0], "request")
        cluster.world.run_for(CREDIT_TIMEOUT_S + 0.5)
        assert_no_attempt_remains(cluster)
        assert not cluster.world.get_events("attempt_attached")
        if not is_deleted:
            assert cluster.resume_request(cluster.entries[1], "request").status == "cancelled"


def test_takeover_attaches_to_no_attempt_of_an_earlier_epoch():
    with EntryCluster().start() as cluster:
        (client,) = start_streams(cluster, 1, max_tokens=100)
        client.entry.process.kill()
        cluster.find_holder(0, 1).process.kill()
        cluster.start_stage(1, 0)
        cluster.verify_completion()
        assert not cluster.world.get_events("attempt_attached")


def test_draining_entry_node_leaves_its_attempts_running():
    with EntryCluster().start(2) as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=200)
        cluster.world.run_for(1.5)
        cluster.entries[0].drain()
        cluster.wait_until(lambda: cluster.get_finish_events("request"))
        assert cluster.world.get_events("attempt_attached")
        assert count_processed_positions(cluster) == len(state.record.prompt_ids) + 199


@pytest.mark.parametrize(
    ("token_ids", "changes", "expected_tokens"),
    [
        ([1, 2], {}, [(0, 3), (1, 4), (2, 5)]),
        ([1, 2, 3, 4], {}, [(2, 5)]),
        ([1, 2, 3, 4, 5], {}, []),
        ([1, 2, 3, 4, 5, 6], {}, None),
        ([1, 2, 3, 9], {}, None),
        ([9, 2], {}, None),
        ([1, 2, 3], {"prompt_count": 3}, None),
        ([1, 2], {"sampling": replace(SAMPLING, seed=1)}, None),
        ([1, 2], {"cache_namespace": "another key"}, None),
    ],
)
def test_attachment_needs_the_same_input_and_namespace(token_ids, changes, expected_tokens):
    spec = SequenceSpec("request", "old", pack_token_ids([1, 2, 3]), 2, SAMPLING, "namespace")
    attempt = HeadAttempt(spec, None, 0, 0.0, 0.0, token_ids=array("I", [4, 5]))
    new_spec = replace(spec, attempt_id="new", packed_token_ids=pack_token_ids(token_ids), **changes)
    reply = build_attachment(attempt, OpenAttempt(0, 1, "", new_spec, 0, 0, None, None))
    assert (reply and [token[1:3] for token in reply.tokens]) == expected_tokens


@pytest.mark.parametrize(("token_count", "expected_logprobs"), [(0, None), (1, [b"4", b"5"]), (2, [b"5"]), (3, [])])
def test_attachment_needs_the_logprobs_of_every_missing_token(token_count, expected_logprobs):
    spec = SequenceSpec("request", "old", pack_token_ids([1, 2, 3]), 2, replace(SAMPLING, top_logprobs=0), "")
    attempt = HeadAttempt(spec, None, 0, 0.0, 0.0, token_ids=array("I", [4, 5]), logprobs=[b"4", b"5"])
    new_spec = replace(spec, attempt_id="new", packed_token_ids=pack_token_ids(range(1, 3 + token_count)))
    reply = build_attachment(attempt, OpenAttempt(0, 1, "", new_spec, 0, 0, None, None))
    assert (reply and [token[3] for token in reply.tokens]) == expected_logprobs
