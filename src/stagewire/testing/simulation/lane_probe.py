"""Numbered messages between two actors beside the real traffic, which check I2."""

from dataclasses import dataclass
from typing import Any

from stagewire.actor import Actor, ActorAddress, Message
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.machine import Machine

_SEND_INTERVAL_S = 0.2
_FLOW_DURATION_S = 20.0


class NumberedMessage(Message, tag="numbered_message"):
    flow_index: int
    number: int


@dataclass
class _Flow:
    sender: "_ProbeActor"
    recipient: ActorAddress
    started_at: float
    sent_count: int = 0
    expected_number: int = 0
    reported_count: int = 0  # The messages that were sent before the latest loss report.
    lost_count: int = 0  # One more than the highest number that is known to be lost.


class _ProbeActor(Actor):
    message_types = (NumberedMessage,)

    def __init__(self, machine: Machine, flows: list[_Flow], violations: list[str]) -> None:
        super().__init__(machine.node.system, "lane-probe")
        self.machine = machine
        self._flows = flows
        self._violations = violations

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        flow = self._flows[message.flow_index]
        if (sender, self.address) != (flow.sender.address, flow.recipient):
            self._violations.append(f"I2: {self.machine.host} received a message for {flow.recipient}")
        elif message.number < flow.expected_number:
            self._violations.append(f"I2: {self.machine.host} received message {message.number} late or twice")
        elif message.number > flow.expected_number:
            flow.lost_count = message.number
        flow.expected_number = message.number + 1

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        for flow in self._flows:
            if flow.sender is self and flow.recipient == address:
                flow.reported_count = flow.sent_count

    def send_number(self, flow_index: int) -> None:
        flow = self._flows[flow_index]
        if flow.lost_count > flow.reported_count:
            self._violations.append(
                f"I2: {self.machine.host} was not told of the loss of message {flow.lost_count - 1}"
            )
        self.monitor(flow.recipient)
        self.send(flow.recipient, NumberedMessage(flow_index, flow.sent_count))
        flow.sent_count += 1


class LaneProbe:
    """Runs one flow at a time, between two random nodes."""

    def __init__(self, cluster: SimulatedCluster, violations: list[str]) -> None:
        self._world = cluster.world
        self._random = cluster.world.create_random()
        self._actors: list[_ProbeActor] = []
        self._flows: list[_Flow] = []
        cluster.start_callbacks.append(
            lambda machine: self._actors.append(_ProbeActor(machine, self._flows, violations))
        )
        self._handle_timer()

    def _handle_timer(self) -> None:
        self._world.call_later(_SEND_INTERVAL_S, self._handle_timer)
        flow = self._flows[-1] if self._flows else None
        if flow and flow.sender.machine.process.is_alive and self._world.now - flow.started_at < _FLOW_DURATION_S:
            flow.sender.machine.process.loop.call_soon(flow.sender.send_number, len(self._flows) - 1)
        elif len(actors := [actor for actor in self._actors if actor.machine.process.is_alive]) >= 2:
            sender, recipient = self._random.sample(actors, 2)
            self._flows.append(_Flow(sender, recipient.address, self._world.now))
