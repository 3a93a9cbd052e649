"""Wiring epochs on a simulated cluster. All durations are virtual."""

import pytest

from stagewire.membership import MembershipSettings
from stagewire.pipeline.wiring.endorsements import compute_lease_wait
from stagewire.pipeline.wiring.epochs import choose_epoch
from stagewire.pipeline.wiring.messages import Endorsement
from tests.support.pipelines import find_longest_gap, start_streams


def test_proposers_choose_distinct_higher_epochs():
    first, second = choose_epoch(0, "a" * 16), choose_epoch(0, "b" * 16)
    assert first != second
    assert choose_epoch(first, "b" * 16) > max(first, second)


@pytest.mark.parametrize(
    ("member_ids", "releases", "must_wait"),
    [(["other"], {}, True), (["old"], {}, False), (["other"], {"old": 7}, False), (["other"], {"old": 6}, True)],
)
def test_commit_waits_only_for_absent_unreleased_leases(member_ids, releases, must_wait):
    wait_s = compute_lease_wait([Endorsement("old", 7, 2.0)], member_ids, releases)
    assert wait_s > 2.0 if must_wait else wait_s == 0


@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize("silent", [False, True])
def test_streams_resume_when_a_replacement_joins_40_seconds_late(cluster, stage_index, silent):
    clients = start_streams(cluster.start(), 5)
    cluster.find_holder(0, stage_index).process.kill(silent=silent)
    cluster.world.run_for(40)
    cluster.start_stage(stage_index, 0)
    cluster.verify_completion()
    assert 39.9 < find_longest_gap(clients) < 42


@pytest.mark.parametrize("silent", [False, True])
def test_streams_fail_after_60_seconds_without_a_replacement(cluster, silent):
    clients = start_streams(cluster.start(), 3)
    killed_at = cluster.world.now
    cluster.find_holder(0, 1).process.kill(silent=silent)
    cluster.wait_until(lambda: all(client.is_finished for client in clients), 70)
    for client in clients:
        assert client.stream.error_code == "stage_unavailable"
        assert 60 <= client.stream.ended_at - killed_at <= 62
    assert cluster.find_stream_violations() == []


def test_stage_that_resumes_after_its_replacement_processes_nothing(cluster):
    start_streams(cluster.start(spare_count=1), 5, max_tokens=500)
    paused = cluster.find_holder(0, 1)
    paused.process.pause()
    processed_count = paused.node.stage.worker.processed_count
    cluster.wait_until(lambda: len(cluster.world.get_events("epoch_started", stage=1)) == 2)
    paused.process.resume()
    cluster.verify_completion()
    assert paused.node.stage.worker.processed_count == processed_count
    assert cluster.world.get_events("activation_rejected", node_id=paused.node_id, reason="stale_epoch")


def test_short_pause_causes_no_rewiring(cluster):
    start_streams(cluster.start(spare_count=1), 5)
    stage = cluster.find_holder(0, 1)
    stage.process.pause()
    cluster.world.run_for(3)
    stage.process.resume()
    cluster.verify_completion()
    assert len(cluster.world.get_events("epoch_started")) == 3
    assert len(cluster.world.get_events("attempt_started")) == 5


@pytest.mark.parametrize("stage_index", range(3))
def test_drained_stage_releases_its_lease_to_a_spare(cluster, stage_index):
    cluster.start(spare_count=1).world.run_for(3)
    clients = start_streams(cluster, 5)
    cluster.find_holder(0, stage_index).drain()
    cluster.verify_completion()
    assert find_longest_gap(clients) < 0.2


def test_blocked_link_is_reported_and_its_member_replaced(cluster):
    start_streams(cluster.start(spare_count=1), 3)
    cluster.network.cut_links(cluster.find_holder(0, 1).host, cluster.find_holder(0, 2).host, udp=False)
    dispatcher = cluster.entries[0].node.dispatcher
    cluster.wait_until(
        lambda: dispatcher.describe_pipelines()[0].reason == "the link from stage 1 to stage 2 is blocked"
    )
    cluster.verify_completion()


@pytest.mark.parametrize("placement", ["pinned", "free"])
def test_rewiring_does_not_extend_the_retention_of_a_tombstone(cluster, placement):
    cluster.membership_settings = MembershipSettings(tombstone_retention_s=60)
    cluster.start(placement=placement)
    death_times = {}
    for index in range(10):
        stage = cluster.find_holder(0, index % 3)
        stage.process.kill()
        cluster.start_stage(stage.stage_index, stage.pipeline)
        cluster.world.run_for(13)
        assert cluster.is_ready(1)
        death_times[stage.node_id] = cluster.world.now
    for machine in cluster.live_machines:
        tombstones = [record for record in machine.node.membership.get_members() if not record.is_live]
        assert max(cluster.world.now - death_times[record.node_id] for record in tombstones) <= 60
