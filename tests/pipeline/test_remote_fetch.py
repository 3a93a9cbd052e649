"""Long streams lose stages of their pipelines and of their standbys, and the remaining blocks are at another site.

The times are those of 100,000 tokens with rows and activations of 8 KiB on real machines, and they are virtual.
"""

import contextlib
import itertools
from functools import partial

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.messages import PROMISED_WAIT_S
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.conversations import CONFIG, PROMPT_COUNT, ROW_BYTES, limit_memory
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.simulated_load import assert_no_failure, list_gaps

pytestmark = pytest.mark.extended

REPLAY_S, RESTART_S = 17, 12
MODEL = replace(CONFIG.model, activation_bytes=ROW_BYTES)
COMPUTE = ComputeConfig(100, 1000 * REPLAY_S / PROMPT_COUNT)
SITES_CONFIG = limit_memory(replace(CONFIG, model=MODEL, compute=COMPUTE), 8)
SAMPLING = SamplingParams(max_tokens=380, ignore_eos=True)


@contextlib.contextmanager
def start_sites(stream_count=1):
    """Yield a cluster whose streams run on the two pipelines of site a, with complete copies on the one of site b."""
    with SimulatedCluster(0, SITES_CONFIG) as cluster:
        for site in "ab":
            cluster.start_entry(site=site)
        for (pipeline, site), index in itertools.product(enumerate("aab"), range(MODEL.stage_count)):
            cluster.start_stage(index, pipeline, site=site)
        add_site_conditions(cluster, LinkConditions(delay_s=0.05))
        cluster.wait_until(lambda: cluster.is_ready(3))
        cluster.world.run_for(5)
        for index in range(stream_count):
            prompt_ids = range(index, index + PROMPT_COUNT)
            client = cluster.submit_request(prompt_ids, SAMPLING, entry=cluster.entries[0], user="user")
            cluster.wait_until(lambda client=client: client.stream.token_times, 2 * REPLAY_S)
        cluster.world.run_for(5)
        yield cluster


def add_site_conditions(cluster, conditions):
    near, remote = ([machine.host for machine in cluster.machines if machine.site == site] for site in "ab")
    cluster.network.add_conditions(conditions, near, remote)


def limit_remote_fetch(cluster, fetch_s):
    add_site_conditions(cluster, LinkConditions(payload_bytes_per_s=PROMPT_COUNT * ROW_BYTES / fetch_s))


def get_holder_pipelines(cluster):
    attempt = next(iter(cluster.entries[0].node.dispatcher.streams)).attempt
    (standby,) = attempt.standbys
    assert (attempt.view.wiring.site, standby.wiring.site) == ("a", "b")
    return attempt.view.status.pipeline, standby.status.pipeline


def kill_stages(cluster, *names):
    machines = [cluster.find_holder(pipeline, index) for pipeline, index in names]
    for machine in machines:
        machine.process.kill()
    return machines


def measure_longest_gap(cluster):
    """The output must be right."""
    started_at = cluster.world.now
    cluster.wait_until(lambda: all(client.is_finished for client in cluster.clients), 400)
    assert_no_failure(cluster)
    for index, client in enumerate(cluster.clients):
        expected = cluster.reference.generate(list(range(index, index + PROMPT_COUNT)), SAMPLING)
        assert "".join(client.stream.texts) == expected.text
    return max(list_gaps(cluster, started_at, cluster.world.now))


@pytest.mark.parametrize(("fetch_s", "max_gap_s"), [(80, PROMISED_WAIT_S), (10, REPLAY_S)])
def test_fetch_from_another_site_is_abandoned_only_if_a_replay_is_faster(fetch_s, max_gap_s):
    with start_sites() as cluster:
        limit_remote_fetch(cluster, fetch_s)
        primary, standby = get_holder_pipelines(cluster)
        kill_stages(cluster, (primary, 1), (standby, 0))
        assert measure_longest_gap(cluster) < max_gap_s


def test_replay_waits_for_no_fetch_of_blocks_that_another_stage_lacks():
    with start_sites() as cluster:
        limit_remote_fetch(cluster, REPLAY_S)
        primary, standby = get_holder_pipelines(cluster)
        kill_stages(cluster, (primary, 0), (primary, 1), (standby, 0))
        assert measure_longest_gap(cluster) < PROMISED_WAIT_S


def test_pipeline_that_spans_sites_keeps_its_fetch():
    """Its replay crosses the slow link too."""
    with start_sites() as cluster:
        primary, standby = get_holder_pipelines(cluster)
        other = 1 - primary
        kill_stages(cluster, (other, 1))
        cluster.start_stage(1, other, site="b")
        cluster.world.run_for(8)
        cluster.wait_until(lambda: cluster.is_ready(3))
        limit_remote_fetch(cluster, 80)
        source = cluster.find_holder(standby, 0)
        kill_stages(cluster, (primary, 0), (standby, 1))
        measure_longest_gap(cluster)
        assert source.node.get_statistics()["kv_fetched_bytes_total"] >= PROMPT_COUNT * ROW_BYTES


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="no rule divides the streams between a link and replays")
def test_two_streams_whose_blocks_are_at_another_site_resume_in_time():
    """Two of the three streams lose their pipeline. One could fetch for 27 s, while the other replays for 17 s."""
    with start_sites(stream_count=3) as cluster:
        limit_remote_fetch(cluster, 27)
        primary, standby = get_holder_pipelines(cluster)
        for machine in kill_stages(cluster, (primary, 1), (standby, 0)):
            restart = partial(cluster.start_stage, machine.stage_index, machine.pipeline, site=machine.site)
            cluster.world.call_later(RESTART_S, partial(restart, host=machine.host))
        longest_gap_s = measure_longest_gap(cluster)
        with expect_symptom():
            assert longest_gap_s < PROMISED_WAIT_S
