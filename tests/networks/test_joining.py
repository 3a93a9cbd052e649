"""What a node and `status` say when joining fails, and how a node rejoins after all addresses have changed."""

import pytest

from stagewire.api.cluster_view.routes import describe_route
from stagewire.membership import MembershipSettings
from stagewire.node.seed_file import SeedFile, get_default_state_directory
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.routers import Router
from tests.api.test_cluster_view import ObservedCluster
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.networks import hide_hosts

SEEDS = ["entry-0:7000", "entry-1:7000", "entry-2:7000"]


@pytest.fixture
def cluster():
    with ObservedCluster() as cluster:
        cluster.seeds = SEEDS
        yield cluster


def test_stage_that_reaches_no_seed_names_each_seed_and_protocol(cluster):
    cluster.network.add_conditions(LinkConditions(blocks_tcp=True, blocks_udp=True), "entry-0")
    stage = cluster.start_stage()
    cluster.world.run_for(40)
    health = stage.node.describe_health()
    assert (health["status"], health["reason"]) == ("unavailable", "not_joined")
    assert "entry-0:7000 (UDP: no answer; TCP: it does not resolve or does not answer)" in health["detail"]
    assert "entry-1:7000 (UDP: no answer; TCP: nothing listens there)" in health["detail"]
    assert [event["detail"] for event in cluster.world.get_events("join_failed")] == [health["detail"]] * 2
    cluster.start_entry(host="entry-1")
    cluster.wait_until(lambda: stage.node.check_health() is None, timeout_s=3)


def test_stage_whose_datagrams_alone_pass_names_tcp(cluster):
    cluster.start_entry()
    cluster.network.cut_links("stage-0", udp=False)
    stage = cluster.start_stage()
    cluster.world.run_for(10)
    assert (
        "entry-0:7000 (UDP: answers; TCP: it does not resolve or does not answer)"
        in stage.node.describe_health()["detail"]
    )


def test_status_counts_no_spare_that_nobody_can_reach(cluster):
    cluster.membership_settings = MembershipSettings(is_relay=False)
    hide_hosts(cluster.network, ["stage-0", "stage-1", "stage-2"])
    for start_node in (cluster.start_entry, cluster.start_stage) * 3:
        start_node()
    cluster.world.run_for(15)
    assert [stage.node.describe_health()["reason"] for stage in cluster.stages] == ["no_relay"] * 3
    assert "stagewire relay" in cluster.wait_for_problem("unable to work").message
    assert cluster.wait_for_problem("No pipeline has formed").remedy.startswith("Start 3 stage nodes")


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a spare checks its TCP port only when a peer dials it")
def test_status_counts_no_spare_that_has_lost_tcp(cluster):
    cluster.start()
    spare = cluster.start_stage()
    cluster.world.run_for(15)
    cluster.network.cut_links(spare.host, udp=False)
    cluster.world.run_for(60)
    with expect_symptom():
        assert describe_route(cluster.entries[0].node.membership.get_member(spare.node_id)).kind == "unreachable"


def test_status_shows_how_each_node_is_reached(cluster):
    hide_hosts(cluster.network, ["stage-0"])
    cluster.network.cut_links("stage-1", tcp=False)
    cluster.start()
    cluster.world.run_for(5)
    view = cluster.get_view()
    routes = {member.node_id: member.route for member in view.members}
    hidden, tcp_only, direct = (routes[stage.node_id] for stage in cluster.stages)
    assert (hidden.kind, tcp_only.kind, direct.kind) == ("outbound_only", "tcp_only", "direct")
    assert hidden.gateway_host.startswith("192.0.2.")
    assert set(hidden.relay_ids) == {stage.node_id for stage in cluster.stages[1:]}
    assert view.health == "healthy"
    reasons = {event["node_id"]: event["reason"] for event in cluster.world.get_events("advertise_unreachable")}
    assert [reasons.get(stage.node_id) for stage in cluster.stages] == ["timeout", "udp_blocked", None]


def test_restarted_stage_rejoins_after_every_seed_has_gone(cluster, tmp_path):
    cluster.start_callbacks.append(lambda machine: machine.node.remember_seeds(tmp_path / machine.host))
    cluster.start()
    old_entries, stage = cluster.entries, cluster.stages[0]
    for _ in old_entries:
        cluster.start_entry()
    cluster.world.run_for(5)
    for entry in old_entries:
        entry.drain()
        cluster.wait_until(lambda entry=entry: entry.has_drained)
    problem = cluster.wait_for_problem("No address in `--seeds` is alive")
    assert "--seeds entry-3:7000,entry-4:7000,entry-5:7000" in problem.remedy
    stage.process.kill()
    cluster.world.run_for(30)
    seed_file = SeedFile(tmp_path / stage.host, SEEDS, stage.process)
    cluster.wait_until(seed_file.load_addresses)  # A thread writes the file.
    cluster.start_stage(0, 0, host=stage.host)
    cluster.wait_until(lambda: cluster.is_ready(1), timeout_s=3)


@pytest.mark.parametrize("content", [b"", b"\xff", b"{}", b'["no port"]'])
def test_seed_file_is_ignored_if_it_is_damaged_or_belongs_to_other_seeds(tmp_path, content):
    seed_file = SeedFile(tmp_path, SEEDS, None)
    seed_file.save_addresses([SEEDS[0], "new:7000"])
    seed_file._writer.join()
    assert SeedFile(tmp_path, SEEDS[::-1], None).load_addresses() == ["new:7000"]
    assert SeedFile(tmp_path, SEEDS[1:], None).load_addresses() == []
    next(tmp_path.iterdir()).write_bytes(content)
    assert SeedFile(tmp_path, SEEDS, None).load_addresses() == []


def test_unwritable_state_directory_is_logged(cluster, tmp_path):
    (tmp_path / "file").touch()
    seed_file = SeedFile(tmp_path / "file", SEEDS, cluster.start_stage().process)
    seed_file.save_addresses(["new:7000"])
    seed_file._writer.join()
    assert len(cluster.world.get_events("seeds_not_saved")) == 1


def test_default_state_directory_follows_systemd_then_xdg():
    assert str(get_default_state_directory({"STATE_DIRECTORY": "/a:/b", "XDG_STATE_HOME": "/c"})) == "/a"
    assert str(get_default_state_directory({"XDG_STATE_HOME": "/c"})) == "/c/stagewire"


@pytest.mark.parametrize("delay_s", [3, 3.3, 3.6, 10])
def test_node_joins_a_seed_that_becomes_reachable_after_both_were_isolated(cluster, delay_s):
    cluster.network.cut_links("entry-0")
    _, stage = cluster.start_entry(), cluster.start_stage()
    cluster.world.run_for(delay_s)
    cluster.network.heal()
    cluster.wait_until(lambda: stage.node.membership.has_peers, timeout_s=3)


def test_status_follows_a_router_to_its_new_address(cluster):
    cluster.network.routers.add_host(router := Router("198.51.100.1"), "stage-0")
    cluster.start()
    cluster.world.run_for(5)
    router.public_host = "198.51.100.2"
    rule = cluster.network.add_conditions(LinkConditions(rejects_tcp=True), "stage-0")  # Ends its connections.
    cluster.world.run_for(2)
    cluster.network.remove_rule(rule)
    cluster.world.run_for(15)
    assert {member.route.gateway_host for member in cluster.get_view().members} == {None, "198.51.100.2"}
