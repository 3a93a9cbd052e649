"""An optional part of a `ModelBackend`: it reports a load's progress, and copies loaded weights between nodes."""

from concurrent.futures import Future
from typing import Literal, NamedTuple, Protocol, runtime_checkable

PART_BYTES = 2**19  # Of each part of the weights but the first, which describes the others.

LoadPhase = Literal["reading", "waiting", "fetching", "downloading", "verifying", "packing", "compiling"]


class LoadProgress(NamedTuple):
    phase: LoadPhase
    share: float  # Of the phase's bytes.


class WeightReceiver(Protocol):
    @property
    def key(self) -> str:
        """Equal on two nodes only if their weights have the same parts."""

    def list_missing_parts(self) -> list[int]:
        """Storing the listed parts may reveal further ones."""

    def store_part(self, part_index: int, data: bytes) -> bool:
        """Return False if `data` differs from its checksum."""


class WeightPeers(Protocol):
    def fetch_weights(self, stage_index: int, receiver: WeightReceiver, *, is_site_only: bool) -> Future[None]:
        """Fill `receiver`, until it is complete or no peer can add to it. Any thread may call this."""

    def fetch_checksums(self, stage_index: int, file_name: str) -> Future[bytes | None]:
        """Return the result of `get_checksums` on some peer with the same fingerprint."""


@runtime_checkable
class WeightSharer(Protocol):
    """The methods run on the event loop, beside `load_stage`."""

    def connect_peers(self, peers: WeightPeers) -> None: ...

    def get_load_progress(self) -> LoadProgress | None: ...

    def get_weight_part(self, key: str, part_index: int) -> memoryview | None:
        """Return a part of the loaded stage's weights, or None if they have another key."""

    def get_checksums(self, file_name: str) -> bytes | None:
        """Return what verifies single ranges of a file of the model, if this node knows that."""
