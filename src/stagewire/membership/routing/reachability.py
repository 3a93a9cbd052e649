"""Finds out whether this node's advertised address accepts connections and datagrams, by asking peers to try it."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from stagewire.membership.records import MemberRecord
from stagewire.membership.routing.link import TICK_S, Link
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.routing.messages import CheckRequest, CheckResult
from stagewire.membership.routing.paths import compute_pair_hash
from stagewire.membership.routing.topology import is_behind_same_router
from stagewire.membership.table import MemberTable
from stagewire.transport.address import is_private_address, is_public_address
from stagewire.transport.interface import Buffer, CloseReason, Connection, Environment, NodeId, Timer

CHECK_SERVICE = "reachability"
CHECK_DATAGRAM = b"\xc1check"  # No msgpack message starts with this byte.
CONNECT_TIMEOUT_S = 1.5  # Plus two round trips. Covers one retransmission.
DATAGRAM_COUNT = 5
DATAGRAM_INTERVAL_S = 0.2
RESULT_TIMEOUT_S = 20.0
MIN_CHECK_INTERVAL_S = 5.0
MAX_CHECK_INTERVAL_S = 300.0
MAX_REDIAL_INTERVAL_S = 10.0


class Verdict(NamedTuple):
    connection_failure: str | None
    has_datagram: bool

    @property
    def is_reachable(self) -> bool:
        return self.connection_failure is None and self.has_datagram


@dataclass(slots=True)
class _Check:
    link: Link
    remaining_s: float = RESULT_TIMEOUT_S
    result: CheckResult | None = None
    has_datagram: bool = False


class ReachabilityChecker:
    """A node assumes that it is reachable until `handle_verdict(verdict, link)` says otherwise.

    Connections count as accepted if every live peer that tried could connect, and datagrams if any peer's arrived.
    """

    def __init__(
        self,
        environment: Environment,
        table: MemberTable,
        links: LinkTable,
        seed_role: str,
        handle_verdict: Callable[[Verdict, Link], None],
    ) -> None:
        self.verdict: Verdict | None = None
        self._environment = environment
        self._table = table
        self._links = links
        self._seed_role = seed_role
        self._handle_verdict = handle_verdict
        self._has_private_address = is_private_address(environment.network.address)
        self._verdicts: dict[NodeId, Verdict] = {}
        self._check: _Check | None = None
        self._checker_id: NodeId | None = None  # While its link connects.
        self._is_confirming = self._has_joined = False
        self._next_check_at = float("-inf")
        self._interval_s = MIN_CHECK_INTERVAL_S
        self._requested_checker_ids: dict[NodeId, None] = {}

    @property
    def is_checking(self) -> bool:
        return self._check is not None

    @property
    def is_pending(self) -> bool:
        """Whether a further check is needed."""
        if self.verdict is None or not self._verdicts:
            return len(self._table.live_ids) > 1 or bool(self._links)
        return not self.verdict.is_reachable or self._is_confirming or bool(self._requested_checker_ids)

    def start(self) -> None:
        self._environment.network.register_service(CHECK_SERVICE, _ConnectionAnswer)

    def handle_new_member(self, record: MemberRecord) -> None:
        """Peers in one private network reach an address that peers outside of it do not."""
        self._has_joined = True
        if self._has_private_address and is_public_address(record.address):
            self._requested_checker_ids[record.node_id] = None

    def repeat_check(self, checker_id: NodeId | None) -> None:
        if checker_id is not None and self._table.local_record.routes.accepts_connections:
            self._requested_checker_ids[checker_id] = None
        elif self.verdict is not None and self.verdict.is_reachable:
            self._verdicts = {}

    def run_tick(self) -> None:
        if (check := self._check) is None:
            self.start_check()
            return
        check.remaining_s -= TICK_S
        if check.remaining_s <= 0 and check.result:
            self._finish_check(check, check.result)
        elif check.remaining_s <= 0 or not check.link.is_open:
            self._check = None

    def start_check(self) -> None:
        is_due = self._check is None and self.is_pending and self._environment.clock.now() >= self._next_check_at
        if is_due and (link := self._find_checker_link()):
            self._check, self._checker_id = _Check(link), None
            link.send_message(
                CheckRequest(CONNECT_TIMEOUT_S + 2 * link.round_trip_s, self._environment.network.address)
            )

    def handle_result(self, link: Link, result: CheckResult) -> None:
        if (check := self._check) and check.link is link:
            check.result, check.remaining_s = result, DATAGRAM_COUNT * DATAGRAM_INTERVAL_S
            if check.has_datagram or result.failure:
                self._finish_check(check, result)

    def handle_datagram(self, sender_id: NodeId) -> None:
        if (check := self._check) and check.link.peer_id == sender_id:
            check.has_datagram = True
            if check.result:
                self._finish_check(check, check.result)

    def _find_checker_link(self) -> Link | None:
        if len(self._table.live_ids) == 1:
            return next((link for link in self._links.list_links() if self._can_check(link.peer_id)), None)
        checker = self._table.get_live_peer(self._checker_id or "")
        if checker is None or self._links.get_history(checker.node_id).failure:
            checker = self._choose_checker()
        if checker is None:
            self._next_check_at = self._environment.clock.now() + MIN_CHECK_INTERVAL_S
            return None
        self._checker_id = checker.node_id
        self._links.dial_peer(checker.node_id, [checker.address], MAX_REDIAL_INTERVAL_S)
        return self._links.get_link(checker.node_id)

    def _can_check(self, node_id: NodeId) -> bool:
        """Two nodes that others cannot dial may share a private network, so one's success proves nothing."""
        peer = self._table.records.get(node_id)
        return peer is None or peer.routes.accepts_connections or self._table.local_record.routes.accepts_connections

    def _is_neighbor(self, node_id: NodeId) -> bool:
        peer = self._table.get_live_peer(node_id)
        return peer is not None and is_behind_same_router(self._table.local_record, peer)

    def _choose_checker(self) -> MemberRecord | None:
        local_record = self._table.local_record
        peers = {
            node_id: peer
            for node_id in self._table.live_ids
            if (peer := self._table.get_live_peer(node_id)) and not self._is_neighbor(node_id)
            if (peer.routes.accepts_connections or self._links.get_link(node_id)) and self._can_check(node_id)
        }
        self._requested_checker_ids = {
            each: None
            for each in self._requested_checker_ids
            if each in peers and not self._links.get_history(each).failure
        }

        def get_rank(peer: MemberRecord) -> tuple[float, ...]:
            verdict, history = self._verdicts.get(peer.node_id), self._links.get_history(peer.node_id)
            return (
                history.next_dial_at if history.failure else float("-inf"),
                not (verdict and verdict.connection_failure),
                self.verdict is not None and peer.node_id not in self._requested_checker_ids,
                verdict is not None,
                peer.role != self._seed_role,
                compute_pair_hash(local_record.node_id, peer.node_id),
            )

        return min(peers.values(), key=get_rank, default=None)

    def _finish_check(self, check: _Check, result: CheckResult) -> None:
        self._check, checker_id = None, check.link.peer_id
        if self._is_neighbor(checker_id):  # It has learned its router's address since the check began.
            return
        verdicts = {
            each: verdict
            for each, verdict in self._verdicts.items()
            if self._table.get_live_peer(each) and not self._is_neighbor(each)
        }
        verdicts[checker_id] = Verdict(result.failure, check.has_datagram)
        failure = next(filter(None, (each.connection_failure for each in verdicts.values())), None)
        verdict = Verdict(failure, failure is None and any(each.has_datagram for each in verdicts.values()))
        # A member that works gives up a direct route only after two checks, because one may meet a transient fault.
        routes = self._table.local_record.routes
        is_worse = (failure is None, verdict.has_datagram) < (routes.accepts_connections, routes.accepts_datagrams)
        self._is_confirming = is_worse and not self._is_confirming and self._has_joined
        if self._is_confirming:
            self._checker_id = checker_id
            return
        self._requested_checker_ids.pop(checker_id, None)
        self._verdicts, self.verdict = verdicts, verdict
        self._next_check_at = self._environment.clock.now() + self._interval_s
        self._interval_s = min(2 * self._interval_s, MAX_CHECK_INTERVAL_S)
        if verdict.is_reachable:
            self._interval_s = MIN_CHECK_INTERVAL_S
        self._handle_verdict(verdict, check.link)


class _ConnectionAnswer:
    def __init__(self, connection: Connection) -> None:
        connection.send_frame(b"")
        connection.close()

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None: ...

    def handle_close(self, reason: CloseReason) -> None: ...


class PeerCheck:
    """Serves one `CheckRequest`. A peer whose port is open gets the whole handshake timeout, since it may be busy."""

    def __init__(self, environment: Environment, link: Link, request: CheckRequest) -> None:
        self._environment = environment
        self._link = link
        self._address = request.address
        self._is_port_open = False
        self._connection = environment.network.connect(self._address, link.peer_id, CHECK_SERVICE, self)
        self._timers: list[Timer] = [environment.clock.call_later(TICK_S, self._check_port, request.timeout_s)]
        self._send_datagram(DATAGRAM_COUNT)

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self._send_result(None)

    def handle_close(self, reason: CloseReason) -> None:
        self._send_result(reason.value)

    def _send_datagram(self, remaining_count: int) -> None:
        if remaining_count and self._link.is_open:
            self._environment.network.send_unsolicited_datagram(self._address, CHECK_DATAGRAM)
            self._environment.clock.call_later(DATAGRAM_INTERVAL_S, self._send_datagram, remaining_count - 1)

    def _check_port(self, timeout_s: float) -> None:
        def record_port_state(is_open: bool) -> None:
            self._is_port_open = is_open

        self._timers.append(self._environment.network.check_port(self._address, record_port_state))
        self._count_down(timeout_s - TICK_S)

    def _count_down(self, remaining_s: float) -> None:
        if self._is_port_open:
            return
        if remaining_s > 0:
            self._timers.append(self._environment.clock.call_later(TICK_S, self._count_down, remaining_s - TICK_S))
        else:
            self._send_result(CloseReason.TIMEOUT.value)

    def _send_result(self, failure: str | None) -> None:
        self._connection.abort()
        for timer in self._timers:
            timer.cancel()
        self._link.send_message(CheckResult(failure))
