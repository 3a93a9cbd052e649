from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.testing import checks
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.livelock_checks import MAX_ATTEMPT_COUNT, find_livelocks
from stagewire.testing.simulation.world import World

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


def test_requests_without_clients_do_not_preempt_each_other():
    with SimulatedCluster(config=CONFIG).start() as cluster:
        clients = [cluster.submit_request(entry=entry) for entry in cluster.entries]
        for client in clients:
            client.handle_acceptance = type(client).disconnect
        cluster.wait_until(lambda: all(client.is_accepted for client in clients))
        cluster.world.run_for(2)
        cluster.find_holder(0, 1).process.kill()  # Then all of them open their attempts at once.
        cluster.start_stage(1, 0)
        cluster.world.run_for(5)
        assert cluster.world.get_events("attempt_started", reason="pipeline_broken")
        assert len(cluster.world.get_events("attempt_started", reason="preempted")) <= 2 * len(clients)


def test_prompt_finishes_on_one_stage_that_is_faster_than_the_overhead_of_a_frame():
    config = replace(SMALL_CONFIG, model=replace(SMALL_CONFIG.model, stage_count=1), compute=ComputeConfig(0, 0, 0))
    with SimulatedCluster(config=config).start() as cluster:
        for prompt_length in (1, 17, 33, 200):
            cluster.submit_request(range(prompt_length))
            cluster.verify_completion()


def test_livelock_check_reports_a_request_whose_attempts_repeat():
    with World() as world:
        for _ in range(2 * MAX_ATTEMPT_COUNT):
            world.write_event("attempt_started", request_id="slow")
            world.run_for(0.05)
        for _ in range(MAX_ATTEMPT_COUNT + 1):
            world.write_event("attempt_started", request_id="fast")
        assert find_livelocks(world) == ["livelock: fast had 251 attempts within 5 s"]
