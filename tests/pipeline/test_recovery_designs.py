"""Every recovery design yields the reference output, and recomputes only on the stages where it must."""

import msgspec
import pytest

from stagewire.config import StageConfig
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from tests.support.pipelines import start_streams

PROMPT_COUNT = 500


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("pipeline_count", [1, 2])
@pytest.mark.parametrize("design", ["replay", "retained_activations", "kv_copies"])
def test_design_recomputes_on_the_expected_stages(design, pipeline_count, stage_index):
    config = msgspec.structs.replace(SMALL_CONFIG, stage=StageConfig(recovery=design))
    with SimulatedCluster(config=config) as cluster:
        start_streams(cluster.start(pipeline_count), 4, PROMPT_COUNT, max_tokens=100)
        cluster.find_holder(0, stage_index).process.kill()
        replacement = cluster.start_stage(stage_index, 0)
        cluster.verify_completion()
        expected_stages = {
            "replay": [stage for stage in cluster.stages if stage.pipeline == pipeline_count - 1],
            "retained_activations": [replacement],
            "kv_copies": [],
        }
        replaying = [stage for stage in cluster.stages if stage.node.stage.worker.replayed_count >= PROMPT_COUNT]
        assert replaying == expected_stages[design]
