"""A later turn loses a stage of its pipeline, and the only copy is on a busy one at another site.

The times are those of 110,000 tokens with rows of 8 KiB on real machines, and they are virtual.
"""

import itertools

import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.scheduler.stream import AttemptReason
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S
from stagewire.testing.simulation.links import LinkConditions
from tests.support.conversations import CONFIG, PROMPT_COUNT, ROW_BYTES, limit_memory
from tests.support.simulated_load import assert_no_failure, count_refusals, create_cluster, submit_prompt

pytestmark = pytest.mark.extended

REMOTE_FETCH_S, PREFILL_S = 50, 88
REMOTE_BYTES_PER_S = PROMPT_COUNT * ROW_BYTES / REMOTE_FETCH_S
SITES_CONFIG = limit_memory(replace(CONFIG, compute=ComputeConfig(25, 1000 * PREFILL_S / PROMPT_COUNT)), 8)
OTHER_PROMPT_COUNT = 3900


@pytest.fixture
def cluster(monkeypatch):
    """Pipelines 0 and 1 are at the site of the first entry node. One has run the first turn, and 2 has the copy."""
    monkeypatch.setattr("stagewire.pipeline.cost.ASSUMED_LINK_BYTES_PER_S", REMOTE_BYTES_PER_S)
    with create_cluster(0, SITES_CONFIG) as cluster:
        for site in "ab":
            cluster.start_entry(site=site)
        for (pipeline, site), index in itertools.product(enumerate("aab"), range(CONFIG.model.stage_count)):
            cluster.start_stage(index, pipeline, site=site)
        near, remote = ([machine.host for machine in cluster.machines if machine.site == site] for site in "ab")
        conditions = LinkConditions(delay_s=0.06, payload_bytes_per_s=REMOTE_BYTES_PER_S)
        cluster.network.add_conditions(conditions, [*near, "spare"], remote)
        cluster.wait_until(lambda: cluster.is_ready(3))
        cluster.world.run_for(5)
        client = submit_turn(cluster, PROMPT_COUNT)
        cluster.wait_until(lambda: client.is_finished, 2 * PREFILL_S)
        cluster.world.run_for(20)
        yield cluster


def submit_turn(cluster, prompt_count):
    sampling = SamplingParams(max_tokens=4, ignore_eos=True)
    return cluster.submit_request(range(prompt_count), sampling, entry=cluster.entries[0], user="user")


def replace_stage(cluster, *, is_silent):
    pipeline = cluster.world.get_events("attempt_started")[0]["pipeline"]
    cluster.find_holder(pipeline, 1).process.kill(silent=is_silent)
    cluster.world.call_later(1, lambda: cluster.start_stage(1, pipeline, host="spare", site="a"))


def verify_first_token(cluster, client):
    cluster.wait_until(lambda: client.is_finished, 4 * PREFILL_S)
    assert_no_failure(cluster)
    assert not client.error_codes
    assert client.stream.token_times[0] - client.stream.sent_at < MAX_QUEUE_TIME_S


def start_remote_replay(cluster):
    """Return the client of a stream that has lost all of its blocks."""
    entry = cluster.entries[1]
    client = submit_prompt(cluster, OTHER_PROMPT_COUNT, 400, entry=entry)
    cluster.wait_until(lambda: client.stream.token_times, 2 * PREFILL_S)
    (stream,) = entry.node.dispatcher.streams
    stream.cache_namespace, stream.locations, table = "other", {}, entry.node.dispatcher._table
    entry.process.run(table.replace_attempts, [stream.attempt], AttemptReason.EXPIRED, stream.attempt.view)
    cluster.world.run_for(12)
    return client


def test_turn_that_opens_beside_a_long_prompt_is_not_taken_for_a_long_one(cluster):
    submit_prompt(cluster, OTHER_PROMPT_COUNT, 4, entry=cluster.entries[1])
    cluster.world.run_for(2)
    replace_stage(cluster, is_silent=True)
    verify_first_token(cluster, submit_turn(cluster, PROMPT_COUNT + 40))


def test_accepted_turn_overtakes_a_replay_that_is_late_in_any_case(cluster):
    start_remote_replay(cluster)
    client = submit_turn(cluster, PROMPT_COUNT + 40)
    cluster.world.run_for(0.3)
    replace_stage(cluster, is_silent=False)
    verify_first_token(cluster, client)


def test_new_prompt_does_not_delay_a_late_replay(cluster):
    start_remote_replay(cluster)
    replace_stage(cluster, is_silent=False)
    cluster.world.run_for(2)
    client = submit_turn(cluster, PROMPT_COUNT + 40)
    cluster.world.run_for(MAX_QUEUE_TIME_S)
    assert count_refusals(cluster) and not client.stream.token_times


def test_turn_leaves_a_fetch_that_turns_out_to_be_remote(cluster):
    """It opens next to its pipeline, whose stage is lost before it has sent the blocks."""
    client = submit_turn(cluster, PROMPT_COUNT + 40)
    cluster.world.run_for(0.3)
    entry = cluster.entries[0]
    (stream,) = entry.node.dispatcher.streams
    target = next(view for view in stream.list_alternatives() if view.wiring.site == "a")
    replace_stage(cluster, is_silent=False)
    entry.process.run(entry.node.dispatcher._table.replace_attempts, [stream.attempt], AttemptReason.EXPIRED, target)
    verify_first_token(cluster, client)


def test_silence_during_admission_is_no_evidence_of_an_eviction(cluster):
    """The turn is in time only with its prefix, so admission waits for the stages to confirm that."""
    for index in range(5):
        for entry in cluster.entries:
            submit_prompt(cluster, 65, 4, entry=entry, user=f"other-{index}")
    cluster.world.run_for(1)
    replace_stage(cluster, is_silent=True)
    verify_first_token(cluster, submit_turn(cluster, PROMPT_COUNT + 40))
