"""The messages that start, renew and end a wiring epoch."""

from typing import Any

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
    padding: bytes = b""


class Refused(EpochMessage, tag="refused"):
    reason: str
    highest_epoch: int
    records: list[MemberRecord]


class Commit(EpochMessage, tag="commit"):
    """Travels down the chain. The first stage also sends a padded copy to each member, which verifies that link."""

    members: list[ActorAddress]
    handshake_s: float = 0.0  # How long `Prepare` took, as a first estimate of the ring's round trip.
    padding: bytes = b""


class Stamp(msgspec.Struct, array_like=True, frozen=True):
    """A request for a lease of `duration_s` from `time`, which is a reading of the requester's own clock."""

    time: float
    duration_s: float

    @property
    def expires_at(self) -> float:
        return self.time + self.duration_s


class Heartbeat(EpochMessage, tag="heartbeat"):
    """Travels round the ring. `stamps[i]` is from stage i, which replaces it when it forwards the heartbeat."""

    stamps: list[Stamp | None]
    interval_s: float  # Until the first stage sends the next heartbeat.
    report: RingReport
    # The stages that have had a lease and the first stage's own `Commit`. Returning heartbeats end a lapse.
    lease_count: int = 0
    is_draining: bool = False
    # The fields of later releases, which every stage relays unchanged.
    extensions: dict[str, Any] = msgspec.field(default_factory=dict)


class EpochLeft(EpochMessage, tag="epoch_left"):
    """The sender will never again process in `epoch` or below. `unreachable` is the peer whose link it lost."""

    unreachable: NodeId | None
