"""The guarantees of a connection through relays, and the limits of a relay."""

from random import Random

import pytest

from stagewire.membership import Membership, MembershipSettings
from stagewire.membership.routing import relay
from stagewire.membership.routing.circuit import Circuit
from stagewire.membership.routing.stream import WINDOW_BYTES
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import World
from stagewire.transport.interface import CloseReason
from tests.support.networks import FrameRecorder, hide_hosts

SEEDS = ["relay-0:7000", "relay-1:7000", "relay-2:7000"]


class RelayedPair:
    """Two nodes without an inbound port, and three that can relay."""

    def __init__(self, world, relay_role="relay", settings=None):
        self.world, self.processes, self.members, self.recorders = world, {}, {}, []
        hide_hosts(world.network, ["sender", "receiver"])
        for host in ("relay-0", "relay-1", "relay-2", "sender", "receiver"):
            process = self.processes[host] = world.start_process(host)
            options = {"role": relay_role if host.startswith("relay") else "stage", "seeds": SEEDS}
            options["settings"] = settings or MembershipSettings()
            self.members[host] = process.run(Membership, process.environment, **options)
            process.run(self.members[host].start)
        self.members["receiver"].router.register_service("test", self.accept_connection)
        world.run_for(10)

    def accept_connection(self, connection):
        self.recorders.append(FrameRecorder())
        return self.recorders[-1]

    def connect(self, service="test"):
        peer, recorder = self.members["receiver"].local_record, FrameRecorder()
        return self.members["sender"].router.connect(peer.address, peer.node_id, service, recorder), recorder

    def list_relay_statistics(self, name):
        return [member.get_statistics()[name] for host, member in self.members.items() if host.startswith("relay")]


@pytest.fixture(params=[1, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(2, 12))])
def world(request):
    with World(request.param) as world:
        yield world


def test_frames_arrive_once_and_in_order_while_relays_fail_in_turn(world):
    pair, random, frames = RelayedPair(world), Random(world.random.random()), []
    world.network.add_conditions(LinkConditions(delay_s=0.02, jitter_s=0.05, loss_rate=0.02))
    connection, recorder = pair.connect()
    for _ in range(8):
        process = pair.processes[f"relay-{random.randrange(3)}"]
        rule = world.network.cut_links(process.host, random.choice(["sender", "receiver", None]))
        for link in random.sample(list(process.endpoint.connections), 1):
            link.reset()
        for _ in range(20):
            payload = random.choice([None, random.randbytes(100), random.randbytes(300_000)])
            frames.append((b"%d" % len(frames), payload))
            connection.send_frame(*frames[-1])
            world.run_for(random.random() / 5)
        world.network.remove_rule(rule)
    connection.close()
    assert world.run_until(lambda: pair.recorders[0].close_reason, 20)
    assert [each.frames for each in pair.recorders] == [frames]
    assert recorder.close_reason is None
    world.run_for(2)
    for member in pair.members.values():  # An exchange of member tables may have just opened a circuit.
        assert member.get_statistics()["network_circuits_open"] == sum(
            isinstance(each.connection, Circuit)
            for each in (*member._anti_entropy._inbound, *member._anti_entropy._outbound)
        )


def test_relay_sees_only_ciphertext_and_cannot_change_it(world, monkeypatch):
    pair, seen_payloads, forward_packet = RelayedPair(world), [], relay.Relay.forward_packet

    def inspect_packet(self, source, packet, payload):
        seen_payloads.append(bytes(payload or b""))
        if payload is not None and len(payload) > 5000:
            payload[100] ^= 1
        forward_packet(self, source, packet, payload)

    monkeypatch.setattr(relay.Relay, "forward_packet", inspect_packet)
    connection, recorder = pair.connect()
    connection.send_frame(b"secret header", b"secret payload")
    connection.send_frame(b"", bytes(6000))
    world.run_for(1)
    assert pair.recorders[0].frames == [(b"secret header", b"secret payload")]
    assert (pair.recorders[0].close_reason, recorder.close_reason) == (CloseReason.PROTOCOL_ERROR, CloseReason.RESET)
    assert sum(map(len, seen_payloads)) > 6000 and not any(b"secret" in payload for payload in seen_payloads)


def test_circuit_is_refused_without_a_proof_of_the_cluster_key(world):
    pair = RelayedPair(world)
    pair.processes["sender"].endpoint.create_key_proofs = lambda message: bytes(32)
    connection, recorder = pair.connect()
    connection.send_frame(b"")
    world.run_for(1)
    assert (pair.recorders, recorder.close_reason) == ([], CloseReason.RESET)


@pytest.mark.parametrize(
    ("fault", "expected_reason", "timeout_s"),
    [("kill", CloseReason.RESET, 6), ("silent_loss", CloseReason.TIMEOUT, 16), ("no_service", CloseReason.RESET, 0.1)],
)
def test_idle_circuit_reports_the_end_of_its_peer(world, fault, expected_reason, timeout_s):
    pair = RelayedPair(world)
    _, recorder = pair.connect("unknown" if fault == "no_service" else "test")
    if fault != "no_service":
        world.run_for(60)
        assert recorder.close_reason is None
        pair.processes["receiver"].kill(silent=fault == "silent_loss")
    world.run_for(timeout_s)
    assert recorder.close_reason is expected_reason


def test_idle_direct_circuit_reports_a_killed_peer_at_once(world):
    pair = RelayedPair(world)
    peer, recorder = pair.members["receiver"].local_record, FrameRecorder()
    relay_ids = peer.routes.relay_ids
    caller = next(
        each for host, each in pair.members.items() if "relay" in host and each.environment.node_id not in relay_ids
    )
    caller.router.connect(peer.address, peer.node_id, "test", recorder)
    world.run_for(1)
    assert caller.get_statistics()["network_relayed_circuits_open"] == 0
    pair.processes["receiver"].kill()
    assert world.run_until(lambda: recorder.close_reason is CloseReason.RESET, 0.02)


def test_relay_buffers_are_bounded_while_the_receiver_is_paused(world, monkeypatch):
    monkeypatch.setattr(relay, "MAX_LINK_BUFFERED_BYTES", 2**20)
    pair, payload = RelayedPair(world), bytes(2**20)
    connection, _ = pair.connect()
    world.run_for(1)
    pair.processes["receiver"].pause()
    for _ in range(12):
        connection.send_frame(b"", payload)
    world.run_for(4)
    assert connection.get_buffered_bytes() >= 11 * len(payload) - WINDOW_BYTES
    assert 0 < max(pair.list_relay_statistics("relay_buffered_bytes")) < 1.25 * 2**20
    pair.processes["receiver"].resume()
    assert world.run_until(lambda: len(pair.recorders[0].frames) == 12, 10)


def test_entry_node_limits_the_rate_of_large_payloads_but_delays_no_small_one(world):
    pair = RelayedPair(world, "entry", MembershipSettings(seed_relay_bytes_per_s=20e6))
    (bulk, _), (control, _) = pair.connect(), pair.connect()
    world.run_for(1)
    start_time, (bulk_recorder, control_recorder) = world.now, pair.recorders
    for _ in range(20):
        bulk.send_frame(b"", bytes(10**6))
    control.send_frame(b"heartbeat")
    assert world.run_until(lambda: control_recorder.frames, 0.01)
    assert world.run_until(lambda: len(bulk_recorder.frames) == 20, 5)
    assert 0.95 < world.now - start_time < 1.2
    assert sum(pair.list_relay_statistics("relay_dropped_packets_total")) == 0
