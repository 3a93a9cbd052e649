"""Races around the attempt that a request opens before it is accepted. All durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import OverloadedError
from stagewire.entry.scheduler.settings import MAX_ADMISSION_WAIT_S
from stagewire.entry.token_range import TokenRange
from stagewire.pipeline.messages import OpenAttempt
from stagewire.pipeline.priority import Priority
from stagewire.testing.simulation.client import capture_response
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.closed_loop import Load, run_loads
from tests.support.entry import EntryCluster
from tests.support.pipelines import count_processed_positions


@pytest.fixture
def cluster():
    with EntryCluster().start(pipeline_count=2) as cluster:
        yield cluster


def submit_request(entry, record):
    return entry.process.spawn(capture_response(entry.node.service.submit_request(record, is_idempotent=True)))


def count_open_attempts(cluster):
    entry_count = sum(len(entry.node.dispatcher.attempts) for entry in cluster.entries)
    return entry_count + sum(len(stage.node.stage.worker.sequences) for stage in cluster.stages)


@pytest.mark.parametrize("delay_s", [0, 0.0001, 0.0003, 0.001, 0.003])
def test_cancelled_submission_leaves_no_attempt(cluster, delay_s):
    entry = cluster.entries[0]
    record = cluster.create_record("request")
    task = entry.process.spawn(entry.node.service.submit_request(record, is_idempotent=False))
    cluster.world.run_for(delay_s)
    entry.process.run(task.cancel)
    cluster.world.run_for(10)
    assert count_open_attempts(cluster) == cluster.count_drivers() == 0
    assert not any(entry.node.dispatcher._node.usage.total)


def test_attempt_that_is_lost_with_its_connection_is_opened_again(cluster, monkeypatch):
    """The pipeline's next status arrives before the submission wakes, so it never sees the pipeline unready."""
    entry = cluster.entries[0]
    dispatcher = entry.node.dispatcher
    send = dispatcher.send

    def drop_attempt(address, message):
        if not isinstance(message, OpenAttempt):
            return send(address, message)
        monkeypatch.setattr(dispatcher, "send", send)
        entry.process.loop.call_soon(dispatcher.handle_loss, address, "reset")
        stage = next(stage for stage in cluster.stages if stage.node_id == address.node_id)
        stage.process.loop.call_soon(stage.node.stage.head._publish_status)

    monkeypatch.setattr(dispatcher, "send", drop_attempt)
    task = submit_request(entry, cluster.create_record("request"))
    cluster.wait_until(task.done, MAX_ADMISSION_WAIT_S)
    cluster.wait_until(lambda: task.result().outcome)
    cluster.verify_request(entry, "request")


def test_submission_is_answered_in_time_while_its_attempt_is_in_transit(cluster):
    entry, heads = cluster.entries[0], [cluster.find_holder(pipeline, 0).host for pipeline in range(2)]
    cluster.network.add_conditions(LinkConditions(bytes_per_s=4000), entry.host, heads, one_way=True)
    task = submit_request(entry, cluster.create_record("request", prompt_length=10_000))
    cluster.wait_until(task.done, MAX_ADMISSION_WAIT_S + 0.1)
    assert isinstance(task.result(), OverloadedError)


def test_stream_with_tokens_never_takes_the_reservation_of_a_duplicate(cluster):
    """A driver restarts its stream when it adopts another driver's tokens."""
    entry, record = cluster.entries[0], cluster.create_record("request", max_tokens=200)
    state = entry.process.run_until_complete(entry.node.service.submit_request(record, is_idempotent=True))
    cluster.wait_until(lambda: len(state.texts) > 5)

    async def restart_beside_duplicate():
        await entry.node.dispatcher.reserve_capacity(replace(record), 3)
        cluster.get_driver(entry)._restart_stream(TokenRange(state.digest), Checkpoint())

    entry.process.run_until_complete(restart_beside_duplicate())
    cluster.wait_until(lambda: state.outcome)
    cluster.verify_request(entry, "request")


@pytest.mark.parametrize("prompt_length", [20, 3000, 14_000])
def test_simultaneous_submissions_with_one_id_share_one_request(cluster, prompt_length):
    entry = cluster.entries[0]
    tasks = [submit_request(entry, cluster.create_record("request", prompt_length=prompt_length)) for _ in range(4)]
    cluster.wait_until(lambda: all(task.done() for task in tasks))
    assert len({id(task.result()) for task in tasks}) == 1
    cluster.wait_until(lambda: tasks[0].result().outcome)
    cluster.verify_request(entry, "request")
    cluster.world.run_for(1)
    assert count_open_attempts(cluster) == 0


@pytest.mark.parametrize("submission_count", [1, 2, 4])
def test_duplicate_submission_keeps_the_standby_copies(cluster, submission_count):
    entry = cluster.entries[0]
    records = [cluster.create_record("request", prompt_length=2000, max_tokens=200) for _ in range(submission_count)]
    tasks = [submit_request(entry, record) for record in records]
    cluster.wait_until(lambda: all(task.done() for task in tasks))
    state = tasks[0].result()
    cluster.wait_until(lambda: len(state.texts) > 50)
    position_count = count_processed_positions(cluster)
    cluster.find_holder(state.pipeline, 1).process.kill()
    cluster.wait_until(lambda: state.outcome)
    assert count_processed_positions(cluster) - position_count < 300


@pytest.mark.extended
def test_loss_of_a_pipeline_lowers_the_stream_limit_only_if_it_lasts():
    with SimulatedCluster(config=replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=60))).start(2) as cluster:
        load = Load(cluster, Priority.DEFAULT, 12, max_tokens=6)  # A pipeline's limit is 9.
        run_loads(cluster, 4, load)
        cluster.find_holder(0, 1).process.kill()
        run_loads(cluster, 10, load)
        assert load.refused_count == 0
        run_loads(cluster, 10, load)
        assert load.refused_count > 0


def test_burst_of_one_user_on_all_entry_nodes_leaves_the_reserve_to_other_callers():
    config = replace(SMALL_CONFIG, entry=replace(SMALL_CONFIG.entry, max_streams_per_pipeline=20))
    with SimulatedCluster(config=config).start(2) as cluster:
        cluster.network.add_conditions(LinkConditions(delay_s=0.005))
        clients = [cluster.submit_request([index], entry=cluster.entries[index % 3]) for index in range(90)]
        cluster.world.run_for(0.24)  # A refused client retries later.
        assert 34 <= sum(client.is_accepted for client in clients) <= 37
        other = cluster.submit_request(principal="other")
        cluster.wait_until(lambda: other.is_accepted or other.error_codes)
        assert other.is_accepted
