import pytest

from stagewire.actor import MAILBOX_CAPACITY_BYTES, ActorAddress
from stagewire.actor.lanes import ACTOR_SERVICE, REDIAL_INTERVAL_S, LaneHello
from stagewire.actor.messages import FrameKind, encode_body, encode_envelope
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import World
from tests.actor.recorder import Number, Unsupported, start_recorder
from tests.support.actors import ActorNode, start_connected_nodes


class RawLane:
    """A connection to the actor service on which the test writes each frame."""

    def __init__(self, sender, recipient):
        self.is_closed = False
        network = sender.system.environment.network
        self.connection = network.connect(recipient.node.process.address, recipient.node.node_id, ACTOR_SERVICE, self)

    def send_hello(self, dial_number):
        self.connection.send_frame(encode_body(LaneHello(0, dial_number)))

    def send_value(self, value):
        envelope = encode_envelope(FrameKind.MESSAGE, "recorder", "recorder")
        self.connection.send_frame(envelope + encode_body(Number(value)))

    def handle_frame(self, header, payload):
        pass

    def handle_close(self, reason):
        self.is_closed = True


@pytest.mark.parametrize("direction", ["outbound", "inbound"])
def test_reset_is_reported_at_once(world, remote_pair, direction):
    watcher, peer = remote_pair
    watcher.monitor(peer.address)
    source, destination = (watcher, peer) if direction == "outbound" else (peer, watcher)
    source.open_lane(destination.node.node_id, 3)
    world.run_for(0.1)
    peer.node.process.kill()
    world.run_for(0.001)
    assert watcher.losses == [(peer.address, "reset")]


def test_loss_is_deferred_and_monitor_persists_until_demonitor(world, remote_pair):
    sender, _ = remote_pair
    address = ActorAddress("0" * 16, "recorder")
    sender.monitor(address)
    sender.monitor(address)
    for loss_count in range(3):
        sender.send(address, Number(1))
        assert len(sender.losses) == loss_count
        world.run_for(0.1)
    sender.send(address, Number(1))
    sender.demonitor(address)
    world.run_for(0.1)
    assert sender.losses == [(address, "unknown_node")] * 3


def test_resending_on_each_loss_is_rate_limited(world, remote_pair):
    sender, recipient = remote_pair
    reasons = []

    def resend_message(address, reason):
        reasons.append(reason)
        sender.send(address, Number(1))

    sender.handle_loss = resend_message
    sender.monitor(recipient.address)
    recipient.node.process.kill()
    sender.send(recipient.address, Number(1))
    world.run_for(1)
    assert 2 < len(reasons) <= 1 / REDIAL_INTERVAL_S + 2


def test_undecodable_message_is_logged_and_reported(world, pair):
    sender, recipient = pair
    sender.monitor(recipient.address)
    for message in (Number(1), Unsupported(), Number(2)):
        sender.send(recipient.address, message)
    world.run_for(0.1)
    assert recipient.values == [1, 2]
    assert sender.losses == [(recipient.address, "undecodable")]
    assert world.get_events("message_undecodable", node_id=recipient.node.node_id)


@pytest.mark.parametrize("header", [b"", b"\x00", b"\xff\x01", b"\x03\xc1\xc1", b"\x08\x94\x00\xa1\xff\xa1a\x00"])
def test_malformed_header_counts_as_a_loss(world, remote_pair, header):
    sender, recipient = remote_pair
    recipient.monitor(sender.address)
    lane = RawLane(sender, recipient)
    lane.send_hello(1)
    lane.connection.send_frame(header)
    world.run_for(0.1)
    assert recipient.losses == [(sender.address, "undecodable")]


def test_overflow_is_bounded_and_reported(world, pair):
    sender, recipient = pair
    sender.monitor(recipient.address)
    payload = bytes(MAILBOX_CAPACITY_BYTES // 8)
    for value in range(10):
        sender.send(recipient.address, Number(value), payload, lane=1)
        assert sender.get_buffered_bytes(recipient.node.node_id, 1) <= MAILBOX_CAPACITY_BYTES
    assert sender.losses == []
    world.run_for(1)
    assert sender.losses == [(recipient.address, "overflow")]


def test_new_process_at_the_same_address_receives_nothing(world, remote_pair):
    sender, recipient = remote_pair
    sender.monitor(recipient.address)
    world.network.cut_links("a", tcp=False)
    recipient.node.process.kill()
    successor = start_recorder(ActorNode(world, "b"))
    sender.send(recipient.address, Number(1))
    world.run_for(0.1)
    assert successor.values == []
    assert sender.losses[0] == (recipient.address, "wrong_recipient")
    assert not sender.node.is_peer_live(recipient.node)


def test_false_death_does_not_interrupt_a_working_lane(world, remote_pair):
    sender, recipient = remote_pair
    sender.monitor(recipient.address)
    recipient.node.membership.stop()
    for value in range(120):
        sender.send(recipient.address, Number(value))
        world.run_for(1)
    assert not sender.node.is_peer_live(recipient.node)
    assert (recipient.values, sender.losses) == (list(range(120)), [])
    world.run_for(25)
    assert sender.system.get_statistics()["actor_lanes_open"] == 0
    assert len(sender.losses) == 1


def test_superseded_connection_delivers_no_late_frame(world, remote_pair):
    sender, recipient = remote_pair
    recipient.monitor(sender.address)
    old_lane, new_lane = RawLane(sender, recipient), RawLane(sender, recipient)
    for dial_number, lane in enumerate((old_lane, new_lane), start=1):
        lane.send_hello(dial_number)
        lane.send_value(10 * dial_number)
        world.run_for(0.1)
    old_lane.send_value(11)
    world.run_for(0.1)
    assert recipient.values == [10, 20]
    assert recipient.losses == [(sender.address, "superseded")]


def test_connection_that_arrives_after_its_successor_closed_is_refused(world, remote_pair):
    sender, recipient = remote_pair
    old_lane, new_lane = RawLane(sender, recipient), RawLane(sender, recipient)
    new_lane.send_hello(2)
    new_lane.send_value(20)
    new_lane.connection.close()
    world.run_for(1)
    old_lane.send_hello(1)
    old_lane.send_value(10)
    world.run_for(1)
    assert recipient.values == [20]
    assert old_lane.is_closed


@pytest.mark.parametrize("seed", range(8))
def test_link_faults_never_reorder_duplicate_or_lose_silently(seed):
    with World(seed) as world:
        sender, recipient = map(start_recorder, start_connected_nodes(world, "ab"))
        sender.monitor(recipient.address)
        world.network.add_conditions(LinkConditions(delay_s=0.1, jitter_s=0.1, loss_rate=0.05))
        loss_counts = []
        for value in range(300):
            if value % 20 == 0:
                world.network.heal()
            elif value % 20 == 10:
                world.network.cut_links(world.random.choice("ab"), one_way=world.random.random() < 0.5)
            loss_counts.append(len(sender.losses))
            sender.send(recipient.address, Number(value))
            world.run_for(world.random.choice((0, 0.01, 1, 10)))
        world.network.heal()
        world.run_for(120)
        missing_values = set(range(300)) - set(recipient.values)
        assert 0 < len(missing_values) < 300
        assert recipient.values == sorted(set(recipient.values))
        for value in missing_values:
            next_value = next((other for other in recipient.values if other > value), None)
            assert loss_counts[value] < (len(sender.losses) if next_value is None else loss_counts[next_value])
