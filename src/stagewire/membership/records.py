"""Member records and their precedence."""

import enum
from typing import Any

import msgspec

from stagewire.transport.interface import Address, NodeId
from stagewire.transport.protocol import MIN_PROTOCOL_VERSION

RELAY_ROLE = "relay"  # Of a node that only relays.


class MemberStatus(enum.IntEnum):
    """In order of precedence within one incarnation."""

    ALIVE = 0
    SUSPECT = 1
    DEAD = 2
    LEFT = 3


class Claim(msgspec.Struct, frozen=True, array_like=True):
    """The owner's claim that its actor `actor_id` holds `name`. `epoch` is the highest that the owner committed."""

    name: str
    actor_id: str
    generation: int = 0
    epoch: int = 0


class Routes(msgspec.Struct, frozen=True, array_like=True, omit_defaults=True):
    """How peers reach a member. The defaults describe a node whose advertised address works for all of them."""

    accepts_connections: bool = True
    accepts_datagrams: bool = True  # Only together with `accepts_connections`.
    is_relay: bool = True  # Whether it forwards the packets of others.
    alternative_addresses: tuple[Address, ...] = ()  # They may work for some peers, as in one private network.
    relay_ids: tuple[NodeId, ...] = ()
    gateway_host: str = ""  # The IPv4 source address of its connections, as a peer saw it.


class MemberRecord(msgspec.Struct, frozen=True, array_like=True):
    """Only the member itself changes `tags`, `claims` and `routes`, and it raises `incarnation` with each change."""

    node_id: NodeId
    address: Address
    role: str
    site: str = ""
    incarnation: int = 0
    status: MemberStatus = MemberStatus.ALIVE
    tags: dict[str, str] = {}
    claims: tuple[Claim, ...] = ()
    protocol_version: int = MIN_PROTOCOL_VERSION  # The newest that the member speaks.
    extensions: dict[str, Any] = {}  # The fields of later releases, which every node relays unchanged.
    stall_s: float = 0.0  # How long the member has recently gone without running, by its own measurement.
    routes: Routes = Routes()

    @property
    def is_live(self) -> bool:
        return self.status <= MemberStatus.SUSPECT

    @property
    def qualified_address(self) -> str:
        """Outlasts a restart as `address` does, and also tells equal addresses in different private networks apart."""
        is_hidden = self.routes.gateway_host and not self.routes.accepts_connections
        return f"{self.address} behind {self.routes.gateway_host}" if is_hidden else self.address

    @property
    def precedence(self) -> tuple[int, MemberStatus]:
        return self.incarnation, self.status

    def replace_status(self, status: MemberStatus) -> "MemberRecord":
        return msgspec.structs.replace(self, status=status)


def is_newer_record(candidate: MemberRecord, current: MemberRecord | None) -> bool:
    """The merge rule. Keeping the newer of two records is commutative, associative and idempotent."""
    return current is None or candidate.precedence > current.precedence
