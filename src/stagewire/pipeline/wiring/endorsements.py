"""What a stage remembers, across epochs, about the leases that other nodes may hold."""

from collections.abc import Callable, Collection, Iterable, Mapping

from stagewire.pipeline.wiring.fence import Wiring
from stagewire.pipeline.wiring.messages import Endorsement, Stamp
from stagewire.transport.interface import NodeId

DRIFT_FACTOR = 1.05  # Clocks may differ in rate by this factor.
MAX_RELEASE_COUNT = 32


class EndorsementLog:
    def __init__(self, handle_release: Callable[[], None]) -> None:
        self.releases: dict[NodeId, int] = {}
        self._handle_release = handle_release
        self._expiries: dict[tuple[int, int, NodeId], float] = {}  # By pipeline, epoch and member.

    def record_endorsements(self, wiring: Wiring, stamps: Iterable[Stamp | None], now: float) -> None:
        """Remember the latest expiry for each member. Its stamp was made before `now`, on a clock that may drift."""
        for member, stamp in zip(wiring.members, stamps, strict=True):
            if stamp is not None:
                key = wiring.pipeline, wiring.epoch, member.node_id
                self._expiries[key] = max(self._expiries.get(key, now), now + stamp.duration_s * DRIFT_FACTOR)

    def record_release(self, node_id: NodeId, epoch: int) -> None:
        previous_epoch = self.releases.pop(node_id, 0)
        self.releases[node_id] = max(epoch, previous_epoch)
        if len(self.releases) > MAX_RELEASE_COUNT:
            del self.releases[next(iter(self.releases))]
        if epoch > previous_epoch:
            self._handle_release()

    def collect_endorsements(self, pipeline: int, now: float) -> list[Endorsement]:
        """Forget the expired endorsements, and return the others of `pipeline`."""
        self._expiries = {key: expires_at for key, expires_at in self._expiries.items() if expires_at > now}
        return [
            Endorsement(node_id, epoch, expires_at - now)
            for (endorsed_pipeline, epoch, node_id), expires_at in self._expiries.items()
            if endorsed_pipeline == pipeline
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
