"""Times the actor layer's share of one send and one receive, without a socket."""

import timeit

from stagewire.actor import Actor, ActorAddress, ActorSystem, Message
from stagewire.actor.lanes import ACTOR_SERVICE
from stagewire.membership import MemberRecord, Membership
from stagewire.testing.simulation.world import World

MESSAGE_COUNT = 200_000


class Activation(Message):
    pipeline: int
    epoch: int
    request_id: str
    attempt: int
    position: int


class Sink(Actor):
    message_types = (Activation,)
    received_count = 0

    def receive(self, sender, message, payload):
        self.received_count += 1


class NullConnection:
    peer_id, peer_address, last_header = "0" * 16, "peer:7000", b""

    def send_frame(self, header, payload=None):
        self.last_header = header

    def get_buffered_bytes(self):
        return 0


def run_benchmark(environment) -> None:
    connection, acceptors = NullConnection(), {}
    environment.network.connect = lambda *arguments: connection
    environment.network.register_service = acceptors.__setitem__
    membership = Membership(environment, role="benchmark", seeds=[])
    membership.merge_records([MemberRecord(connection.peer_id, connection.peer_address, "benchmark")])
    actor = Sink(ActorSystem(membership), "stage")
    actor.open_lane(connection.peer_id, 1)
    inbound_lane = acceptors[ACTOR_SERVICE](connection)
    inbound_lane.handle_frame(connection.last_header, None)
    address, message = ActorAddress(connection.peer_id, "stage"), Activation(17, 2**40, "r" * 32, 1, 1000)
    payload = memoryview(bytearray(65536))
    actor.send(address, message, payload, 1)
    header = memoryview(connection.last_header)
    for label, function in (
        ("send", lambda: actor.send(address, message, payload, 1)),
        ("receive", lambda: inbound_lane.handle_frame(header, payload)),
    ):
        times_us = [1e6 * time_s / MESSAGE_COUNT for time_s in timeit.repeat(function, number=MESSAGE_COUNT, repeat=5)]
        print(f"{label:8} {min(times_us):.2f} to {max(times_us):.2f} µs")
    assert actor.received_count == 5 * MESSAGE_COUNT


if __name__ == "__main__":
    with World() as world:
        process = world.start_process("host")
        process.run(run_benchmark, process.environment)
