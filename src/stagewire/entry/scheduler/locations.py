"""Where the KV blocks of a new or taken-over request may be. It only guides routing: stages verify their own keys."""

import operator
from collections.abc import Iterator

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.scheduler.prefix_index import PrefixIndex, PrefixMatch
from stagewire.pipeline.messages import NO_NODE_ID, Location
from stagewire.pipeline.names import StageName
from stagewire.registry import Registry


def list_successors(location: Location) -> Location:
    return *location[1:], *location[:1]


class LocationIndex:
    def __init__(self, registry: Registry, stage_count: int) -> None:
        self.prefixes = PrefixIndex()
        self._registry = registry
        self._stage_count = stage_count
        self._pipelines: dict[int, list[Location]] = {}  # The last two sets of members of each.

    def record_wiring(self, pipeline: int, location: Location) -> None:
        if location not in (previous := self._pipelines.get(pipeline, [])[-1:]):
            self._pipelines[pipeline] = [*previous, location]

    def iterate_prefix_locations(self, match: PrefixMatch, *, is_copied: bool) -> Iterator[tuple[Location, bool]]:
        """Yield where `match` may be, best last, and whether it is complete there.

        Only the first standby keeps its copy, and has all of it if `is_copied`. A pipeline that has replaced some
        members still has the others' blocks.
        """
        for index, location in reversed(list(enumerate(match.locations))):
            for *_, current in self._pipelines.values():
                if current != location and any(map(operator.eq, current, location)):
                    yield current, False
            yield location, index == 0 or (index == 1 and is_copied)

    def iterate_locations(self, checkpoint: Checkpoint) -> Iterator[tuple[Location, bool]]:
        """Yield where another entry node's attempts left blocks, most recent last, and whether those are complete."""
        for pipeline in (*checkpoint.former_pipelines, checkpoint.standby, checkpoint.pipeline):
            locations = [] if pipeline is None else self._list_locations(pipeline)
            yield from ((location, location is locations[-1]) for location in locations)
        if checkpoint.pipeline is not None and checkpoint.standby is None:  # Each stage copied to its successor.
            yield from ((list_successors(location), True) for location in self._list_locations(checkpoint.pipeline))

    def has_first_stage(self, pipeline: int) -> bool:
        return self._registry.resolve_name(str(StageName(pipeline, 0))) is not None

    def _list_locations(self, pipeline: int) -> list[Location]:
        """The registry names the surviving members of a pipeline that broke before this node started."""
        if pipeline in self._pipelines:
            return self._pipelines[pipeline]
        holders = (self._registry.resolve_name(str(StageName(pipeline, stage))) for stage in range(self._stage_count))
        return [tuple(holder.node_id if holder else NO_NODE_ID for holder in holders)]
