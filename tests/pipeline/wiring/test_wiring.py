"""Wiring epochs on a simulated cluster. All durations are virtual."""

import pytest

from stagewire.actor import ActorAddress
from stagewire.membership import Claim, MembershipSettings
from stagewire.membership.settings import PLAIN_SWIM_SETTINGS
from stagewire.pipeline.names import STAGE_ACTOR_ID, StageName
from stagewire.pipeline.wiring.endorsements import EndorsementLog, compute_lease_wait
from stagewire.pipeline.wiring.epochs import choose_epoch
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.pipeline.wiring.leases import MAX_LEASE_DURATION_S, MIN_LEASE_DURATION_S, LeasePolicy
from stagewire.pipeline.wiring.messages import Endorsement, Stamp
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions
from stagewire.transport.interface import CloseReason
from tests.support.membership import RELAY_LINK, starve_process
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


@pytest.mark.extended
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


@pytest.mark.extended
@pytest.mark.parametrize("stage_index", range(3))
@pytest.mark.parametrize(("silent", "max_gap_s"), [(False, 2.5), (True, 4)])
def test_a_spare_repairs_the_only_pipeline_within_seconds(cluster, stage_index, silent, max_gap_s):
    cluster.start(spare_count=1).world.run_for(3)
    clients = start_streams(cluster, 5)
    cluster.find_holder(0, stage_index).process.kill(silent=silent)
    cluster.verify_completion()
    assert MIN_LEASE_DURATION_S < find_longest_gap(clients) < max_gap_s


def test_a_lease_doubles_once_for_each_lapse_and_then_decays():
    policy = LeasePolicy()
    stamps = [policy.create_stamp(now) for now in (100.0, 100.1)]
    assert stamps[0].duration_s == MIN_LEASE_DURATION_S
    for stamp in stamps:
        policy.record_lapse(stamp, 103.0)
    assert policy.get_duration_s(103.0) == 2 * MIN_LEASE_DURATION_S
    policy.record_round_trip(60, 103.0)
    assert policy.get_duration_s(103.0) == MAX_LEASE_DURATION_S
    assert policy.get_duration_s(200.0) == MIN_LEASE_DURATION_S


def test_an_endorser_remembers_the_latest_expiry_of_each_member():
    log, members = EndorsementLog(lambda: None), [ActorAddress(node_id, "stage") for node_id in "abc"]
    wiring = Wiring(0, 0, 7, members, members[2], members[1])
    log.record_endorsements(wiring, [Stamp(0, 1.5), Stamp(0, 10), None], now=100)
    log.record_endorsements(wiring, [Stamp(0, 1.5), Stamp(0, 2), None], now=101)
    (endorsement,) = log.collect_endorsements(0, now=104)
    assert endorsement.node_id == "b"
    assert 6 < endorsement.remaining_s < 7


def test_a_ring_that_turns_slower_than_its_lease_keeps_its_epoch(cluster):
    clients = start_streams(cluster.start(), 1, max_tokens=40)
    hosts = [stage.host for stage in cluster.stages]
    cluster.network.add_conditions(LinkConditions(delay_s=0.6), hosts, hosts)
    cluster.verify_completion()
    assert len(cluster.world.get_events("epoch_started")) == 3
    assert find_longest_gap(clients) < 8


def test_a_member_that_is_declared_dead_too_early_keeps_its_whole_lease(cluster):
    cluster.start(spare_count=1).world.run_for(3)
    start_streams(cluster, 3)
    head, member = cluster.find_holder(0, 0), cluster.find_holder(0, 1)
    member.process.run(member.node.stage.participant.lease_policy.record_round_trip, 3, member.process.clock.now())
    cluster.world.run_for(0.5)
    cluster.network.cut_links(member.host)
    head.process.run(head.node.membership.report_connection_failure, member.node_id, CloseReason.WRONG_RECIPIENT)
    cluster.wait_until(lambda: len(cluster.world.get_events("epoch_started", stage=0)) == 2)
    assert member.node.stage.fence.check_lease() is None
    cluster.verify_completion()


@pytest.mark.parametrize("stage_indexes", [[0], [1], [2], [0, 1], [0, 2]], ids=str)
def test_a_planned_replacement_takes_one_handshake(cluster, stage_indexes):
    cluster.start(spare_count=2).world.run_for(3)
    replacements = list(zip(cluster.stages[-2:], stage_indexes, strict=False))
    for spare, index in replacements:
        spare.process.run_until_complete(spare.node.stage.load_model(index))
    for spare, index in replacements:
        claim = Claim(str(StageName(0, index)), STAGE_ACTOR_ID, 9)
        spare.process.run(spare.node.membership.update_local_record, claims=[claim])
    cluster.wait_until(lambda: len(cluster.world.get_events("epoch_started")) == 6, timeout_s=0.2)
    assert cluster.find_stream_violations() == []


@pytest.mark.parametrize("fault", ["kill", "silent_loss", "pause"])
def test_a_dead_or_frozen_member_is_no_blocked_link(cluster, fault):
    start_streams(cluster.start(), 3)
    coordinator, process = cluster.find_holder(0, 0).node.stage.head.coordinator, cluster.find_holder(0, 2).process
    if fault == "pause":
        process.pause()
    else:
        process.kill(silent=fault == "silent_loss")
    assert not cluster.world.run_until(lambda: coordinator.blocked_link, 20)


@pytest.mark.extended
def test_relay_links_and_starved_stages_change_no_holder_unless_swim_is_plain():
    def run_cluster(settings):
        with SimulatedCluster() as cluster:
            cluster.membership_settings = settings
            stages = cluster.start(pipeline_count=3, spare_count=1).stages
            cluster.world.run_for(3)
            names = dict(cluster.entries[0].node.registry.get_names())
            cluster.network.add_conditions(RELAY_LINK, [stage.host for stage in stages[::3]])
            for stage in stages[2:7]:
                starve_process(cluster.world, stage.process, mean_stall_s=1.0, max_stall_s=5.0)
            has_death = cluster.world.run_until(lambda: cluster.world.get_events("member_dead"), 180, interval_s=5)
            assert cluster.find_stream_violations() == []
            return has_death, names == cluster.entries[0].node.registry.get_names()

    assert run_cluster(MembershipSettings()) == (False, True)
    assert run_cluster(PLAIN_SWIM_SETTINGS)[0]


def test_short_pause_causes_no_rewiring(cluster):
    start_streams(cluster.start(spare_count=1), 5)
    stage = cluster.find_holder(0, 1)
    stage.process.pause()
    cluster.world.run_for(3)
    stage.process.resume()
    cluster.verify_completion()
    assert len(cluster.world.get_events("epoch_started")) == 3
    assert len(cluster.world.get_events("attempt_started")) == 5


@pytest.mark.extended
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


@pytest.mark.extended
@pytest.mark.parametrize("seed", range(1, 21))
def test_blocked_link_is_reported_before_the_planner_repairs_it(seed):
    with SimulatedCluster(seed) as cluster:
        test_blocked_link_is_reported_and_its_member_replaced(cluster)


@pytest.mark.extended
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
