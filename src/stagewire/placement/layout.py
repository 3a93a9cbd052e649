"""The planner's model of stage nodes, and of their assignment to names."""

import copy
import enum
from collections import Counter
from collections.abc import Iterable

import msgspec

from stagewire.pipeline.names import StageName
from stagewire.transport.interface import NodeId


class Precedence(enum.IntEnum):
    """Decides between candidates that have the same name."""

    PINNED = 0  # Claims the name whenever it is vacant.
    TARGET = 1  # Was suggested the name, and may still be loading weights.
    HOLDER = 2


class Candidate(msgspec.Struct, frozen=True, gc=False):
    """A live stage node. `name` is its assignment once the moves in progress have ended."""

    node_id: NodeId
    name: StageName | None = None
    precedence: Precedence = Precedence.HOLDER
    required_stage: int | None = None
    pinned_name: StageName | None = None
    loaded_stage: int | None = None
    site: str = ""
    is_distant: bool = False  # Its round trip is much longer than the shortest of its site.
    is_available: bool = True  # If False, it keeps its current assignment.
    is_unreliable: bool = False  # If True, it gets a name only when no other node fits.
    held_name: StageName | None = None  # What it claims now. It differs from `name` while the node is leaving.
    model_digest: str = ""
    link_group: int | None = None  # Within its site. Links between groups are slow. None if it is unknown.
    is_slow_to_load: bool = False  # If True, a change of its stage index is a noticeable outage.
    is_slow: bool = False  # It is much slower than its peers, and so also unreliable.
    private_network: str | None = None  # Set if it accepts no connection. Nodes with one value may reach each other.

    @property
    def is_movable(self) -> bool:
        return self.is_available and self.pinned_name is None

    @property
    def latency_group(self) -> tuple[bool, str]:
        return self.is_distant, self.site

    @property
    def locality(self) -> tuple[bool, str, int]:
        return self.is_distant, self.site, -1 if self.link_group is None else self.link_group

    def can_serve(self, name: StageName) -> bool:
        return self.is_available and self.required_stage in (None, name.stage) and self.pinned_name in (None, name)


class Layout:
    """A mutable assignment with at most one node for each name, and one name for each node."""

    def __init__(self, candidates: Iterable[Candidate], stage_count: int) -> None:
        self.stage_count = stage_count
        self.candidates = {node.node_id: node for node in candidates}
        self.names: dict[NodeId, StageName] = {}
        self.pipelines: dict[int, dict[int, Candidate]] = {}  # Pipeline number to stage index to member.
        self.leaving_counts: Counter[int] = Counter()  # By pipeline: the members that serve until they are replaced.
        for node in self.candidates.values():
            if node.held_name and node.held_name != node.name:
                self.leaving_counts[node.held_name.pipeline] += 1
            if node.name is not None:
                rival = self.get_member(node.name)
                if rival is None or (node.precedence, node.node_id) > (rival.precedence, rival.node_id):
                    self.assign_name(node, node.name)

    def clone(self) -> "Layout":
        layout = copy.copy(self)
        layout.names = self.names.copy()
        layout.pipelines = {pipeline: members.copy() for pipeline, members in self.pipelines.items()}
        return layout

    def get_member(self, name: StageName) -> Candidate | None:
        members = self.pipelines.get(name.pipeline)
        return members.get(name.stage) if members else None

    def assign_name(self, node: Candidate, name: StageName) -> None:
        """Move `node` to `name`. The previous member becomes a spare."""
        self.release_name(node)
        members = self.pipelines.setdefault(name.pipeline, {})
        if name.stage in members:
            del self.names[members[name.stage].node_id]
        members[name.stage] = node
        self.names[node.node_id] = name

    def release_name(self, node: Candidate) -> None:
        if name := self.names.pop(node.node_id, None):
            del self.pipelines[name.pipeline][name.stage]

    def assign_pinned_spares(self) -> bool:
        """Predict the claims of pinned spares whose names have become vacant. Return whether there was one."""
        assigned_count = len(self.names)
        for node in self.list_spares():
            if node.precedence is Precedence.PINNED and node.name and self.get_member(node.name) is None:
                self.assign_name(node, node.name)
        return len(self.names) > assigned_count

    def list_whole_pipelines(self) -> list[int]:
        return sorted(pipeline for pipeline, members in self.pipelines.items() if len(members) == self.stage_count)

    def list_broken_pipelines(self) -> list[int]:
        return sorted(pipeline for pipeline, members in self.pipelines.items() if 0 < len(members) < self.stage_count)

    def list_spares(self) -> list[Candidate]:
        return [self.candidates[node_id] for node_id in sorted(self.candidates.keys() - self.names.keys())]

    def list_members(self, pipelines: Iterable[int]) -> list[Candidate]:
        return [node for pipeline in pipelines for _, node in sorted(self.pipelines[pipeline].items())]
