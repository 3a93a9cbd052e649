"""The simulator's model faults and speeds have the effects that tests of the scheduler rely on."""

import pytest

from stagewire.config import ComputeConfig
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.compute_checks import ComputeChecker
from stagewire.testing.simulation.shape import FAULT_KINDS, choose_shape


@pytest.mark.parametrize("set_fault", ["set_failing", "set_hung"])
def test_faulty_stage_yields_no_token_until_it_recovers(set_fault):
    violations = []
    with SimulatedCluster() as cluster:
        checker = ComputeChecker(cluster, violations)
        stage = cluster.start().find_holder(0, 1)
        getattr(stage, set_fault)(True)
        checker.add_reference_states(client := cluster.submit_request([1]))
        cluster.world.run_for(10)
        assert not client.stream.texts and stage.process.is_alive
        getattr(stage, set_fault)(False)
        cluster.verify_completion()
    assert violations == []


def test_failing_request_raises_only_on_its_stage_index():
    with SimulatedCluster().start(pipeline_count=2) as cluster:
        client = cluster.submit_failing_request(stage_index=2)
        cluster.verify_completion()
        assert client.stream.error_code == "generation_failed"
        failed_ids = {event["node_id"] for event in cluster.world.get_events("model_failed")}
        assert failed_ids and failed_ids <= {cluster.find_holder(pipeline, 2).node_id for pipeline in (0, 1)}


def test_each_stage_has_its_own_delay():
    with SimulatedCluster() as cluster:
        cluster.get_compute = lambda host: ComputeConfig(delay_ms=50.0 if host == "stage-1" else 5.0)
        client = cluster.start().submit_request()
        cluster.verify_completion()
        gaps = sorted(client.stream.get_token_gaps())
        assert gaps[len(gaps) // 2] == pytest.approx(0.060, abs=0.003)


def test_seeds_draw_every_fault_and_three_orders_of_magnitude():
    shapes = [choose_shape(seed) for seed in range(1000)]
    assert {kind for shape in shapes for kind in shape.fault_weights} == set(FAULT_KINDS)
    for values in (
        [shape.config.compute.delay_ms for shape in shapes],
        [item.min_activations_per_s for item in shapes],
    ):
        assert max(filter(None, values)) / min(filter(None, values)) > 900
