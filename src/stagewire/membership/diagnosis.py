"""Explains to the operator how this node is reached, and why it cannot join."""

from stagewire.membership.records import MemberRecord, Routes
from stagewire.membership.routing.links import LinkTable
from stagewire.membership.routing.reachability import Verdict
from stagewire.transport.interface import Address, CloseReason, EventLog

_CONNECTION_FAILURES: dict[str | None, str] = {
    CloseReason.REFUSED: "nothing listens there",
    CloseReason.RESET: "the connection was reset",
    CloseReason.TIMEOUT: "it does not resolve or does not answer",
    CloseReason.WRONG_RECIPIENT: "another node listens there",
    CloseReason.MISDIRECTED: "another node listens there",
    CloseReason.PROTOCOL_ERROR: "another program, cluster key or protocol version answers there",
}


def log_route_change(log: EventLog, old_record: MemberRecord, routes: Routes, verdict: Verdict | None) -> None:
    log.write_event(
        "routes_changed",
        accepts_connections=routes.accepts_connections,
        accepts_datagrams=routes.accepts_datagrams,
        relay_ids=list(routes.relay_ids),
    )
    old_routes, address = old_record.routes, old_record.address
    if verdict is None:
        return
    if old_routes.accepts_connections and not routes.accepts_connections:
        reason, description = verdict.connection_failure, _CONNECTION_FAILURES.get(verdict.connection_failure)
        detail = f"a peer cannot connect to {address}: {description}; this node dials its peers, and uses relays"
    elif old_routes.accepts_datagrams and not routes.accepts_datagrams:
        reason, detail = "udp_blocked", f"TCP arrives at {address} but UDP does not; probes use connections"
    else:
        return
    log.write_event("advertise_unreachable", address=address, reason=reason, detail=detail)


def describe_seed_failure(links: LinkTable, address: Address, has_answered: bool) -> str:
    """Return what a node without peers has seen of the seed at `address`, which `has_answered` a ping or not."""
    if any(link.dial_address == address for link in links.list_links()):
        return f"{address} (TCP: connected, but the seed has not sent its members)"
    failure = _CONNECTION_FAILURES.get(links.get_history(address).failure, "no answer yet")
    return f"{address} (UDP: {'answers' if has_answered else 'no answer'}; TCP: {failure})"
