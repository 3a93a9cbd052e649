"""Builds as many whole pipelines as possible from spares and the movable members of other pipelines.

The number of pipelines follows from counts alone, and is fixed first. They are then assembled within link groups,
private networks, latency groups and sites in turn, then from whatever remains, so locality never costs a pipeline.
"""

import itertools
import operator
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterable, Sequence
from typing import Any, NamedTuple

from stagewire.pipeline.names import StageName
from stagewire.placement.layout import Candidate, Layout

GroupKey = Callable[[Candidate], Any]
_get_locality: GroupKey = operator.attrgetter("locality")
_get_private_network: GroupKey = operator.attrgetter("latency_group", "private_network")
_GROUP_KEYS: tuple[GroupKey, ...] = (lambda node: node.latency_group, lambda node: node.site)


class Limits(NamedTuple):
    pipeline_count: int | None = None
    reserved_pipelines: Collection[int] = ()  # A new pipeline never takes these numbers.
    closed_pipelines: Collection[int] = ()  # These are never filled. Their members regroup under other numbers.
    max_interrupted_count: int | None = None  # Whole pipelines that one plan should rewire. None is no limit.
    number_sequence: tuple[int, int] = (0, 1)  # The start and the step of the numbers for new pipelines.
    may_span_sites: bool = True  # Whether the nodes that no site's own pipelines need complete further ones.


class _Supply:
    """Counts the nodes of a pool. A stage takes a `--stage` node while one remains, and then a free node."""

    def __init__(self, pool: Iterable[Candidate]) -> None:
        self._counts = Counter(node.required_stage for node in pool)
        self.surplus_count = self._counts.pop(None, 0)  # Free nodes that no stage needs.
        self.quotas: Counter[int] = Counter()  # Free nodes set aside for each stage index.

    def list_shortages(self, stages: Sequence[int]) -> list[int]:
        return [stage for stage in stages if self._counts[stage] <= 0]

    def can_reserve(self, stages: Sequence[int]) -> bool:
        return len(self.list_shortages(stages)) <= self.surplus_count

    def reserve_nodes(self, stages: Sequence[int]) -> bool:
        if not self.can_reserve(stages):
            return False
        for stage in stages:
            if self._counts[stage] > 0:
                self._counts[stage] -= 1
            else:
                self.quotas[stage] += 1
                self.surplus_count -= 1
        return True

    def take_free_nodes(self, stages: Sequence[int]) -> bool:
        """Use one free node for each of `stages`, unless a reserved pipeline would then stay incomplete."""
        if sum(self.quotas[stage] == 0 for stage in stages) > self.surplus_count:
            return False
        for stage in stages:
            if self.quotas[stage] > 0:
                self.quotas[stage] -= 1
            else:
                self.surplus_count -= 1
        return True


class Assembly:
    """One pass over `pipelines` and `spares`. `pipeline_count` is the number that `assign_names` makes whole."""

    def __init__(self, layout: Layout, limits: Limits, pipelines: Sequence[int], spares: Sequence[Candidate]) -> None:
        self._layout = layout
        self._stages = range(layout.stage_count)
        self._group_keys = (*_GROUP_KEYS, lambda node: 0) if limits.may_span_sites else _GROUP_KEYS
        self._pool = {node.node_id: node for node in (*spares, *layout.list_members(pipelines)) if node.is_movable}
        # For each pipeline, the members that cannot move, by stage index.
        self._fixed_members = {
            pipeline: {stage: node for stage, node in layout.pipelines[pipeline].items() if not node.is_movable}
            for pipeline in pipelines
            if pipeline not in limits.closed_pipelines
        }
        used_numbers = {*layout.pipelines, *layout.leaving_counts, *limits.reserved_pipelines, *limits.closed_pipelines}
        self._unused_numbers = (each for each in itertools.count(*limits.number_sequence) if each not in used_numbers)
        other_count = len(set(layout.list_whole_pipelines()).difference(pipelines))
        max_count = (limits.pipeline_count or len(layout.candidates)) - other_count
        sizes = Counter({pipeline: len(layout.pipelines[pipeline]) for pipeline in pipelines}) + layout.leaving_counts
        by_size = sorted(self._fixed_members, key=lambda pipeline: -sizes[pipeline])
        by_fixed_count = sorted(by_size, key=lambda pipeline: -len(self._fixed_members[pipeline]))
        self.pipeline_count, self._fixed_pipelines, self._supply = max(
            (self._select_pipelines(order, max_count) for order in (by_size, by_fixed_count)),
            key=lambda selection: selection[0],
        )
        self._unfixed_count = self.pipeline_count - len(self._fixed_pipelines)

    def assign_names(self) -> None:
        """A reliable spare of any group comes before an unreliable one."""
        trusted = [node for node in self._pool.values() if not node.is_unreliable or node.node_id in self._layout.names]
        for nodes in (trusted, list(self._pool.values())):
            self._assemble_groups((node for node in nodes if node.link_group is not None), _get_locality)
            self._assemble_groups((node for node in nodes if node.private_network), _get_private_network)
            for get_key in self._group_keys:
                self._assemble_groups(nodes, get_key)

    def is_unused(self, node: Candidate) -> bool:
        """Return whether `node` was free to move, and no pipeline has taken it. It keeps any name that it had."""
        return node.node_id in self._pool

    def _assemble_groups(self, nodes: Iterable[Candidate], get_key: GroupKey) -> None:
        if self._fixed_pipelines or self._unfixed_count:
            for _, group in itertools.groupby(sorted(filter(self.is_unused, nodes), key=get_key), get_key):
                self._assemble_group(list(group), get_key)

    def _list_open_stages(self, pipeline: int) -> Sequence[int]:
        fixed_members = self._fixed_members.get(pipeline)
        return [stage for stage in self._stages if stage not in fixed_members] if fixed_members else self._stages

    def _select_pipelines(self, order: Sequence[int], max_count: int) -> tuple[int, list[int], _Supply]:
        """Return how many pipelines the pool completes, those of them with fixed members, and the reservations."""
        supply = _Supply(self._pool.values())
        selected: list[int] = []
        for pipeline in order:
            if len(selected) < max_count and supply.reserve_nodes(self._list_open_stages(pipeline)):
                selected.append(pipeline)
        count = len(selected)
        while count < max_count and supply.reserve_nodes(self._stages):
            count += 1
        return count, [pipeline for pipeline in selected if self._fixed_members[pipeline]], supply

    def _assemble_group(self, nodes: list[Candidate], get_key: GroupKey) -> None:
        supply, key = _Supply(nodes), get_key(nodes[0])

        def reserve_nodes(stages: Sequence[int]) -> bool:
            is_possible = supply.can_reserve(stages) and self._supply.take_free_nodes(supply.list_shortages(stages))
            return is_possible and supply.reserve_nodes(stages)

        pipelines = [
            pipeline
            for pipeline in self._fixed_pipelines
            if all(get_key(node) == key for node in self._fixed_members[pipeline].values())
            and reserve_nodes(self._list_open_stages(pipeline))
        ]
        self._fixed_pipelines = [pipeline for pipeline in self._fixed_pipelines if pipeline not in pipelines]
        # Pipelines without fixed members are interchangeable. Those with most members in the group need fewest moves.
        sizes = Counter(name.pipeline for node in nodes if (name := self._layout.names.get(node.node_id)))
        sizes.update({pipeline: count for pipeline, count in self._layout.leaving_counts.items() if pipeline in sizes})
        reusable = [pipeline for pipeline, _ in sizes.most_common() if self._fixed_members.get(pipeline) == {}]
        numbers = itertools.chain(reusable, self._unused_numbers)
        while self._unfixed_count and reserve_nodes(self._stages):
            self._unfixed_count -= 1
            pipelines.append(next(numbers))
        names = [StageName(pipeline, stage) for pipeline in pipelines for stage in self._list_open_stages(pipeline)]
        self._fill_names(names, nodes, supply)

    def _fill_names(self, names: list[StageName], nodes: list[Candidate], supply: _Supply) -> None:
        node_ids = {node.node_id for node in nodes}
        vacancies = []
        for name in names:
            member = self._layout.get_member(name)
            if not (member and member.node_id in node_ids and self._assign_name(member, name, supply)):
                vacancies.append(name)
        nodes = sorted(nodes, key=lambda node: (node.locality, node.loaded_stage != node.required_stage))
        for is_unreliable in (False, True):
            remaining = [node for node in nodes if node.is_unreliable == is_unreliable]
            constrained_nodes = [node for node in remaining if node.required_stage is not None]
            free_nodes = [node for node in remaining if node.required_stage is None]
            vacancies = self._match_nodes(vacancies, constrained_nodes, lambda node: node.required_stage, supply)
            vacancies = self._match_nodes(vacancies, free_nodes, lambda node: node.loaded_stage, supply)
            vacancies = self._match_nodes(vacancies, free_nodes, None, supply)

    def _match_nodes(
        self, vacancies: list[StageName], nodes: list[Candidate], get_stage: GroupKey | None, supply: _Supply
    ) -> list[StageName]:
        """Give each node a vacancy at `get_stage(node)`, or at any index if None. Return the other vacancies."""
        queues: dict[int | None, deque[Candidate]] = {}
        for node in nodes:
            if node.node_id in self._pool:
                queues.setdefault(get_stage(node) if get_stage else None, deque()).append(node)
        remaining = []
        for name in vacancies:
            queue = queues.get(name.stage if get_stage else None)
            if queue and self._assign_name(queue[0], name, supply):
                queue.popleft()
            else:
                remaining.append(name)
        return remaining

    def _assign_name(self, node: Candidate, name: StageName, group_supply: _Supply) -> bool:
        """Return False, and assign nothing, if `node` is a free node that another stage index needs."""
        if node.required_stage is None:
            if group_supply.quotas[name.stage] > 0:
                group_supply.quotas[name.stage] -= 1
            elif group_supply.surplus_count > 0 and self._supply.take_free_nodes([name.stage]):
                group_supply.surplus_count -= 1
            else:
                return False
        self._layout.assign_name(node, name)
        del self._pool[node.node_id]
        return True
