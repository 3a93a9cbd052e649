"""Entry nodes send each other small periodic reports, from which each derives figures for the whole cluster."""

from collections.abc import Callable
from typing import Any, Generic, NamedTuple, TypeVar

import msgspec

from stagewire.actor import Actor, ActorAddress, ActorSystem, Message
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.transport.interface import NodeId

EXCHANGE_ACTOR_ID = "peer_exchange"
EXCHANGE_INTERVAL_S = 1.0
REPORT_TIMEOUT_S = 3 * EXCHANGE_INTERVAL_S

T = TypeVar("T")


class PeerReport(Message, tag="peer_report"):
    topic: str
    body: msgspec.Raw


class _ReceivedReport(NamedTuple):
    expires_at: float
    body: Any


class Topic(Generic[T]):
    def __init__(self, actor: Actor, name: str, report_type: type[T], build_report: Callable[[], T]) -> None:
        self.subscribers: list[Callable[[T], None]] = []  # Each is called with every report that arrives.
        self.disconnected_ids: set[NodeId] = set()  # Of the peers whose connection failed after their latest report.
        self._actor = actor
        self._name = name
        self._build_report = build_report
        self._decoder = msgspec.msgpack.Decoder(report_type)
        self._get_time = actor.system.environment.clock.now
        self._reports: dict[NodeId, _ReceivedReport] = {}

    def get_peer_reports(self) -> dict[NodeId, T]:
        """Return the latest report of each other entry node that sent one within `REPORT_TIMEOUT_S` and its stalls."""
        self.remove_expired_reports()
        return {node_id: report.body for node_id, report in self._reports.items()}

    def send_report(self) -> None:
        """Build a report now, and send it to the other entry nodes."""
        message = self._encode_report(self._build_report())
        for address in self._list_peer_addresses():
            self._actor.send(address, message)

    def store_report(self, node_id: NodeId, body: msgspec.Raw) -> None:
        report = self._decoder.decode(body)
        member = self._actor.system.membership.get_member(node_id)
        timeout_s = REPORT_TIMEOUT_S + (2 * member.stall_s if member else 0.0)
        self._reports[node_id] = _ReceivedReport(self._get_time() + timeout_s, report)
        self.disconnected_ids.discard(node_id)
        for callback in self.subscribers:
            callback(report)

    def remove_expired_reports(self) -> None:
        now = self._get_time()
        self._reports = {node_id: item for node_id, item in self._reports.items() if item.expires_at > now}
        self.disconnected_ids.intersection_update(self._reports)

    def _encode_report(self, report: T) -> PeerReport:
        return PeerReport(self._name, msgspec.Raw(msgspec.msgpack.encode(report)))

    def _list_peer_addresses(self) -> list[ActorAddress]:
        return [
            ActorAddress(member.node_id, EXCHANGE_ACTOR_ID)
            for member in self._actor.system.membership.get_members(ENTRY_ROLE)
            if member.is_live and member.node_id != self._actor.address.node_id
        ]


class PeerExchange(Actor):
    """A report may be lost, so each periodic one must be a complete state, and not a difference."""

    message_types = (PeerReport,)

    def __init__(self, system: ActorSystem) -> None:
        super().__init__(system, EXCHANGE_ACTOR_ID)
        self._topics: dict[str, Topic[Any]] = {}

    def register_topic(self, name: str, report_type: type[T], build_report: Callable[[], T]) -> Topic[T]:
        """Call `build_report` once every `EXCHANGE_INTERVAL_S`, and send its result to the other entry nodes."""
        if not self._topics:
            self.call_every(EXCHANGE_INTERVAL_S, self._send_reports, is_deferrable=True)
        topic = self._topics[name] = Topic(self, name, report_type, build_report)
        return topic

    def receive(self, sender: ActorAddress, message: PeerReport, payload: memoryview | None) -> None:
        if topic := self._topics.get(message.topic):
            self.monitor(sender)
            try:
                topic.store_report(sender.node_id, message.body)
            except msgspec.ValidationError as error:  # The sender runs another release.
                self.system.record_undecodable_message(sender.node_id, EXCHANGE_ACTOR_ID, error)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        self.demonitor(address)
        for topic in self._topics.values():
            topic.disconnected_ids.add(address.node_id)

    def _send_reports(self) -> None:
        for topic in self._topics.values():
            topic.remove_expired_reports()
            topic.send_report()
