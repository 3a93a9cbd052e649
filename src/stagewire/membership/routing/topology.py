"""What two member records tell about the direct routes between them, as pure functions."""

from stagewire.membership.records import MemberRecord
from stagewire.transport.address import is_private_address, parse_address
from stagewire.transport.interface import Address


def has_same_host(first: Address, second: Address) -> bool:
    return parse_address(first)[0] == parse_address(second)[0]


def is_behind_same_router(first: MemberRecord, second: MemberRecord) -> bool:
    """A node reaches the mapped port of another behind its own router only if that supports hairpinning."""
    if first.routes.alternative_addresses and second.routes.alternative_addresses:
        return has_same_host(first.address, second.address)
    mapped, other = (first, second) if first.routes.alternative_addresses else (second, first)
    if not (mapped.routes.alternative_addresses and other.routes.gateway_host) or other.routes.accepts_connections:
        return False
    return other.routes.gateway_host in (parse_address(mapped.address)[0], mapped.routes.gateway_host)


def can_send_datagrams(sender: MemberRecord, recipient: MemberRecord) -> bool:
    has_datagrams = sender.routes.accepts_datagrams and recipient.routes.accepts_datagrams
    return has_datagrams and not is_behind_same_router(sender, recipient)


def can_dial(dialer: MemberRecord, recipient: MemberRecord) -> bool:
    """Return whether the advertised address of `recipient` is expected to work.

    A private address that other members reach may lie in a network that a node behind its own router does not.
    """
    if not recipient.routes.accepts_connections or is_behind_same_router(dialer, recipient):
        return False
    return dialer.routes.accepts_connections or not is_private_address(recipient.address)


def list_link_addresses(dialer: MemberRecord, recipient: MemberRecord) -> list[Address]:
    """Return the addresses at which `dialer` opens a link to a `recipient` that accepts connections."""
    is_neighbor = is_behind_same_router(dialer, recipient)
    return [recipient.address, *(recipient.routes.alternative_addresses if is_neighbor else ())]


def list_candidate_addresses(dialer: MemberRecord, recipient: MemberRecord) -> list[Address]:
    """Return the addresses that `can_dial` does not vouch for, but that may work from the network of `dialer`."""
    own_addresses = dialer.address, *dialer.routes.alternative_addresses
    has_private_network = any(map(is_private_address, own_addresses)) or not dialer.routes.accepts_connections
    addresses = [*recipient.routes.alternative_addresses]
    if not can_dial(dialer, recipient):
        addresses.append(recipient.address)
    return [
        each
        for each in addresses
        if each not in own_addresses and (has_private_network or not is_private_address(each))
    ]
