"""What a stage remembers, across epochs, about the leases that other nodes may hold."""

from collections.abc import Collection, Iterable, Mapping

from stagewire.pipeline.wiring.fence import LEASE_DURATION_S, Wiring
from stagewire.pipeline.wiring.messages import Endorsement
from stagewire.transport.interface import NodeId

DRIFT_FACTOR = 1.05  # Clocks may differ in rate by this factor.
ENDORSEMENT_DURATION_S = LEASE_DURATION_S * DRIFT_FACTOR
MAX_RELEASE_COUNT = 32


class EndorsementLog:
    def __init__(self) -> None:
        self.releases: dict[NodeId, int] = {}
        self._endorsed: dict[int, tuple[Wiring, float]] = {}

    def record_endorsement(self, wiring: Wiring, now: float) -> None:
        self._endorsed[wiring.epoch] = wiring, now + ENDORSEMENT_DURATION_S

    def record_release(self, node_id: NodeId, epoch: int) -> None:
        self.releases[node_id] = max(epoch, self.releases.pop(node_id, 0))
        if len(self.releases) > MAX_RELEASE_COUNT:
            del self.releases[next(iter(self.releases))]

    def collect_endorsements(self, pipeline: int, now: float) -> list[Endorsement]:
        """Forget the expired endorsements, and return the others of `pipeline`."""
        self._endorsed = {epoch: entry for epoch, entry in self._endorsed.items() if entry[1] > now}
        return [
            Endorsement(member.node_id, wiring.epoch, expires_at - now)
            for wiring, expires_at in self._endorsed.values()
            if wiring.pipeline == pipeline
            for member in wiring.members
        ]


def compute_lease_wait(
    endorsements: Iterable[Endorsement], member_ids: Collection[NodeId], releases: Mapping[NodeId, int]
) -> float:
    """Return the seconds until no node outside `member_ids` can still hold a lease."""
    remaining = (
        endorsement.remaining_s
        for endorsement in endorsements
        if endorsement.node_id not in member_ids and releases.get(endorsement.node_id, 0) < endorsement.epoch
    )
    return max(remaining, default=0.0) * DRIFT_FACTOR
