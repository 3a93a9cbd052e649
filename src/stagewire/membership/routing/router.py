"""The network as members use it: a peer is named by its node id, and reached on the best route that works."""

import itertools
from collections.abc import Callable

from msgspec.structs import replace

from stagewire.membership.records import MemberRecord, Routes
from stagewire.membership.routing import messages
from stagewire.membership.routing.circuit import CircuitTable
from stagewire.membership.routing.datagram_fallback import DatagramFallback
from stagewire.membership.routing.link import TICK_S, Link
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.routing.paths import PathTable
from stagewire.membership.routing.peer_check import CHECK_DATAGRAM, PeerCheck
from stagewire.membership.routing.reachability import ReachabilityChecker, Verdict
from stagewire.membership.routing.relay import Relay
from stagewire.membership.routing.relay_choice import RELAY_COUNT, RelayChooser
from stagewire.membership.routing.topology import (
    can_dial,
    can_send_datagrams,
    has_same_host,
    list_candidate_addresses,
    list_link_addresses,
)
from stagewire.membership.settings import MembershipSettings
from stagewire.membership.table import MemberTable
from stagewire.transport.interface import (
    Address,
    Connection,
    ConnectionAcceptor,
    ConnectionHandler,
    DatagramHandler,
    Environment,
    NodeId,
    Timer,
)

SEED_DIAL_DELAY_S = 0.45  # For which a starting node tries its seeds with datagrams alone.
MAX_DIRECT_REDIAL_INTERVAL_S = 60.0
MAX_DATAGRAM_REDIAL_INTERVAL_S = 2.0
MAX_DATAGRAM_BACKLOG_BYTES = 2**20
MAX_RECENT_DATAGRAM_COUNT = 4096
TICKS_PER_REVIEW = 5


class Router:
    """Where every member is reachable, it calls the network directly, and has no link and no timer."""

    def __init__(
        self,
        environment: Environment,
        settings: MembershipSettings,
        table: MemberTable,
        publish_routes: Callable[[Routes], None],
    ) -> None:
        self._environment = environment
        self._network = environment.network
        self._table = table
        self._publish_routes = publish_routes
        self._relay_answer_timeout_s = 0.9 * settings.min_probe_timeout_s  # No answer would mean an unreachable port.
        local_record = table.local_record
        self.links = LinkTable(environment, settings.is_relay, self._handle_message, self._handle_link_change)
        self._paths = PathTable(environment.clock, table, self.links, settings.seed_role)
        self._circuits = CircuitTable(self.links, self._paths, self._try_direct_link)
        self._chooser = RelayChooser(table, self.links, self._paths)
        self.checker = ReachabilityChecker(environment, table, self.links, settings.seed_role, self._handle_verdict)
        bytes_per_s = settings.seed_relay_bytes_per_s if local_record.role == settings.seed_role else float("inf")
        self._relay = Relay(environment.clock, self.links, bytes_per_s)
        self._datagram_handler: DatagramHandler = lambda sender_id, address, payload: None
        self._datagram_numbers = itertools.count()
        self._recent_datagrams: dict[tuple[NodeId, int], None] = {}
        self._fallback = DatagramFallback(table, self.links)
        self._datagram_link: Link | None = None  # That of the datagram which is being handled.
        self._isolation_timeout_s = settings.isolation_timeout_s
        self._udp_received_at = environment.clock.now()
        self._direct_peer_ids: dict[NodeId, None] = {}  # The peers to which a link may give a better route.
        self._started_at = environment.clock.now()
        self._timer: Timer | None = None
        self._tick_count = 0
        self._is_running = False
        table.subscribe(self._handle_member_change)

    def start(self, datagram_handler: DatagramHandler) -> None:
        self._datagram_handler, self._is_running = datagram_handler, True
        self._started_at = self._environment.clock.now()
        self._network.set_datagram_handler(self._handle_direct_datagram)
        self.links.start()
        self.checker.start()

    def stop(self) -> None:
        """Links stay open until the network closes, so that the last frames of the circuits are delivered."""
        self._is_running = False
        self._fallback.log.flush()
        if self._timer is not None:
            self._timer.cancel()

    def register_service(self, service: str, acceptor: ConnectionAcceptor) -> None:
        self._network.register_service(service, acceptor)
        self._circuits.acceptors[service] = acceptor

    def connect(self, address: Address, node_id: NodeId, service: str, handler: ConnectionHandler) -> Connection:
        """Like `Network.connect`. `address` is the peer's advertised address."""
        peer, link = self._table.records.get(node_id), self.links.get_link(node_id)
        self._try_direct_link(node_id)
        # The address of a seed may stand for several nodes.
        own_addresses = (address, *peer.routes.alternative_addresses) if peer else (address,)
        if blocked_links := [each for each in self.links.list_links(node_id) if each.is_dial_blocked]:
            own_addresses = own_addresses[1:]
            for each in blocked_links:
                each.recheck_port(address)
        if link is not None and link.dial_address in own_addresses and link.is_responsive:
            return self._network.connect(link.dial_address, node_id, service, handler)
        is_dialable = can_dial(self._table.local_record, peer) if peer else not self._paths.list_hops(node_id)
        if is_dialable and not blocked_links:
            return self._network.connect(address, node_id, service, handler)
        self._schedule_tick()
        return self._circuits.open_circuit(address, node_id, service, handler)

    def check_port(self, peer: MemberRecord, callback: Callable[[bool], None]) -> Timer:
        """Like `Network.check_port`. A port that cannot be dialed counts as open unless the relays saw it close.

        They report that in reply to the ping that accompanies every check.
        """
        if can_dial(self._table.local_record, peer):
            return self._network.check_port(peer.address, callback)
        delay_s = 0.0 if self._paths.has_exited(peer.node_id) else self._relay_answer_timeout_s
        return self._environment.clock.call_later(delay_s, lambda: callback(not self._paths.has_exited(peer.node_id)))

    def send_datagram(self, address: Address, node_id: NodeId | None, payload: bytes) -> None:
        """Send to `node_id`, whose advertised address is `address`, or else to the seed at `address`."""
        if node_id is None:
            self._send_seed_datagram(address, payload)
            return
        peer, local_record = self._table.records.get(node_id), self._table.local_record
        if peer is not None and can_send_datagrams(local_record, peer):
            self._network.send_datagram(address, payload)
            if node_id in self._fallback.peer_ids:
                self._send_fallback_datagram(address, node_id, payload)
            elif link := self._fallback.find_requested_link(node_id):
                self._send_on_links([link], node_id, payload)
            return
        links = [link for each in self._paths.list_hops(node_id) if (link := self.links.get_link(each))]
        is_direct = bool(links) and links[0].peer_id == node_id
        if peer is None and not is_direct:
            self._network.send_datagram(address, payload)
        elif peer is not None and not links and peer.routes.accepts_connections:
            link = self.links.dial_peer(
                node_id, list_link_addresses(local_record, peer), MAX_DATAGRAM_REDIAL_INTERVAL_S
            )
            links = [link] if link else []
        # Each datagram passes through two relays, so that the failure of one loses no probe.
        self._send_on_links(links[: 1 if is_direct else RELAY_COUNT], node_id, payload)

    def send_ack(self, address: Address, node_id: NodeId, payload: bytes) -> None:
        """Answer the datagram that is being handled. If it came on a direct link, UDP is not used."""
        if (link := self._datagram_link) and link.peer_id == node_id:
            self._send_on_links([link], node_id, payload)
        else:
            self.send_datagram(address, node_id, payload)

    def send_link_datagram(self, address: Address, node_id: NodeId | None, payload: bytes) -> None:
        """Like `send_datagram`, but on a link to `address`, for a dead peer or a seed that answers no datagram."""
        if node_id is None:
            if link := self.links.dial_seed(address):
                self._send_on_links([link], "", payload, is_fallback=True)
        elif (peer := self._table.records.get(node_id)) is None or peer.routes.accepts_connections:
            self._send_fallback_datagram(address, node_id, payload)

    def start_fallback(self, node_id: NodeId, is_port_open: bool) -> bool:
        """Handle a ping that got no ack. Return whether the datagrams to the peer use a link from now on."""
        peer = self._table.get_live_peer(node_id)
        if peer is None or not (is_port_open or self._fallback.has_seen_filter):
            return False
        return can_send_datagrams(self._table.local_record, peer) and self._fallback.add_peer(peer)

    def record_ack(self, node_id: NodeId) -> None:
        """The datagram that is being handled answers a ping."""
        self._fallback.record_ack(node_id, self._datagram_link is not None)
        if node_id in self._fallback.peer_ids:
            self._check_udp_silence()

    def repeat_check(self, checker_id: NodeId | None = None) -> None:
        """Check this node's address again, because the network may have begun to drop datagrams or connections."""
        self.checker.repeat_check(checker_id)
        self._schedule_tick()

    def get_datagram_wait_s(self) -> float:
        return 0.0 if self._datagram_link else self._network.get_datagram_wait_s()

    def get_statistics(self) -> dict[str, float]:
        circuits = self._circuits.list_circuits()
        return {
            "network_links_open": len(self.links.list_links()),
            "network_circuits_open": len(circuits),
            "network_relayed_circuits_open": sum(self.links.get_link(each.peer_id) is None for each in circuits),
            "relay_forwarded_bytes_total": self._relay.forwarded_bytes,
            "relay_dropped_packets_total": self._relay.dropped_count,
            "relay_buffered_bytes": self._relay.get_buffered_bytes(),
        }

    def _send_seed_datagram(self, address: Address, payload: bytes) -> None:
        self._network.send_datagram(address, payload)
        is_alone = len(self._table.live_ids) == 1
        is_joining = is_alone and self._environment.clock.now() - self._started_at >= SEED_DIAL_DELAY_S
        needs_link = is_joining or self._chooser.needs_relays or self._chooser.user_counts
        if needs_link and (link := self.links.dial_seed(address)):
            self._send_on_links([link], "", payload)

    def _send_fallback_datagram(self, address: Address, node_id: NodeId, payload: bytes) -> None:
        if link := self.links.dial_peer(node_id, [address], MAX_DATAGRAM_REDIAL_INTERVAL_S):
            self._send_on_links([link], node_id, payload, is_fallback=True)

    def _send_on_links(self, links: list[Link], node_id: NodeId, payload: bytes, is_fallback: bool = False) -> None:
        source_id, number = self._environment.node_id, next(self._datagram_numbers)
        datagram = messages.LinkDatagram(source_id, node_id, self._network.address, number, payload, is_fallback)
        for link in links:
            if link.connection.get_buffered_bytes() < MAX_DATAGRAM_BACKLOG_BYTES:
                link.send_message(datagram)

    def _handle_direct_datagram(self, sender_id: NodeId, sender_address: Address, payload: bytes) -> None:
        if payload == CHECK_DATAGRAM:
            self.checker.handle_datagram(sender_id)
        else:
            self._udp_received_at = self._environment.clock.now()
            self._datagram_handler(sender_id, sender_address, payload)

    def _handle_message(self, link: Link, message: messages.LinkMessage, payload: memoryview | None) -> None:
        match message:
            case messages.LinkDatagram() | messages.Segment():
                self._handle_packet(link, message, payload)
            case messages.NoRoute():
                self._circuits.handle_missing_route(message.destination_id, link.peer_id, message.was_reset)
            case messages.CheckRequest():
                is_mapped = message.has_mapped_port and self._network.alternative_addresses
                if is_mapped and has_same_host(message.address, self._network.address):
                    link.send_message(messages.CheckResult(None, is_neighbor=True))
                else:
                    PeerCheck(self._environment, link, message)
            case messages.CheckResult():
                self.checker.handle_result(link, message)

    def _handle_packet(
        self, link: Link, packet: messages.LinkDatagram | messages.Segment, payload: memoryview | None
    ) -> None:
        if packet.destination_id not in ("", self._environment.node_id):
            if self._table.local_record.routes.is_relay and packet.source_id == link.peer_id:
                self._relay.forward_packet(link, packet, payload)
            return
        self._paths.record_delivery(packet.source_id, link.peer_id)
        if isinstance(packet, messages.Segment):
            self._circuits.handle_segment(link, packet, payload)
        elif len(self._table.live_ids) == 1 and self.checker.verdict is None:
            return  # If it joined before it knew its routes, peers would try its address in vain.
        elif (key := (packet.source_id, packet.number)) not in self._recent_datagrams:
            self._recent_datagrams[key] = None
            if len(self._recent_datagrams) > MAX_RECENT_DATAGRAM_COUNT:
                del self._recent_datagrams[next(iter(self._recent_datagrams))]
            if packet.is_fallback:
                link.fallback_received_at = self._environment.clock.now()
                self._check_udp_silence()
            self._datagram_link = link
            try:
                self._datagram_handler(packet.source_id, packet.source_address, packet.payload)
            finally:
                self._datagram_link = None

    def _check_udp_silence(self) -> None:
        """If no peer's UDP arrives, two relays cost less than a link to each peer."""
        if self._environment.clock.now() - self._udp_received_at > self._isolation_timeout_s:
            self.repeat_check()

    def _try_direct_link(self, node_id: NodeId) -> None:
        """Both ends of a circuit call this, so it becomes direct if either can dial."""
        peer, local_record = self._table.get_live_peer(node_id), self._table.local_record
        if peer is not None and (peer.routes.alternative_addresses or not can_dial(local_record, peer)):
            self._direct_peer_ids[node_id] = None
            self._keep_direct_link(peer)
            self._schedule_tick()

    def _keep_direct_link(self, peer: MemberRecord) -> None:
        if link := self.links.get_link(peer.node_id):
            link.keep_open()
        elif addresses := list_candidate_addresses(self._table.local_record, peer):
            self.links.try_addresses(peer.node_id, addresses, MAX_DIRECT_REDIAL_INTERVAL_S)

    def _review_direct_links(self) -> None:
        self._direct_peer_ids = {each: None for each in self._direct_peer_ids if self.links.get_link(each)}
        circuit_peer_ids = dict.fromkeys(circuit.peer_id for circuit in self._circuits.list_circuits())
        for node_id in self._direct_peer_ids | circuit_peer_ids:
            if peer := self._table.get_live_peer(node_id):
                if node_id in circuit_peer_ids and can_dial(self._table.local_record, peer):
                    self.links.dial_peer(node_id, [peer.address], MAX_DIRECT_REDIAL_INTERVAL_S)
                self._keep_direct_link(peer)

    def _handle_link_change(self, node_id: NodeId, has_loss: bool) -> None:
        self._circuits.review_paths(node_id, has_loss)
        if self._is_running:
            self._schedule_tick()
            self.checker.start_check()

    def _handle_verdict(self, verdict: Verdict, link: Link) -> None:
        assert link.welcome is not None
        old_routes = self._table.local_record.routes
        routes = replace(
            old_routes, accepts_connections=verdict.connection_failure is None, accepts_datagrams=verdict.has_datagram
        )
        if link.dial_address is not None and (routes.alternative_addresses or not verdict.is_reachable):
            if not routes.gateway_host and ":" not in link.welcome.observed_host:  # IPv6 needs no translation.
                routes = replace(routes, gateway_host=link.welcome.observed_host)
            if link.welcome.is_relay and not (routes.relay_ids or verdict.is_reachable):
                routes = replace(routes, relay_ids=(link.peer_id,))
        self._publish_routes(routes)
        if verdict.is_reachable and not link.is_used and len(self._table.live_ids) > 1:
            link.close()

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        self._chooser.handle_member_change(old, new)
        if old and not (new and new.is_live):
            self._fallback.peer_ids.pop(old.node_id, None)
        if old and new and old.routes.accepts_connections and not new.routes.accepts_connections:
            # `connect` takes an open link as proof that its address can be dialed.
            for link in [link for link in self.links.list_links(new.node_id) if link.dial_address == new.address]:
                link.close()
        if new is not None and new.is_live and not (old and old.is_live):
            self.checker.handle_new_member(new)
        if new is not None and new.routes.relay_ids and self._is_running:
            self._chooser.keep_links(new.routes.relay_ids)
        if self._timer is None and self._has_work():
            self._schedule_tick()

    def _find_gateway_host(self, routes: Routes) -> str:
        """A router's address may change. The old one stays while any relay sees it, because a router may have two."""
        links = (link for node_id in routes.relay_ids for link in self.links.list_links(node_id))
        hosts = [link.welcome.observed_host for link in links if link.welcome and link.dial_address is not None]
        hosts = [host for host in hosts if ":" not in host]
        return hosts[0] if hosts and routes.gateway_host not in ("", *hosts) else routes.gateway_host

    def _has_work(self) -> bool:
        return bool(self.links or self._chooser.user_counts) or self._chooser.needs_relays or self.checker.is_pending

    def _schedule_tick(self) -> None:
        if self._timer is None and self._is_running:
            self._timer = self._environment.clock.call_later(TICK_S, self._run_tick)

    def _run_tick(self) -> None:
        self._timer = None
        try:
            self._advance_components()
        finally:
            if self._circuits.list_circuits() or self._has_work():
                self._schedule_tick()

    def _advance_components(self) -> None:
        self._tick_count += 1
        self.links.run_tick()
        self.checker.run_tick()
        for circuit in self._circuits.list_circuits():
            if circuit.stream.is_open:
                circuit.stream.run_tick()
        routes = self._table.local_record.routes
        if self._tick_count % TICKS_PER_REVIEW == 0 or len(routes.relay_ids) < RELAY_COUNT:
            self._chooser.update_preferences()
        if self._tick_count % TICKS_PER_REVIEW == 0:
            self._review_direct_links()
            self._paths.expire_paths()
        self._chooser.keep_links()
        relay_ids = self._chooser.choose_relay_ids()
        self._publish_routes(replace(routes, relay_ids=relay_ids, gateway_host=self._find_gateway_host(routes)))
