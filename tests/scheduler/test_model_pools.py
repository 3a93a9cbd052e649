"""During a change of model, each model has its own capacity, costs and cached prefixes. Durations are virtual."""

from msgspec.structs import replace

from stagewire.config import ComputeConfig, EntryConfig
from stagewire.model.interface import SamplingParams
from stagewire.model.reference import ReferenceModel
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.placement.test_model_change import NEW_MODEL, OLD_MODEL, configure_models

CONFIG = replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=20), entry=EntryConfig(max_streams_per_pipeline=4))


def start_two_models(cluster):
    """Start one pipeline of each model, and return an entry node."""
    for pipeline, models in enumerate([(OLD_MODEL, None), (NEW_MODEL, OLD_MODEL)]):
        configure_models(cluster, *models)
        for stage_index in range(OLD_MODEL.stage_count):
            cluster.start_stage(stage_index, pipeline)
    entry, _ = cluster.start_entry(), cluster.start_entry()
    cluster.wait_until(lambda: cluster.is_ready(2))
    return entry


def submit_requests(cluster, entry, model, count, prompt_count=40):
    """Return whether each of `count` requests was accepted."""
    cluster.reference, results = ReferenceModel(model), []
    for _ in range(count):
        client = cluster.submit_request([7] * prompt_count, SamplingParams(400, ignore_eos=True), entry=entry)
        cluster.world.run_for(0.2)
        results.append(client.is_accepted)
        if not client.is_accepted:
            client.disconnect()
    return results


def test_streams_count_only_against_the_capacity_of_their_own_model():
    with SimulatedCluster(config=CONFIG) as cluster:
        entry = start_two_models(cluster)
        for model in (OLD_MODEL, NEW_MODEL):
            assert submit_requests(cluster, entry, model, 5) == [True] * 4 + [False]


def test_outage_of_an_unmeasured_model_is_estimated_from_its_own_activations():
    wide_model = replace(OLD_MODEL, activation_bytes=2**20)  # An unmeasured link sends 15 of these in a second.
    with SimulatedCluster(config=CONFIG) as cluster:
        configure_models(cluster, wide_model, OLD_MODEL)
        entry, _ = cluster.start_entry(), cluster.start_entry()
        cluster.world.run_for(5)
        assert submit_requests(cluster, entry, OLD_MODEL, 2, prompt_count=200) == [True, True]
        assert submit_requests(cluster, entry, wide_model, 2, prompt_count=200)[1] is False


def test_prefix_that_one_model_has_cached_is_not_expected_of_the_other():
    with SimulatedCluster(config=CONFIG) as cluster:
        entry = start_two_models(cluster)
        attempts, stored_counts = entry.node.dispatcher.attempts, []
        for model in (OLD_MODEL, OLD_MODEL, NEW_MODEL):
            cluster.reference = ReferenceModel(model)
            cluster.submit_request([7] * 400, entry=entry)
            cluster.world.run_until(lambda: len(attempts) > len(stored_counts), 1, interval_s=0)
            stored_counts.append([*attempts.values()][-1].stream.stored_count)
            cluster.world.run_for(1)
        assert stored_counts == [0, 384, 0]
