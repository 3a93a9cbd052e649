"""Where a request and its KV copies are, in a cluster of several sites."""

import pytest

from stagewire.config import Config, ModelConfig
from stagewire.entry.scheduler.routing import estimate_next_token
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.cost import ASSUMED_LINK_BYTES_PER_S
from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.support.pipelines import count_processed_positions, find_longest_gap, start_streams

PROMPT_COUNT = 320
LONG_OUTPUT = SamplingParams(max_tokens=2000, ignore_eos=True)


def start_sites(cluster, pipeline_sites):
    """Return the entry node of each site."""
    entries = {site: cluster.start_entry(site=site) for site in "abc"}
    for pipeline, site in enumerate(pipeline_sites):
        for index in range(cluster.config.model.stage_count):
            cluster.start_stage(index, pipeline, site=site)
    cluster.wait_until(lambda: cluster.is_ready(len(pipeline_sites)))
    return entries


def start_requests(cluster, entry, count, sampling=LONG_OUTPUT):
    clients = []
    for _ in range(count):
        clients.append(cluster.submit_request(sampling=sampling, entry=entry, user=f"user-{len(cluster.clients)}"))
        cluster.wait_until(lambda: clients[-1].stream.texts)
    return clients


def list_attempts(entry):
    return list(entry.node.dispatcher.attempts.values())


def list_copy_sites(attempt):
    return [view.wiring.site for view in attempt.standbys]


def test_requests_run_at_their_site_with_one_remote_copy(cluster):
    for site, entry in start_sites(cluster, "aaabbbccc").items():
        start_requests(cluster, entry, 6)
        assert len(list_attempts(entry)) == 6
        for attempt in list_attempts(entry):
            first_site, *other_sites = list_copy_sites(attempt)
            assert attempt.view.wiring.site == site != first_site
            assert other_sites == [site, site]


def test_requests_overflow_from_a_busy_site_and_keep_a_copy_there(cluster):
    entry = start_sites(cluster, "aabbcc")["a"]
    start_requests(cluster, entry, 24)
    remote = [attempt for attempt in list_attempts(entry) if attempt.view.wiring.site != "a"]
    assert 8 <= len(remote) < 16  # With no preference for the site, 16 would be remote.
    assert {list_copy_sites(attempt)[0] for attempt in remote} == {"a"}


def test_fetch_from_another_site_is_priced_as_an_unmeasured_link():
    row_bytes, prompt_count = 512, 8000
    with SimulatedCluster(
        config=Config(model=ModelConfig(stage_count=2, activation_bytes=1024, kv_bytes_per_token=row_bytes))
    ) as cluster:
        entry = start_sites(cluster, "abbcc")["a"]
        client = cluster.submit_request(range(prompt_count), LONG_OUTPUT, entry=entry)
        cluster.wait_until(lambda: len(client.stream.texts) > 100)
        (attempt,) = list_attempts(entry)
        stream, views = attempt.stream, entry.node.dispatcher.views.values()
        source = next(view for view in views if view.wiring.site == "b")
        stream.locations = {source.location: True}
        times = {
            view.wiring.site: estimate_next_token(view, stream, cluster.world.now).service_s
            for view in views
            if view is not source
        }
        assert times["c"] > prompt_count * row_bytes / ASSUMED_LINK_BYTES_PER_S > 2 * times["b"]


def test_site_without_pipelines_uses_the_others(cluster):
    entry = start_sites(cluster, "bc")["a"]
    start_requests(cluster, entry, 4)
    assert {attempt.view.wiring.site for attempt in list_attempts(entry)} == {"b", "c"}


@pytest.mark.extended
def test_lost_site_interrupts_only_its_own_streams_and_the_others_restore_a_remote_copy(cluster):
    entries = start_sites(cluster, "aaabbbccc")
    sampling = SamplingParams(max_tokens=300, ignore_eos=True)
    clients = {site: start_requests(cluster, entry, 6, sampling) for site, entry in entries.items()}
    assert any("c" in list_copy_sites(attempt) for attempt in list_attempts(entries["a"]))
    for machine in cluster.live_machines:
        if machine.site == "c":
            machine.process.kill(silent=True)
    for client in clients["c"]:
        client.connect(entries["b"])
    cluster.world.run_for(2.5)
    assert [list_copy_sites(attempt)[0] for attempt in list_attempts(entries["a"])] == ["b"] * 6
    cluster.verify_completion()
    started = cluster.world.get_events("attempt_started")
    moved_ids = {event["request_id"] for event in started if event["reason"] not in ("new", "rebalance")}
    assert moved_ids == {client.request_id for client in clients["c"]}
    assert find_longest_gap(clients["c"]) < 1


@pytest.mark.extended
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
