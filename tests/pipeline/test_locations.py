"""A long context runs where its KV blocks are, because a fetch between sites is slow. Durations are virtual."""

import itertools

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.cost import ASSUMED_LINK_BYTES_PER_S
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from tests.support.conversations import CONFIG, PROMPT_COUNT, ROW_BYTES, Conversation, limit_memory

pytestmark = pytest.mark.extended

REMOTE_COPY_S = 40  # For the blocks of one conversation.
SITES_CONFIG = replace(CONFIG, compute=ComputeConfig(delay_ms=25, prefill_delay_ms=10))


def start_sites(cluster, pipeline_sites="abc", bytes_per_s=PROMPT_COUNT * ROW_BYTES / REMOTE_COPY_S):
    """Return the entry node of each site."""
    entries = {site: cluster.start_entry(site=site) for site in "abc"}
    for (pipeline, site), index in itertools.product(enumerate(pipeline_sites), range(CONFIG.model.stage_count)):
        cluster.start_stage(index, pipeline, site=site)
    hosts = [[machine.host for machine in cluster.machines if machine.site == site] for site in entries]
    conditions = LinkConditions(delay_s=0.05, payload_bytes_per_s=bytes_per_s)
    for first, second in itertools.combinations(hosts, 2):
        cluster.network.add_conditions(conditions, first, second)
    cluster.wait_until(lambda: cluster.is_ready(len(pipeline_sites)))
    cluster.world.run_for(3)
    return entries


def list_pipelines(cluster, client):
    events = cluster.world.get_events("attempt_started")
    return [event["pipeline"] for event in events if event["request_id"] == client.request_id]


@pytest.mark.parametrize("source", ["saved_progress", "resume_state"])
def test_stream_returns_to_its_pipeline_after_all_entry_nodes_lose_power(source):
    """The client resumes at another site, as soon as that node has heard of any pipeline."""
    with SimulatedCluster(config=SITES_CONFIG) as cluster:
        entries = start_sites(cluster)
        sampling = SamplingParams(max_tokens=300, ignore_eos=True)
        client = cluster.submit_request(range(PROMPT_COUNT), sampling, entry=entries["a"], user="user")
        client.has_resume_state = source == "resume_state"
        cluster.wait_until(lambda: len(client.stream.texts) > 20, 120)
        for entry in entries.values():
            entry.lose_power()
        client.disconnect()
        cluster.world.run_for(6)
        if source == "saved_progress":
            entries = {site: cluster.start_entry(old.disk, host=old.host, site=site) for site, old in entries.items()}
        else:  # No node has a record of the request.
            entries = {"b": cluster.start_entry(host=entries["b"].host, site="b")}
        cluster.wait_until(lambda: entries["b"].is_started and entries["b"].node.dispatcher.has_ready_pipeline())
        token_count, resumed_at = len(client.stream.texts), cluster.world.now
        client.connect(entries["b"])
        cluster.wait_until(lambda: len(client.stream.texts) > token_count, 120)
        assert set(list_pipelines(cluster, client)) == {0} and cluster.world.now - resumed_at < 3
        cluster.wait_until(lambda: client.is_finished)
        assert "".join(client.stream.texts) == cluster.reference.generate(client.record.prompt_ids, sampling).text


def test_next_turn_avoids_a_standby_until_its_copy_is_complete():
    with SimulatedCluster(config=SITES_CONFIG) as cluster:
        entries, conversation = start_sites(cluster), Conversation(cluster)
        conversation.run_turn(entries["a"])
        cluster.world.run_for(2)
        conversation.run_turn(entries["b"])
        assert conversation.pipeline == 0 and conversation.first_token_s < 3
        cluster.world.run_for(2 * REMOTE_COPY_S)
        conversation.run_turn(entries["b"])
        assert conversation.pipeline == 1 and conversation.first_token_s < 3


def test_next_turn_follows_a_remote_copy_although_its_broken_pipeline_has_an_idle_neighbor():
    config = replace(SITES_CONFIG, model=replace(CONFIG.model, kv_bytes_per_token=8 * ROW_BYTES))
    with SimulatedCluster(config=limit_memory(config, 8 * 8)) as cluster:  # The conversation gets only one copy.
        entries, conversation = start_sites(cluster, "aab", ASSUMED_LINK_BYTES_PER_S), Conversation(cluster)
        conversation.run_turn(entries["a"])
        cluster.world.run_for(5)
        for _ in range(2):
            cluster.submit_request(None, SamplingParams(max_tokens=300, ignore_eos=True), entry=entries["b"])
        cluster.world.run_for(1)
        cluster.find_holder(conversation.pipeline, 1).process.kill()
        cluster.world.run_for(2)
        conversation.run_turn(entries["a"])
        assert conversation.pipeline == 2 and conversation.first_token_s < 3
