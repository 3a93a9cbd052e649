import pytest

from stagewire.actor import LANE_COUNT, ActorAddress, CallError
from stagewire.testing.simulation.links import LinkConditions
from stagewire.transport.interface import MAX_FRAME_BYTES
from tests.actor.recorder import Crash, Number, Unsupported, start_recorder
from tests.support.actors import ActorNode


def test_messages_arrive_in_order_after_send_returns(world, pair):
    sender, recipient = pair
    for value in range(100):
        sender.send(recipient.address, Number(value))
    assert recipient.values == []
    world.run_for(0.1)
    assert recipient.values == list(range(100))
    assert set(recipient.senders) == {sender.address}


def test_recipient_owns_a_writable_payload(world, pair):
    sender, recipient = pair
    payload = bytearray(b"activation")
    sender.send(recipient.address, Number(1), payload, lane=1)
    world.run_for(0.1)
    recipient.payloads[0][:1] = b"A"
    assert (bytes(recipient.payloads[0]), payload) == (b"Activation", b"activation")


def test_address_travels_inside_a_message(world, pair):
    sender, recipient = pair
    third = start_recorder(sender.node, "third")
    sender.send(recipient.address, Number(7, reply_to=third.address))
    world.run_for(0.1)
    assert third.values == [-7]


def test_reply_reaches_a_sender_that_is_not_a_member(world):
    sender, recipient = (start_recorder(ActorNode(world, host, seeds=())) for host in "ab")
    world.network.cut_links("a", tcp=False)
    sender.node.run(sender.node.membership.merge_records, [recipient.node.membership.local_record])
    assert sender.run_call(recipient.address, Number(1)) == Number(2)
    assert recipient.node.membership.get_member(sender.node.node_id) is None


def test_control_lane_does_not_queue_behind_payloads(world, remote_pair):
    sender, recipient = remote_pair
    world.network.add_conditions(LinkConditions(bytes_per_s=1e6))
    sender.send(recipient.address, Number(1), bytes(5_000_000), lane=1)
    sender.send(recipient.address, Number(2))
    assert sender.get_buffered_bytes(recipient.node.node_id, 1) > 0
    world.run_for(6)
    assert recipient.values == [2, 1]


def test_message_does_not_overtake_a_call(world, pair):
    sender, recipient = pair

    async def send_value(value):
        if value % 2:
            sender.send(recipient.address, Number(value))
        else:
            assert await sender.call(recipient.address, Number(value), Number, 1) == Number(value + 1)

    tasks = [sender.spawn_task(send_value(value)) for value in range(20)]
    world.run_for(0.1)
    assert recipient.values == list(range(20))
    assert [task.exception() for task in tasks] == [None] * 20


def test_call_times_out_and_ignores_the_late_reply(world, pair):
    sender, recipient = pair
    with pytest.raises(CallError, match="timeout"):
        sender.run_call(recipient.address, Number(1, delay_s=2), timeout_s=1)
    assert sender.run_call(recipient.address, Number(10, delay_s=2)) == Number(11)


@pytest.mark.parametrize(
    ("actor_id", "message", "reply_type", "reason"),
    [
        ("absent", Number(1), Number, "unknown_actor"),
        (None, Crash(), Number, "actor_failed"),
        (None, Unsupported(), Number, "undecodable"),
        (None, Number(1), Unsupported, "undecodable"),
    ],
)
def test_call_fails_before_its_timeout(world, pair, actor_id, message, reply_type, reason):
    sender, recipient = pair
    address = ActorAddress(recipient.node.node_id, actor_id or recipient.address.actor_id)
    started_at = world.now
    with pytest.raises(CallError, match=reason):
        sender.run_call(address, message, reply_type=reply_type)
    assert world.now - started_at < 0.05


def test_call_fails_when_the_recipient_stops(world, pair):
    sender, recipient = pair
    recipient.call_later(0.5, recipient.stop)
    with pytest.raises(CallError, match="actor_stopped"):
        sender.run_call(recipient.address, Number(1, delay_s=2))


def test_stopping_the_system_delivers_queued_messages(world, remote_pair):
    sender, recipient = remote_pair
    sender.send(recipient.address, Number(1))
    sender.node.run(sender.system.stop)
    sender.send(recipient.address, Number(2))
    world.run_for(1)
    assert recipient.values == [1]


def test_invalid_arguments_are_refused(remote_pair):
    sender, recipient = remote_pair
    with pytest.raises(ValueError, match="lane must be"):
        sender.send(recipient.address, Number(1), lane=LANE_COUNT)
    with pytest.raises(ValueError, match="already registered"):
        start_recorder(sender.node)
    with pytest.raises(ValueError, match="actor_id must have"):
        start_recorder(sender.node, "x" * 101)
    with pytest.raises(ValueError, match="exceeds the limit"):
        sender.send(sender.address, Number(1), bytes(MAX_FRAME_BYTES))
