"""Draft tokens change no output, under any fault, and are sent only where they pay. Durations are virtual."""

import copy
from concurrent.futures import Future

import pytest
from msgspec.structs import replace

from stagewire.config import MAX_DRAFT_TOKENS, ComputeConfig
from stagewire.entry.scheduler import backpressure
from stagewire.entry.scheduler.settings import MAX_CRASH_COUNT
from stagewire.model import synthetic, synthetic_drafts
from stagewire.model.interface import BLOCK_POSITIONS, Sample, SamplingParams
from stagewire.model.suffix_drafts import SuffixMatcher
from stagewire.model.synthetic_drafts import SpeculativeStage
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.head import batcher
from stagewire.pipeline.priority import Priority
from stagewire.testing.simulation.backend import SimulatedBackend
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from stagewire.testing.simulation.scheduler import VirtualEventLoop
from tests.pipeline.test_request_faults import FATAL_TOKEN_ID, crash_at_position, verify_single_failure
from tests.support.drafts import CheckedCluster, create_draft_config

SAMPLING = SamplingParams(max_tokens=100, ignore_eos=True)


@pytest.fixture
def threaded_futures(monkeypatch):
    monkeypatch.setattr(VirtualEventLoop, "call_soon_threadsafe", VirtualEventLoop.call_soon)  # It has one thread.


@pytest.mark.parametrize("acceptance", [0.5, 1.0])
def test_output_is_exact_at_every_block_offset_and_ending(acceptance):
    with CheckedCluster(create_draft_config(acceptance, row_ms=0.01)).start() as cluster:
        for number in range(BLOCK_POSITIONS + 2):
            stop = ("ba", "波") if number % 3 == 0 else ()
            sampling = SamplingParams(max_tokens=1 + 5 * number, seed=number, stop=stop)
            cluster.submit_request(range(1 + number), sampling)
        cluster.verify_completion()
        assert {client.stream.finish_reason for client in cluster.clients} == {"stop", "length"}
        counters = cluster.get_draft_counters()
        assert counters.accepted_count > 100
        assert (counters.accepted_count < 0.5 * counters.draft_count) == (acceptance < 1)


def test_suffix_drafts_continue_repeated_text(monkeypatch):
    prompt_ids = list(range(200))
    monkeypatch.setattr(
        synthetic, "_sample_token", lambda state, _: Sample(state.token_index + state.token_index // 40)
    )
    with CheckedCluster(create_draft_config(0.0)).start() as cluster:
        cluster.submit_request(prompt_ids, SAMPLING)
        cluster.verify_completion()
        counters = cluster.get_draft_counters()
        assert 75 < counters.accepted_count < counters.draft_count
        statistics = cluster.find_holder(0, 0).node.stage.get_statistics()
        assert statistics["spec_decode_num_accepted_tokens_total"] == counters.accepted_count


@pytest.mark.parametrize(("stage_index", "row_ms"), [(0, 0.5), (1, 3.0), (2, 0.5)])
def test_failover_with_drafts_in_flight_resumes_from_the_copies(stage_index, row_ms):
    """With the slower rows, standbys also get the rows of incomplete blocks."""
    with CheckedCluster(create_draft_config(0.7, row_ms=row_ms)).start(pipeline_count=2) as cluster:
        client = cluster.submit_request(range(40), SamplingParams(max_tokens=200, ignore_eos=True))
        cluster.wait_until(lambda: len(client.stream.texts) > 70 and cluster.list_drafting_attempts())
        (start,) = cluster.world.get_events("attempt_started")
        victim, token_count = cluster.find_holder(start["pipeline"], stage_index), len(client.stream.texts)
        assert victim.node.stage.worker.reads_rows == (row_ms > 1)
        victim.process.kill()
        cluster.wait_until(lambda: len(client.stream.texts) > token_count + MAX_DRAFT_TOKENS)
        (attempt,) = cluster.find_holder(1 - start["pipeline"], 0).node.stage.head.table.attempts.values()
        assert attempt.start_position >= 40 + token_count - batcher.MAX_URGENT_POSITIONS
        cluster.verify_completion()
        assert cluster.get_draft_counters(1 - start["pipeline"]).accepted_count


def test_planned_move_continues_with_drafts():
    with CheckedCluster(create_draft_config(0.7)).start(pipeline_count=2) as cluster:
        client = cluster.submit_request(range(10), SAMPLING)
        cluster.wait_until(lambda: len(client.stream.texts) > 10)
        (start,) = cluster.world.get_events("attempt_started")
        cluster.find_holder(start["pipeline"], 1).drain()
        cluster.wait_until(lambda: any(attempt.is_replay for attempt in cluster.list_drafting_attempts()))
        assert len(cluster.list_drafting_attempts()[-1].token_ids) < MAX_DRAFT_TOKENS
        cluster.verify_completion()


def test_other_entry_node_attaches_to_an_attempt_with_drafts_in_flight():
    with CheckedCluster(create_draft_config(0.7)).start() as cluster:
        client = cluster.submit_request(range(40), SamplingParams(max_tokens=300, ignore_eos=True))
        cluster.wait_until(lambda: len(client.stream.texts) > 30 and cluster.list_drafting_attempts())
        (attempt,) = cluster.list_drafting_attempts()
        client.entry.process.kill()
        cluster.verify_completion()
        assert len(attempt.token_ids) == 300


def test_blocks_of_drafted_positions_serve_the_next_turn_and_a_branch():
    with CheckedCluster(create_draft_config(0.6)).start() as cluster:
        prompt_ids = list(range(30))
        output_ids = cluster.reference.generate(prompt_ids, SAMPLING).token_ids
        client = cluster.submit_request(prompt_ids, SAMPLING, user="user")
        cluster.wait_until(lambda: len(client.stream.texts) > 60)
        for output_count in (34, 35, 100):  # The first two share blocks with a sequence that still rewinds.
            cluster.wait_until(lambda count=output_count: len(client.stream.texts) >= count)
            cluster.submit_request([*prompt_ids, *output_ids[:output_count], 7], SAMPLING, user="user")
            table = cluster.find_holder(0, 0).node.stage.head.table
            cluster.wait_until(lambda table=table: any(item.start_position for item in table.attempts.values()))
        cluster.wait_until(lambda: any(item.start_position >= 112 for item in table.attempts.values()))
        cluster.verify_completion()


def test_duplicate_segments_are_dropped_and_rewind_nothing(monkeypatch):
    with CheckedCluster(create_draft_config(0.7)).start() as cluster:
        worker, accept_batch, earlier = cluster.find_holder(0, 1).node.stage.worker, Worker.accept_batch, []

        def repeat_earlier_batches(self, sender, batch, payload):
            if self is worker:
                earlier.append((copy.copy(batch), bytes(payload)))
            accept_batch(self, sender, batch, payload)
            for old_batch, data in earlier[-3:] if self is worker else ():
                accept_batch(self, sender, replace(old_batch, number=-1), memoryview(bytearray(data)))

        monkeypatch.setattr(Worker, "accept_batch", repeat_earlier_batches)
        cluster.submit_request()
        cluster.verify_completion()
        assert len(cluster.world.get_events("attempt_started")) == 1
        assert worker.rejected_count > 2 * cluster.get_draft_counters().draft_count > 0


def test_late_and_partial_verification_continues_from_the_last_sample(monkeypatch, threaded_futures):
    verify_drafts = SpeculativeStage.verify_drafts

    def verify_late(stage, *arguments):
        futures = []
        for samples in verify_drafts(stage, *arguments):
            futures.append(Future())
            cluster.world.call_later(0.01, futures[-1].set_result, samples[:3])  # The last may equal its draft.
        return futures

    monkeypatch.setattr(SpeculativeStage, "verify_drafts", verify_late)
    with CheckedCluster(create_draft_config(0.9)).start() as cluster:
        for _ in range(3):
            cluster.submit_request()
        cluster.verify_completion()
        assert cluster.get_draft_counters().accepted_count > 100


@pytest.mark.parametrize(("step_s", "min_accepted_count"), [(0.01, 100), (0.06, 80), (None, 0)])
def test_stream_waits_for_a_slow_draft_model_but_not_if_it_hangs(
    monkeypatch, threaded_futures, step_s, min_accepted_count
):
    """With the slower steps, the most drafts take longer than the timeout."""
    request_drafts, futures, closed = synthetic_drafts._DraftSequence.request_drafts, [], []

    def request_late(sequence, *arguments):
        futures.append(future := Future())
        draft_ids = request_drafts(sequence, *arguments).result()
        if not draft_ids:
            future.set_result([])
        elif step_s:
            delay_s = step_s * len(draft_ids)
            cluster.world.call_later(delay_s, lambda: future.cancelled() or future.set_result(draft_ids))
        return future

    monkeypatch.setattr(synthetic_drafts._DraftSequence, "request_drafts", request_late)
    monkeypatch.setattr(synthetic_drafts._DraftSequence, "close", lambda sequence: closed.append(sequence))
    with CheckedCluster(create_draft_config(1.0, row_ms=0.01)).start() as cluster:
        cancelled, _ = cluster.submit_request(), cluster.submit_request()
        cluster.wait_until(lambda: len(cancelled.stream.texts) > 10)
        cancelled.cancel(cancelled.entry)
        cluster.clients.remove(cancelled)
        cluster.verify_completion(20)
        assert len(closed) == len(cluster.world.get_events("attempt_started")) == 2
        assert all(future.done() for future in futures)
        assert min_accepted_count <= cluster.get_draft_counters().accepted_count <= 2 * min_accepted_count


def test_drafts_stay_within_the_credit_and_the_window(monkeypatch):
    monkeypatch.setattr(backpressure, "CREDIT_TOKENS", 10)
    monkeypatch.setattr(batcher, "URGENT_WINDOW_BYTES", 2 * 20 * SMALL_CONFIG.model.activation_bytes)
    start_batch, in_flight_counts = batcher.MicroBatcher._start_batch, []

    def check_batch(self, sent):
        start_batch(self, sent)
        in_flight_counts.append(sum(item.draft_count for item in self.in_flight.values()))
        assert all(item.sent_position - item.spec.prompt_count < item.token_limit for item in sent.attempts)

    monkeypatch.setattr(batcher.MicroBatcher, "_start_batch", check_batch)
    with CheckedCluster(create_draft_config(1.0, row_ms=0.01)).start() as cluster:
        for _ in range(5):
            cluster.submit_request()
        cluster.verify_completion()
        assert max(in_flight_counts) == 20


def test_request_that_crashes_a_stage_gets_one_more_crash_than_without_drafts(monkeypatch):
    with CheckedCluster(create_draft_config(1.0, row_ms=0.01)).start() as cluster:
        crashed_stages = crash_at_position(cluster, monkeypatch, 1, 70)
        client = cluster.submit_request([FATAL_TOKEN_ID] * 10, SAMPLING)
        verify_single_failure(cluster, client)
        assert len(client.stream.texts) == 61  # As without drafts.
        assert len(crashed_stages) == MAX_CRASH_COUNT + 1


@pytest.mark.parametrize("cause", ["setting", "backend", "row_cost", "full_pipeline"])
def test_no_drafts_are_sent_or_searched_for(monkeypatch, cause):
    monkeypatch.setattr(SuffixMatcher, "__init__", None)
    monkeypatch.setattr(synthetic_drafts.SyntheticDrafter, "open_sequence", None)
    config = create_draft_config(1.0)
    if cause == "setting":
        config = replace(config, stage=replace(config.stage, max_draft_tokens=0))
    elif cause != "backend":
        config = replace(config, compute=ComputeConfig())
    with CheckedCluster(config) as cluster:
        if cause == "backend":
            plain_model = replace(config.model, draft_acceptance=None)
            cluster.create_backend = lambda process: SimulatedBackend(
                plain_model if process.host == "stage-1" else config.model
            )
        cluster.start()
        for _ in range(12 if cause == "full_pipeline" else 1):
            cluster.submit_request(sampling=replace(SAMPLING, max_tokens=20))
        cluster.verify_completion()
        assert not cluster.get_draft_counters().draft_count


def test_forced_tokens_are_their_own_drafts_in_every_lap(monkeypatch):
    monkeypatch.setattr(synthetic, "_sample_token", lambda state, _: Sample(1000 + state.token_index))
    with CheckedCluster(create_draft_config(0.0, row_ms=10.0)).start() as cluster:
        cluster.submit_request([1], SamplingParams(400, forced_token_ids=tuple(range(1000, 1400))))
        cluster.verify_completion()
        counters = cluster.get_draft_counters()
        assert (counters.lap_count, counters.draft_count, counters.accepted_count) == (13, 386, 386)


def test_lower_class_gets_no_drafts_beside_a_higher_one():
    with CheckedCluster(create_draft_config(0.7)).start() as cluster:
        client = cluster.submit_request(sampling=replace(SAMPLING, max_tokens=200))
        cluster.wait_until(lambda: client.stream.texts)
        cluster.submit_request(priority=Priority.BATCH)
        priorities = set()
        while not client.is_finished:
            priorities |= {attempt.priority for attempt in cluster.list_drafting_attempts()}
            cluster.world.run_for(0.02)
        assert priorities == {Priority.DEFAULT}
        cluster.verify_completion()
