"""The links of one node: dialing, accepting, and what their closures tell about peers."""

import itertools
from collections.abc import Callable, Iterable
from dataclasses import dataclass

import msgspec

from stagewire.membership.routing.bulk import BULK_SERVICE
from stagewire.membership.routing.link import LINK_SERVICE, Link
from stagewire.membership.routing.messages import AttachBulk, LinkMessage, Welcome, decode_message
from stagewire.transport.interface import (
    Address,
    Buffer,
    CloseReason,
    Connection,
    ConnectionHandler,
    Environment,
    NodeId,
)

MIN_REDIAL_INTERVAL_S = 0.25
MAX_SEED_REDIAL_INTERVAL_S = 1.0
MAX_REMEMBERED_PEER_COUNT = 4096

MessageHandler = Callable[[Link, LinkMessage, memoryview | None], None]


@dataclass(slots=True)
class PeerHistory:
    """Of a node id, or of a seed address."""

    failure: CloseReason | None = None  # Of the last link or dial. None once a link is established.
    was_reset: bool = False  # An established link was closed without `Goodbye`, as by a process that ends.
    redial_interval_s: float = MIN_REDIAL_INTERVAL_S
    next_dial_at: float = float("-inf")
    min_round_trip_s: float | None = None
    drops_large_packets: bool = False  # The last padded ping got no answer.


class LinkTable:
    """`handle_change(peer_id, has_loss)` runs when a link is established, or when it loses a connection."""

    def __init__(
        self,
        environment: Environment,
        is_relay: bool,
        handle_message: MessageHandler,
        handle_change: Callable[[NodeId, bool], None],
    ) -> None:
        self.environment = environment
        self.handle_message = handle_message
        self._is_relay = is_relay
        self._handle_change = handle_change
        self._links: dict[NodeId, list[Link]] = {}  # Established. Two nodes may dial each other at the same time.
        self._dials: dict[Link, str] = {}  # Not yet established, with the key of the dial's history.
        self._histories: dict[str, PeerHistory] = {}
        self._link_numbers = itertools.count()

    def __bool__(self) -> bool:
        return bool(self._links or self._dials)

    def start(self) -> None:
        self.environment.network.register_service(LINK_SERVICE, self._accept_link)
        self.environment.network.register_service(BULK_SERVICE, lambda peer: _BulkAcceptor(self, peer))

    def get_link(self, node_id: NodeId) -> Link | None:
        if (links := self._links.get(node_id)) is None:
            return None
        return links[0] if len(links) == 1 else max(links, key=lambda link: link.received_at)

    def list_links(self, node_id: NodeId | None = None) -> list[Link]:
        return [*itertools.chain(*self._links.values())] if node_id is None else self._links.get(node_id, [])

    def get_history(self, key: str) -> PeerHistory:
        return self._histories.get(key) or PeerHistory()

    def dial_peer(self, node_id: NodeId, addresses: Iterable[Address], max_interval_s: float) -> Link | None:
        """Return a link, which may still be connecting. All `addresses` are dialed, and the first to answer is kept."""
        return self.get_link(node_id) or self._dial_addresses(node_id, node_id, addresses, max_interval_s)

    def try_addresses(self, node_id: NodeId, addresses: Iterable[Address], max_interval_s: float) -> None:
        """Dial addresses that often fail. That neither delays `dial_peer`, nor counts as a failure of the peer."""
        self._dial_addresses(f"{node_id} alternatives", node_id, addresses, max_interval_s)

    def dial_seed(self, address: Address) -> Link | None:
        link = next((link for link in self.list_links() if link.dial_address == address), None)
        return link or self._dial_addresses(address, None, [address], MAX_SEED_REDIAL_INTERVAL_S)

    def run_tick(self) -> None:
        for link in self.list_links():
            link.run_tick()

    def handle_welcome(self, link: Link) -> None:
        key = self._dials.pop(link)
        for other in [other for other, other_key in self._dials.items() if other_key == key]:
            other.close()
        history = self._store_history(key)
        history.failure = None
        if link.peer_id == self.environment.node_id:  # A seed address may be an alias of this node.
            link.close()
            return
        history.redial_interval_s = MIN_REDIAL_INTERVAL_S
        self.record_round_trip(link.peer_id, link.round_trip_s)
        self._add_link(link)

    def record_round_trip(self, node_id: NodeId, sample_s: float) -> None:
        history = self._store_history(node_id)
        history.min_round_trip_s = min(sample_s, history.min_round_trip_s or sample_s)

    def record_packet_size_result(self, node_id: NodeId, drops_large_packets: bool) -> None:
        self._store_history(node_id).drops_large_packets = drops_large_packets

    def handle_loss(self, link: Link) -> None:
        self._handle_change(link.peer_id, True)

    def remove_link(self, link: Link, reason: CloseReason | None) -> None:
        if (key := self._dials.pop(link, None)) is not None:
            if reason is not None and key not in self._dials.values() and key not in self._links:
                self._store_history(key).failure = reason
        elif link in (links := self._links.get(link.peer_id, [])):
            links.remove(link)
            if not links:
                del self._links[link.peer_id]
                history = self._store_history(link.peer_id)
                history.failure, history.was_reset = reason, reason is CloseReason.RESET
            self._handle_change(link.peer_id, True)

    def _dial_addresses(
        self, key: str, node_id: NodeId | None, addresses: Iterable[Address], max_interval_s: float
    ) -> Link | None:
        link = next((link for link, other_key in self._dials.items() if other_key == key), None)
        history, now = self._store_history(key), self.environment.clock.now()
        if link is None and now >= history.next_dial_at:
            history.next_dial_at = now + min(history.redial_interval_s, max_interval_s)
            history.redial_interval_s = min(4 * history.redial_interval_s, max_interval_s)
            for address in addresses:
                link = Link(self, address)
                link.connection = self.environment.network.connect(address, node_id, LINK_SERVICE, link)
                self._dials[link] = key
        return link

    def _accept_link(self, connection: Connection) -> Link:
        link = Link(self, None)
        link.connection = connection
        link.welcome = Welcome(next(self._link_numbers), self._is_relay, connection.source_host)
        link.send_message(link.welcome)
        if link.peer_id != self.environment.node_id:
            self._add_link(link)
        return link

    def _add_link(self, link: Link) -> None:
        self._links.setdefault(link.peer_id, []).append(link)
        history = self._store_history(link.peer_id)
        history.failure, history.was_reset, history.redial_interval_s = None, False, MIN_REDIAL_INTERVAL_S
        self._handle_change(link.peer_id, False)

    def _store_history(self, key: str) -> PeerHistory:
        history = self.get_history(key)
        self._histories.pop(key, None)
        self._histories[key] = history
        if len(self._histories) > MAX_REMEMBERED_PEER_COUNT:
            del self._histories[next(iter(self._histories))]
        return history


class _BulkAcceptor:
    """Attaches an accepted connection to the link that its first frame names."""

    def __init__(self, table: LinkTable, connection: Connection) -> None:
        self._table = table
        self._connection = connection
        self._handler: ConnectionHandler | None = None

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        if self._handler is not None:
            self._handler.handle_frame(header, payload)
        elif (link := self._find_link(header)) and link.welcome:
            self._handler = link.bulk.accept_connection(self._connection, link.welcome.link_number)
        else:
            self._connection.abort()

    def handle_close(self, reason: CloseReason) -> None:
        if self._handler is not None:
            self._handler.handle_close(reason)

    def _find_link(self, header: Buffer) -> Link | None:
        try:
            message = decode_message(header)
        except (msgspec.DecodeError, UnicodeDecodeError):
            return None
        links = (link for link in self._table.list_links(self._connection.peer_id) if link.dial_address is None)
        return next((link for link in links if link.welcome and message == AttachBulk(link.welcome.link_number)), None)
