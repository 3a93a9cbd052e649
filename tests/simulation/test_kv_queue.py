from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.testing import checks
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster

# The KV budget holds one request of the default size, which takes a minute to generate.
CONFIG = replace(
    SMALL_CONFIG,
    model=replace(SMALL_CONFIG.model, max_context_tokens=140, max_output_tokens=100),
    compute=ComputeConfig(delay_ms=200),
    stage=StageConfig(kv_budget_mib=0.01),
)


def test_streams_that_wait_for_kv_resume_in_time():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        streams = [cluster.submit_request().stream for _ in range(4)]
        cluster.world.run_for(5)
        assert sum(bool(stream.texts) for stream in streams) == 1
        cluster.find_holder(0, 1).process.kill()
        cluster.start_stage(1, 0)
        replaced_at = cluster.world.now
        cluster.verify_completion(timeout_s=300)
        assert checks.find_resume_violations(streams, [(replaced_at, cluster.world.now)]) == []
