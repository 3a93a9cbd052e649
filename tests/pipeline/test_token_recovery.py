"""A client resumes after its cut-off entry node died, with tokens that no other one has. Durations are virtual."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.kv_cache.block_manager import RETENTION_S
from stagewire.pipeline.messages import FindTokens, SequenceSpec, TokensFound, compute_input_digest, pack_token_ids
from stagewire.pipeline.token_archive import TokenArchive
from stagewire.testing.checks import RESUME_DEADLINE_S
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.pipelines import start_streams

LOST_STAGE_INDEXES = {"with_stage_0": [0], "before_stage_0": [0], "with_both_ends": [0, 2]}


@pytest.mark.extended
@pytest.mark.parametrize("fault", ["killed", "powered_off", *LOST_STAGE_INDEXES])
def test_client_does_not_wait_for_the_tokens_that_it_has(fault):
    """Only a resume that carries the token ids can do without both the first and the last stage."""
    with SimulatedCluster(config=replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=100))).start() as cluster:
        (client,) = start_streams(cluster, 1, max_tokens=200)
        client.has_resume_state = fault == "with_both_ends"
        other_hosts = [entry.host for entry in cluster.entries if entry is not client.entry]
        cluster.network.partition(other_hosts, [client.entry.host, *(stage.host for stage in cluster.stages)])
        cluster.wait_until(lambda: len(client.stream.texts) >= 180)
        client.entry.process.kill(silent=fault == "powered_off")
        if fault == "before_stage_0":  # Stage 0 closes the sequence on the other stages first.
            cluster.world.run_for(0.2)
        for stage_index in LOST_STAGE_INDEXES.get(fault, ()):
            cluster.find_holder(0, stage_index).process.kill()
            cluster.start_stage(stage_index, 0)
        cluster.network.heal()
        token_count = len(client.stream.texts)
        cluster.wait_until(lambda: len(client.stream.texts) > token_count, RESUME_DEADLINE_S)
        cluster.verify_completion()


@pytest.mark.extended
def test_last_stage_keeps_the_tokens_of_an_attempt_that_finishes_without_its_entry_node():
    with SimulatedCluster(config=replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=100))).start() as cluster:
        (client,) = start_streams(cluster, 1, max_tokens=200)
        other_hosts = [entry.host for entry in cluster.entries if entry is not client.entry]
        cluster.network.partition(other_hosts, [client.entry.host, *(stage.host for stage in cluster.stages)])
        cluster.wait_until(lambda: len(client.stream.texts) >= 195, 120)
        client.entry.process.kill(silent=True)
        cluster.world.run_for(3)
        cluster.find_holder(0, 0).process.kill()
        cluster.start_stage(0, 0)
        cluster.network.heal()
        cluster.verify_completion(RESUME_DEADLINE_S)


@pytest.mark.extended
def test_last_stage_keeps_its_tokens_when_it_becomes_stage_0():
    model = replace(SMALL_CONFIG.model, stage_count=2)
    config = replace(SMALL_CONFIG, model=model, compute=ComputeConfig(delay_ms=150))
    with SimulatedCluster(config=config).start(2, placement="free") as cluster:
        entry, *others = cluster.entries
        clients = [cluster.submit_request(None, SamplingParams(200, ignore_eos=True), entry=entry) for _ in range(2)]
        cluster.wait_until(lambda: all(client.stream.texts for client in clients))
        pipelines = {event["pipeline"] for event in cluster.world.get_events("attempt_started")}
        assert len(pipelines) == 2
        cluster.network.partition([item.host for item in others], [item.host for item in (entry, *cluster.stages)])
        cluster.wait_until(lambda: len(clients[0].stream.texts) >= 180)
        for machine in (entry, *(cluster.find_holder(pipeline, 0) for pipeline in pipelines)):
            machine.process.kill()
        cluster.network.heal()
        cluster.verify_completion(RESUME_DEADLINE_S)


def test_last_stage_keeps_no_tokens_of_a_completed_request(cluster):
    cluster.start().submit_request(sampling=SamplingParams(max_tokens=5))
    cluster.verify_completion()
    cluster.world.run_for(0.1)
    assert not any(stage.node.stage.worker.table.archive.outputs for stage in cluster.stages)


def test_stage_keeps_no_tokens_of_a_closed_attempt(cluster):
    cluster.start().submit_request(sampling=SamplingParams(max_tokens=5))
    cluster.verify_completion()
    cluster.world.run_for(0.1)
    assert not cluster.find_holder(0, 0).node.stage.head.archive.outputs


def test_archive_answers_only_for_the_same_input_and_with_logprobs():
    sampling, clock = SamplingParams(max_tokens=9, top_logprobs=0), SimpleNamespace(now=lambda: 0.0)
    spec = SequenceSpec("request", "old", pack_token_ids([1, 2, 3]), 2, sampling, "")
    attempt, archive = HeadAttempt(spec, None, 0, 0.0, 0.0, has_token=True), TokenArchive(clock)
    attempt.token_ids.extend([4, 5])
    attempt.logprobs += [b"4", b"5"]
    archive.add_attempt(attempt)
    query = FindTokens("request", "new", compute_input_digest(pack_token_ids([1, 2]), sampling), 2)
    assert archive.find_tokens(query, []) == TokensFound("new", 2, [5], [b"5"])
    assert archive.find_tokens(replace(query, start_index=0), []) is None
    other_digest = compute_input_digest(pack_token_ids([1, 2]), replace(sampling, seed=1))
    assert archive.find_tokens(replace(query, input_digest=other_digest), []) is None
    clock.now = lambda: RETENTION_S
    archive.evict_outputs()
    assert archive.find_tokens(query, []) is None
