"""One model replaces another, stage by stage, on the same machines."""

import asyncio
import itertools

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.errors import UsageError
from stagewire.model.interface import SamplingParams
from stagewire.model.reference import ReferenceModel
from stagewire.testing.checks import describe_mismatch
from stagewire.testing.simulation.backend import SimulatedBackend
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from tests.placement.clusters import get_ready_pipelines, open_cluster, wait_for_pipelines
from tests.support.entry import create_record

OLD_MODEL = SMALL_CONFIG.model
NEW_MODEL = replace(OLD_MODEL, activation_bytes=128)
REFERENCES = {reference.backend.fingerprint: reference for reference in map(ReferenceModel, (OLD_MODEL, NEW_MODEL))}
OLD_FINGERPRINT, NEW_FINGERPRINT = REFERENCES


def configure_models(cluster, model, previous_model):
    """Set the configuration of the nodes that start from now on."""
    cluster.config = replace(cluster.config, model=model, previous_model=previous_model)
    cluster.create_backend = lambda process: SimulatedBackend(model)


def drain_node(cluster, machine):
    """Do what `stagewire drain` does, and return the reasons that it would print."""
    reasons = []
    machine.process.run_until_complete(machine.node.prepare_drain(reasons.append))
    machine.drain()
    cluster.wait_until(lambda: not machine.process.is_alive, 25)
    return reasons


def restart_entries(cluster):
    for entry in cluster.entries:
        drain_node(cluster, entry)
        cluster.start_entry(entry.disk, host=entry.host)
        cluster.wait_until(lambda: cluster.is_ready(1))


def replace_stage(cluster, stage):
    drain_node(cluster, stage)
    cluster.start_stage(stage.stage_index, stage.pipeline, host=stage.host)
    cluster.world.run_for(0.5)


def submit_request(cluster, max_tokens):
    """Submit a request for the model that an entry node prefers, as the HTTP API does."""
    entry = cluster.world.random.choice([entry for entry in cluster.entries if entry.is_started])
    cluster.reference = REFERENCES[entry.node.model_selector.rank_models(40)[0].backend.fingerprint]
    return cluster.submit_request(sampling=SamplingParams(max_tokens=max_tokens, ignore_eos=True), entry=entry)


def start_load(cluster, stream_count):
    """Keep `stream_count` requests running. Return the function that stops the load."""
    timers = []

    def add_requests():
        for _ in range(stream_count - sum(not client.is_finished for client in cluster.clients)):
            submit_request(cluster, cluster.world.random.randrange(10, 150))
        timers[:] = [cluster.world.call_later(0.1, add_requests)]

    add_requests()
    return lambda: timers[0].cancel()


def verify_clients(cluster):
    cluster.wait_until(lambda: all(client.is_finished for client in cluster.clients))
    for client in cluster.clients:
        expected = REFERENCES[client.record.fingerprint].generate(client.record.prompt_ids, client.record.sampling)
        assert (client.stream.outcome, describe_mismatch(client.stream, expected)) == ("completed", None)


def list_fingerprints(cluster):
    return sorted(members[0].node.backend.fingerprint for members in get_ready_pipelines(cluster).values())


@pytest.mark.parametrize("placement", ["pinned", "free"])
def test_model_change_and_rollback_under_load_fail_no_request(placement, seed=0):
    with open_cluster(seed, pipeline_count=2) as cluster:
        cluster.start(2, placement=placement)
        stop_load = start_load(cluster, 4)
        for model, previous_model in ((NEW_MODEL, OLD_MODEL), (OLD_MODEL, NEW_MODEL)):
            configure_models(cluster, model, previous_model)
            restart_entries(cluster)
            stages = sorted(cluster.stages, key=lambda stage: (stage.pipeline or 0, cluster.world.random.random()))
            for stage in stages:
                replace_stage(cluster, stage)
            wait_for_pipelines(cluster, 2, timeout_s=5)
            assert list_fingerprints(cluster) == [cluster.entries[0].node.backend.fingerprint] * 2
        stop_load()
        verify_clients(cluster)
        assert {client.record.fingerprint for client in cluster.clients} == REFERENCES.keys()
        waits = itertools.chain.from_iterable(client.stream.get_waits() for client in cluster.clients)
        assert max(end - start for start, end in waits) < 0.5


@pytest.fixture
def cluster():
    """Pipeline 0 has the old model, and entry nodes also serve the new one."""
    with open_cluster() as cluster:
        cluster.start(placement="free")
        configure_models(cluster, NEW_MODEL, OLD_MODEL)
        restart_entries(cluster)
        yield cluster


def start_new_pipeline(cluster):
    for _ in range(3):
        cluster.start_stage()
    cluster.wait_until(lambda: cluster.is_ready(2), 5)


@pytest.mark.extended
def test_requests_use_the_new_model_while_it_has_capacity(cluster):
    entry = cluster.start_entry()
    assert cluster.world.run_until(lambda: entry.is_started, 3, interval_s=0)
    assert entry.node.model_selector.rank_models(40)[0].backend.fingerprint == OLD_FINGERPRINT
    assert submit_request(cluster, 1).record.fingerprint == OLD_FINGERPRINT
    start_new_pipeline(cluster)
    fingerprints = []
    for _ in range(30):
        fingerprints.append(submit_request(cluster, 100).record.fingerprint)
        cluster.world.run_for(0.05)
    assert fingerprints[:3] == [NEW_FINGERPRINT] * 3
    assert OLD_FINGERPRINT in fingerprints
    assert fingerprints.count(NEW_FINGERPRINT) > fingerprints.count(OLD_FINGERPRINT)
    verify_clients(cluster)


@pytest.mark.extended
def test_last_pipeline_of_a_model_serves_until_its_requests_end(cluster):
    stage = cluster.find_holder(0, 1)
    clients = [submit_request(cluster, 512) for _ in range(12)]
    start_new_pipeline(cluster)
    started_at = cluster.world.now
    cluster.world.call_later(1, submit_request, cluster, 10)
    reasons = drain_node(cluster, stage)
    assert cluster.world.now - started_at > 25
    assert all(client.is_finished for client in clients)
    assert reasons[0].endswith("the last pipeline of its model, and waits for 12 of that model's requests")
    assert cluster.clients[-1].record.fingerprint == NEW_FINGERPRINT
    verify_clients(cluster)


@pytest.mark.extended
def test_sigterm_ends_the_last_pipeline_of_a_model_within_25_s(cluster):
    stage = cluster.find_holder(0, 1)
    for _ in range(12):
        submit_request(cluster, 512)
    cluster.world.run_for(0.5)
    stage.drain()
    cluster.world.run_for(20)
    assert stage in get_ready_pipelines(cluster)[0]
    cluster.wait_until(lambda: not stage.process.is_alive, 3)


def choose_model(entry):
    """Return the fingerprint that the HTTP API gives a new prompt, or None for 503 `model_retiring`."""
    selector = entry.node.model_selector
    entry.process.run_until_complete(selector.wait_for_stage_nodes())
    return next((model.backend.fingerprint for model in selector.rank_models(40)), None)


@pytest.mark.parametrize("is_drained", [False, True])
@pytest.mark.parametrize(
    ("model", "downtime_s", "expected"),
    [(OLD_MODEL, 3, OLD_FINGERPRINT), (OLD_MODEL, 30, OLD_FINGERPRINT), (NEW_MODEL, 3, NEW_FINGERPRINT)],
)
def test_prompt_during_a_restart_of_the_only_pipeline_gets_the_model_that_returns(
    cluster, model, downtime_s, expected, is_drained
):
    stage = cluster.find_holder(0, 1)
    if is_drained:
        drain_node(cluster, stage)
    else:
        stage.process.kill()
    configure_models(cluster, model, OLD_MODEL if model is NEW_MODEL else None)
    cluster.world.call_later(downtime_s, cluster.start_stage)
    cluster.world.run_for(1)
    assert choose_model(cluster.entries[0]) == expected


@pytest.mark.extended
def test_prompt_during_a_slow_model_change_of_the_only_pipeline_gets_the_new_model(cluster):
    test_prompt_during_a_restart_of_the_only_pipeline_gets_the_model_that_returns(
        cluster, NEW_MODEL, 30, NEW_FINGERPRINT, is_drained=True
    )


@pytest.mark.extended
def test_prompt_is_refused_within_60_s_if_the_drained_stage_of_the_only_pipeline_does_not_return(cluster):
    drain_node(cluster, cluster.find_holder(0, 1))
    started_at = cluster.world.now
    assert choose_model(cluster.entries[0]) is None
    assert cluster.world.now - started_at < 60


def test_retry_of_an_accepted_request_does_not_wait_for_a_drained_stage(cluster):
    drain_node(cluster, cluster.find_holder(0, 1))
    entry, started_at = cluster.entries[0], cluster.world.now
    entry.process.run_until_complete(entry.node.model_selector.wait_for_stage_nodes(lambda: asyncio.sleep(0, True)))
    assert cluster.world.now - started_at < 1


def test_prompt_is_refused_while_the_last_pipeline_drains_and_the_other_model_has_no_node(cluster):
    for _ in range(12):
        submit_request(cluster, 512)
    cluster.world.run_for(0.5)
    cluster.find_holder(0, 1).drain()
    cluster.world.run_for(1)
    assert choose_model(cluster.entries[0]) is None


@pytest.mark.parametrize("has_digest", [False, True])
def test_resume_never_continues_with_the_model_of_a_retry_beyond_a_partition(cluster, has_digest):
    old_stages = cluster.stages
    cluster.start_entry()
    start_new_pipeline(cluster)
    cluster.world.run_for(2)
    first, second = cluster.entries[0], cluster.entries[2]
    hosts = [machine.host for machine in (*cluster.entries[:2], *old_stages)]
    cluster.network.partition(hosts, [other.host for other in cluster.live_machines if other.host not in hosts])
    cluster.world.run_for(4)
    records = [create_record("request", fingerprint=fingerprint, max_tokens=400) for fingerprint in REFERENCES]
    for entry, record in zip((first, second), records, strict=True):
        state = entry.process.run_until_complete(entry.node.service.submit_request(record, is_idempotent=True))
    cluster.wait_until(lambda: len(state.texts) >= 10)
    digests = [state.digest] if has_digest else []

    def resume_request(entry):
        return entry.process.run_until_complete(entry.node.service.resume_request("request", "principal", 9, *digests))

    with pytest.raises(UnavailableError):
        resume_request(first)
    if has_digest:
        assert resume_request(second) is state
    cluster.network.heal()
    cluster.world.run_for(10)
    digests.clear()
    for entry in (first, second):
        with pytest.raises(UnavailableError, match="X-Request-Digest"):
            resume_request(entry)
    digests.append(state.digest)
    assert [resume_request(entry).record.fingerprint for entry in (first, second)] == [state.record.fingerprint] * 2


def test_previous_model_with_the_same_fingerprint_is_refused():
    with open_cluster() as cluster:
        configure_models(cluster, OLD_MODEL, replace(OLD_MODEL, name="other"))
        with pytest.raises(UsageError, match="same fingerprint"):
            cluster.start_entry()
