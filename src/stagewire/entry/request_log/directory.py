"""This node's knowledge of the other entry nodes and their stores."""

from collections.abc import Iterable
from dataclasses import dataclass

from stagewire.entry.request_log.interface import StoreId
from stagewire.transport.interface import NodeId


@dataclass(slots=True, eq=False)
class Peer:
    """One entry process."""

    node_id: NodeId
    address: str
    site: str
    store_id: StoreId = ""  # Empty until it has answered.
    is_writable: bool = False
    is_draining: bool = False
    round_trip_s: float = 1.0


class StoreDirectory:
    local_peer: Peer
    peers: dict[NodeId, Peer]  # The other entry processes, until they are both silent and dead.
    responsive_peers: dict[StoreId, Peer]  # Those that answered their last call.

    @property
    def is_isolated(self) -> bool:
        """Whether several peers are silent and none answers. This node is then the likelier cause."""
        raise NotImplementedError

    def list_writable_stores(self) -> list[Peer]:
        """Return the stores, including this one, that answer, can write and do not drain."""
        raise NotImplementedError

    def get_stall_allowance_s(self, node_ids: Iterable[NodeId] | None = None) -> float:
        """Return what to add to a timeout on `node_ids`, by default on all responsive peers."""
        raise NotImplementedError

    def get_call_timeout_s(self, peer: Peer) -> float:
        raise NotImplementedError
