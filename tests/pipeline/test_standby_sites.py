"""Where a request's KV copies are, in a cluster of several sites."""

from tests.support.pipelines import count_processed_positions, start_streams

PROMPT_COUNT = 320


def test_streams_of_a_site_that_is_cut_off_continue_from_its_own_copies(cluster):
    local = [cluster.start_entry(site="c") for _ in range(2)]
    for pipeline, site in enumerate("aabbcc"):
        stages = [cluster.start_stage(index, pipeline, site=site) for index in range(cluster.config.model.stage_count)]
        local += stages if site == "c" else []
    cluster.wait_until(lambda: cluster.is_ready(6))
    clients = start_streams(cluster, 18, PROMPT_COUNT, 200)
    local_hosts = {machine.host for machine in local}
    cluster.network.partition(local_hosts, {machine.host for machine in cluster.live_machines} - local_hosts)
    cluster.world.run_for(0.5)
    cluster.verify_completion()
    # Each of the 12 attempts that were cut off may continue to its end. No prompt is computed twice.
    assert count_processed_positions(cluster) <= len(clients) * (PROMPT_COUNT + 200) + 12 * 200
