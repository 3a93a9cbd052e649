"""Where the KV blocks of a new or taken-over request may be. It only guides routing: stages verify their own keys."""

from collections import OrderedDict
from collections.abc import Iterator

from xxhash import xxh3_64_intdigest

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.scheduler.settings import MAX_PREFIX_COUNT
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.messages import NO_NODE_ID, TOKEN_ID_BYTES, Location
from stagewire.pipeline.names import StageName
from stagewire.registry import Registry


def hash_prefixes(cache_namespace: str, packed_prompt: bytes) -> list[int]:
    """Return a hash of each prefix of whole blocks that the prompt could reuse."""
    value, hashes, block_bytes = xxh3_64_intdigest(cache_namespace.encode()), [], BLOCK_POSITIONS * TOKEN_ID_BYTES
    for end in range(block_bytes, len(packed_prompt), block_bytes):
        hashes.append(value := xxh3_64_intdigest(packed_prompt[end - block_bytes : end], value))
    return hashes


def select_announced_hashes(hashes: list[int]) -> list[int]:
    """Return those of 1, 2, 4, ... blocks, which find a shared beginning, and the last, which finds the next turn."""
    return [hashes[2**exponent - 1] for exponent in range(len(hashes).bit_length())] + hashes[-1:]


def list_successors(location: Location) -> Location:
    return *location[1:], *location[:1]


class LocationIndex:
    def __init__(self, registry: Registry, stage_count: int) -> None:
        self._registry = registry
        self._stage_count = stage_count
        self._prefixes: OrderedDict[int, Location] = OrderedDict()
        self._pipelines: dict[int, list[Location]] = {}  # The last two sets of members of each.

    def record_wiring(self, pipeline: int, location: Location) -> None:
        if location not in (previous := self._pipelines.get(pipeline, [])[-1:]):
            self._pipelines[pipeline] = [*previous, location]

    def record_prefixes(self, hashes: list[int], location: Location) -> None:
        for prefix_hash in hashes:
            self._prefixes[prefix_hash] = location
            self._prefixes.move_to_end(prefix_hash)
        while len(self._prefixes) > MAX_PREFIX_COUNT:
            self._prefixes.popitem(last=False)

    def find_prefix(self, cache_namespace: str, packed_prompt: bytes) -> tuple[Location, int] | None:
        """Return the location and the position count of the longest prefix that a pipeline has announced."""
        hashes = hash_prefixes(cache_namespace, packed_prompt)
        while hashes and hashes[-1] not in self._prefixes:
            hashes.pop()
        return (self._prefixes[hashes[-1]], len(hashes) * BLOCK_POSITIONS) if hashes else None

    def iterate_locations(self, checkpoint: Checkpoint) -> Iterator[tuple[Location, bool]]:
        """Yield where another entry node's attempts left blocks, most recent last, and whether those are complete."""
        for pipeline in (*checkpoint.former_pipelines, checkpoint.standby, checkpoint.pipeline):
            locations = [] if pipeline is None else self._list_locations(pipeline)
            yield from ((location, location is locations[-1]) for location in locations)
        if checkpoint.pipeline is not None and checkpoint.standby is None:  # Each stage copied to its successor.
            yield from ((list_successors(location), True) for location in self._list_locations(checkpoint.pipeline))

    def _list_locations(self, pipeline: int) -> list[Location]:
        """The registry names the surviving members of a pipeline that broke before this node started."""
        if pipeline in self._pipelines:
            return self._pipelines[pipeline]
        holders = (self._registry.resolve_name(str(StageName(pipeline, stage))) for stage in range(self._stage_count))
        return [tuple(holder.node_id if holder else NO_NODE_ID for holder in holders)]
