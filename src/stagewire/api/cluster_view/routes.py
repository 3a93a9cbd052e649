"""How each member is reached."""

from collections.abc import Sequence
from typing import Literal

import msgspec

from stagewire.api.health import SEEDS_GONE_TAG
from stagewire.membership.records import MemberRecord
from stagewire.transport.interface import Address, NodeId

RouteKind = Literal["direct", "tcp_only", "outbound_only", "unreachable"]


class RouteView(msgspec.Struct):
    kind: RouteKind = "direct"
    relay_ids: Sequence[NodeId] = ()
    alternative_addresses: Sequence[Address] = ()
    gateway_host: str | None = None
    has_live_seed: bool = True


def describe_route(record: MemberRecord) -> RouteView:
    routes = record.routes
    kind: RouteKind = "outbound_only" if routes.relay_ids else "unreachable"
    if routes.accepts_connections:
        kind = "direct" if routes.accepts_datagrams else "tcp_only"
    has_live_seed = SEEDS_GONE_TAG not in record.tags
    return RouteView(kind, routes.relay_ids, routes.alternative_addresses, routes.gateway_host or None, has_live_seed)
