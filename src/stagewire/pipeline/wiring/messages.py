"""The messages that start, renew and end a wiring epoch."""

import msgspec

from stagewire.actor import ActorAddress
from stagewire.membership.records import MemberRecord
from stagewire.pipeline.messages import EpochMessage, RingReport
from stagewire.transport.interface import NodeId


class Prepare(EpochMessage, tag="prepare"):
    """Travels down the chain. `path` holds the stages that have accepted it."""

    fingerprint: str
    path: list[ActorAddress]
    records: list[MemberRecord]


class Endorsement(msgspec.Struct, array_like=True):
    """`node_id` may hold a lease in `epoch` for at most `remaining_s` more seconds."""

    node_id: NodeId
    epoch: int
    remaining_s: float


class Prepared(EpochMessage, tag="prepared"):
    """To the first stage. `releases` maps a node to the highest epoch that it is known to have left."""

    stage: int
    endorsements: list[Endorsement]
    releases: dict[NodeId, int]
    records: list[MemberRecord]


class Refused(EpochMessage, tag="refused"):
    reason: str
    highest_epoch: int
    records: list[MemberRecord]


class Commit(EpochMessage, tag="commit"):
    members: list[ActorAddress]


class Heartbeat(EpochMessage, tag="heartbeat"):
    """Travels round the ring. `stamps[i]` is from the clock of stage i, which replaces it on each lap."""

    stamps: list[float | None]
    interval_s: float  # Until the first stage sends the next heartbeat.
    report: RingReport
    lease_count: int = 0
    is_draining: bool = False


class EpochLeft(EpochMessage, tag="epoch_left"):
    """The sender will never again process in `epoch` or below. `unreachable` is the peer whose link it lost."""

    unreachable: NodeId | None
