"""Where the KV blocks of a new or taken-over request may be. It only guides routing: stages verify their own keys."""

from collections import OrderedDict

from xxhash import xxh3_64_intdigest

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.scheduler.stream import Stream
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.messages import NO_NODE_ID, TOKEN_ID_BYTES, Location
from stagewire.pipeline.names import StageName
from stagewire.registry import Registry

MAX_PREFIX_COUNT = 50_000
_BLOCK_BYTES = BLOCK_POSITIONS * TOKEN_ID_BYTES


def hash_prefixes(stream: Stream) -> list[int]:
    """Return a hash of each prefix of whole blocks that the stream's prompt could reuse."""
    value, hashes, prompt = xxh3_64_intdigest(stream.cache_namespace.encode()), [], stream.packed_prompt
    for end in range(_BLOCK_BYTES, len(prompt), _BLOCK_BYTES):
        hashes.append(value := xxh3_64_intdigest(prompt[end - _BLOCK_BYTES : end], value))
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

    def locate_blocks(self, stream: Stream, checkpoint: Checkpoint) -> None:
        """Set the stream's `locations` and `stored_count`."""
        if stream.token_ids:
            stream.stored_count = max(0, stream.position_count - BLOCK_POSITIONS)
        else:
            for block_count, prefix_hash in enumerate(hash_prefixes(stream), 1):
                if (location := self._prefixes.get(prefix_hash)) is not None:
                    stream.locations, stream.stored_count = {location: True}, block_count * BLOCK_POSITIONS
        for pipeline in (*checkpoint.former_pipelines, checkpoint.standby, checkpoint.pipeline):
            locations = [] if pipeline is None else self._list_locations(pipeline)
            for location in locations:
                stream.add_location(location, is_complete=location is locations[-1])
        if checkpoint.pipeline is not None and checkpoint.standby is None:  # Each stage copied to its successor.
            for location in self._list_locations(checkpoint.pipeline):
                stream.add_location(list_successors(location), is_complete=True)

    def _list_locations(self, pipeline: int) -> list[Location]:
        """The registry names the surviving members of a pipeline that broke before this node started."""
        if pipeline in self._pipelines:
            return self._pipelines[pipeline]
        holders = (self._registry.resolve_name(str(StageName(pipeline, stage))) for stage in range(self._stage_count))
        return [tuple(holder.node_id if holder else NO_NODE_ID for holder in holders)]
