"""Finds out whether this node's advertised address accepts connections and datagrams, by asking peers to try it."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

from stagewire.membership.records import RELAY_ROLE, MemberRecord
from stagewire.membership.routing.link import TICK_S, Link
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.routing.messages import CheckRequest, CheckResult
from stagewire.membership.routing.paths import compute_pair_hash
from stagewire.membership.routing.peer_check import CHECK_SERVICE, DATAGRAM_COUNT, DATAGRAM_INTERVAL_S, ConnectionAnswer
from stagewire.membership.routing.topology import is_behind_same_router
from stagewire.membership.table import MemberTable
from stagewire.transport.address import is_private_address, is_public_address
from stagewire.transport.interface import Environment, NodeId

RESULT_TIMEOUT_S = 20.0
MIN_CHECK_INTERVAL_S = 5.0
MAX_CHECK_INTERVAL_S = 300.0
MAX_REDIAL_INTERVAL_S = 10.0
VERDICT_LIFETIME_S = 30.0  # After it, the next check replaces a peer's verdict.


class Verdict(NamedTuple):
    connection_failure: str | None
    has_datagram: bool

    @property
    def is_reachable(self) -> bool:
        return self.connection_failure is None and self.has_datagram


class _Record(NamedTuple):
    verdict: Verdict
    time: float


@dataclass(slots=True)
class _Check:
    link: Link
    remaining_s: float = RESULT_TIMEOUT_S
    result: CheckResult | None = None
    has_datagram: bool = False


class ReachabilityChecker:
    """A node assumes that it is reachable until `handle_verdict(verdict, link)` says otherwise.

    It gives up connections once two successive checks have failed: by the same peer if relays can replace them, and
    else by different peers if it can. It accepts them again once no recent failure stands, and asks the peers that
    failed first. Datagrams count if any peer's arrived.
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
        self._records: dict[NodeId, _Record] = {}  # By checker.
        self._check: _Check | None = None
        self._checker_id: NodeId | None = None  # While its link connects.
        self._unconfirmed_id: NodeId | None = None  # The checker whose failure waits for a second check.
        self._neighbor_links: list[Link] = []  # To peers that have declined a check.
        self._has_joined = False
        self._was_reachable = False  # For a member that serves the whole cluster.
        self._next_check_at = self._direct_since = float("-inf")
        self._interval_s = MIN_CHECK_INTERVAL_S
        self._requested_checker_ids: dict[NodeId, None] = {}

    @property
    def is_checking(self) -> bool:
        return self._check is not None

    @property
    def is_pending(self) -> bool:
        """Whether a further check is needed."""
        if self.verdict is None or not self._records:
            return len(self._table.live_ids) > 1 or bool(self._links)
        return not self.verdict.is_reachable or bool(self._unconfirmed_id or self._requested_checker_ids)

    def start(self) -> None:
        self._environment.network.register_service(CHECK_SERVICE, ConnectionAnswer)

    def handle_new_member(self, record: MemberRecord) -> None:
        """Peers in one private network reach an address that peers outside of it do not."""
        self._has_joined = True
        if self._has_private_address and is_public_address(record.address):
            self._requested_checker_ids[record.node_id] = None

    def repeat_check(self, checker_id: NodeId | None) -> None:
        if checker_id is not None and self._table.local_record.routes.accepts_connections:
            self._requested_checker_ids[checker_id] = None
            # The backoff of a node without UDP must not delay a check of its TCP port.
            self._next_check_at = min(self._next_check_at, self._environment.clock.now() + MIN_CHECK_INTERVAL_S)
        elif self.verdict is not None and self.verdict.is_reachable:
            self._records = {}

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
            network = self._environment.network
            link.send_message(CheckRequest(network.address, bool(network.alternative_addresses)))

    def handle_result(self, link: Link, result: CheckResult) -> None:
        if (check := self._check) and check.link is link:
            check.result, check.remaining_s = result, DATAGRAM_COUNT * DATAGRAM_INTERVAL_S
            if check.has_datagram or result.failure or result.is_neighbor:
                self._finish_check(check, result)

    def handle_datagram(self, sender_id: NodeId) -> None:
        if (check := self._check) and check.link.peer_id == sender_id:
            check.has_datagram = True
            if check.result:
                self._finish_check(check, check.result)

    def _find_checker_link(self) -> Link | None:
        if len(self._table.live_ids) == 1:
            links = (link for link in self._links.list_links() if link not in self._neighbor_links)
            return next((link for link in links if self._can_check(link.peer_id)), None)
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
        """Two nodes that others cannot dial may share a private network, so one's success proves nothing.

        That does not apply to an address which is public or has worked before, or no checker might be left.
        """
        peer, local_record = self._table.records.get(node_id), self._table.local_record
        if peer is None or peer.routes.accepts_connections or local_record.routes.accepts_connections:
            return True
        return self._was_reachable or is_public_address(local_record.address)

    def _is_outside_private_network(self, node_id: NodeId) -> bool:
        peer = self._table.records.get(node_id)
        return self._has_private_address and (peer is None or is_public_address(peer.address))

    def _can_rely_on_relays(self) -> bool:
        """Return whether this node can give up connections without removing a seed or the cluster's last relays."""
        roles = self._seed_role, RELAY_ROLE
        records = (record for role in roles for record in self._table.records_by_role.get(role, {}).values())
        return self._table.local_record.role not in roles and any(
            record.is_live and record.routes.is_relay and record.routes.accepts_connections for record in records
        )

    def _is_neighbor(self, node_id: NodeId) -> bool:
        peer = self._table.get_live_peer(node_id)
        return peer is not None and is_behind_same_router(self._table.local_record, peer)

    def _choose_checker(self) -> MemberRecord | None:
        local_record = self._table.local_record
        peers = {
            node_id: peer
            for node_id in self._table.live_ids
            if (peer := self._table.get_live_peer(node_id)) and not self._is_neighbor(node_id)
            if self._can_check(node_id)
        }
        if any(peer.routes.accepts_connections for peer in peers.values()):
            peers = {
                each: peer
                for each, peer in peers.items()
                if peer.routes.accepts_connections or self._links.get_link(each)
            }
        self._requested_checker_ids = {
            each: None
            for each in self._requested_checker_ids
            if each in peers and not self._links.get_history(each).failure
        }

        def get_rank(peer: MemberRecord) -> tuple[float, ...]:
            record, history = self._records.get(peer.node_id), self._links.get_history(peer.node_id)
            is_confirming = self._unconfirmed_id is not None
            return (
                history.next_dial_at if history.failure else float("-inf"),
                peer.node_id == self._unconfirmed_id,
                not (peer.routes.accepts_connections or self._links.get_link(peer.node_id)),
                # The peers that have reported a timeout may share one fault.
                is_confirming and (peer.node_id in self._requested_checker_ids or not peer.routes.accepts_connections),
                record.time if record and record.verdict.connection_failure else float("inf"),
                self.verdict is not None and peer.node_id not in self._requested_checker_ids,
                record is not None and not is_confirming,
                peer.role != self._seed_role,
                compute_pair_hash(local_record.node_id, peer.node_id),
            )

        return min(peers.values(), key=get_rank, default=None)

    def _finish_check(self, check: _Check, result: CheckResult) -> None:
        self._check, checker_id, now = None, check.link.peer_id, self._environment.clock.now()
        if result.is_neighbor:
            self._accept_neighbor_result(check.link)
            return
        if self._is_neighbor(checker_id):  # It has learned its router's address since the check began.
            return
        if not result.is_conclusive or (result.is_port_open and self._was_reachable):
            self._requested_checker_ids.pop(checker_id, None)
            self._unconfirmed_id, self._next_check_at = None, now + MIN_CHECK_INTERVAL_S
            return
        records = {
            each: record
            for each, record in self._records.items()
            if self._table.get_live_peer(each) and not self._is_neighbor(each)
            if each != checker_id and now - record.time < VERDICT_LIFETIME_S
        }
        records[checker_id] = _Record(Verdict(result.failure, check.has_datagram), now)
        failure = next(filter(None, (each.verdict.connection_failure for each in records.values())), None)
        verdict = Verdict(failure, failure is None and any(each.verdict.has_datagram for each in records.values()))
        self._requested_checker_ids.pop(checker_id, None)
        # A member that works gives up a direct route only after two checks, because one may meet a transient fault or
        # a fault of the checker. If the second succeeds, the first checker uses its link instead of new connections.
        routes = self._table.local_record.routes
        is_worse = (failure is None, verdict.has_datagram) < (routes.accepts_connections, routes.accepts_datagrams)
        if is_worse and self._unconfirmed_id is None and self._has_joined:
            self._unconfirmed_id = checker_id
            # A peer inside the same private network or filter would contradict the failure.
            if self._is_outside_private_network(checker_id) or (failure is not None and self._can_rely_on_relays()):
                self._checker_id = checker_id
            return
        self._unconfirmed_id, self._records, self.verdict = None, records, verdict
        checker = self._table.records.get(checker_id)
        self._was_reachable |= failure is None and (checker is None or checker.role in (self._seed_role, RELAY_ROLE))
        self._schedule_next_check(verdict.is_reachable, was_direct=routes.accepts_datagrams)
        self._handle_verdict(verdict, check.link)

    def _schedule_next_check(self, is_direct: bool, was_direct: bool) -> None:
        """The interval keeps growing while a route comes and goes, as it does if it works for some checkers only."""
        now = self._environment.clock.now()
        if is_direct:
            self._next_check_at = now + MIN_CHECK_INTERVAL_S
            self._direct_since = self._direct_since if was_direct else now
            return
        if was_direct and now - self._direct_since > VERDICT_LIFETIME_S:
            self._interval_s = MIN_CHECK_INTERVAL_S
        self._next_check_at = now + self._interval_s
        self._interval_s = min(2 * self._interval_s, MAX_CHECK_INTERVAL_S)

    def _accept_neighbor_result(self, link: Link) -> None:
        """The node joins with the routes that it assumes. The first member of another network checks them."""
        self._neighbor_links = [*(each for each in self._neighbor_links if each.is_open), link]
        if self.verdict is None:
            self.verdict = Verdict(None, True)
