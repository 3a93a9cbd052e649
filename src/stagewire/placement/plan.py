"""The pure function from a view of the cluster to changes of assignment."""

from collections.abc import Collection, Iterable, Sequence

from stagewire.pipeline.names import StageName
from stagewire.placement.assembly import Assembly, Limits
from stagewire.placement.layout import Candidate, Layout, Precedence
from stagewire.transport.interface import NodeId

REBALANCE_BATCH_SIZE = 8  # Whole pipelines that one plan rewires, unless only a larger batch is an improvement.

Plan = dict[NodeId, StageName | None]  # The nodes whose assignment changes. None makes a node a spare.


def plan_placement(
    candidates: Iterable[Candidate],
    stage_count: int,
    limits: Limits,
    *,
    blocked_links: Iterable[Sequence[NodeId]] = (),
    slow_pipelines: Collection[int] = (),
    may_rebalance: bool = False,
) -> Plan:
    """Return the moves that maximize the number of whole pipelines. The order of `candidates` has no effect.

    One end of each of `blocked_links` is replaced, the first for which a spare exists. If `may_rebalance` is True,
    whole pipelines that span sites, or are in `slow_pipelines` and have a distant member, are regrouped.
    """
    layout = Layout(candidates, stage_count)
    _repair_pipelines(layout, limits)
    while substitutions := _find_substitutions(layout, limits):
        layout = _apply_moves(layout, substitutions)
        _repair_pipelines(layout, limits)
    _replace_blocked_members(layout, blocked_links)
    if may_rebalance:
        layout = _rebalance_pipelines(layout, limits, slow_pipelines)
    _settle_broken_pipelines(layout, limits)
    return {
        node_id: name
        for node_id, node in layout.candidates.items()
        if (name := layout.names.get(node_id)) != node.name
        and node.is_available
        and node.precedence is not Precedence.PINNED
    }


def _repair_pipelines(layout: Layout, limits: Limits) -> None:
    _prepare_repair(layout, limits).assign_names()
    while layout.assign_pinned_spares():
        _prepare_repair(layout, limits).assign_names()


def _prepare_repair(layout: Layout, limits: Limits) -> Assembly:
    return Assembly(layout, limits, layout.list_broken_pipelines(), layout.list_spares())


def _apply_moves(layout: Layout, moves: Iterable[tuple[Candidate, StageName]]) -> Layout:
    layout = layout.clone()
    for node, name in moves:
        layout.assign_name(node, name)
    return layout


def _find_substitutions(layout: Layout, limits: Limits) -> list[tuple[Candidate, StageName]]:
    """Return moves of idle constrained nodes that release enough other nodes for one more pipeline, or none."""

    def gains_pipeline(moves: list[tuple[Candidate, StageName]]) -> bool:
        return bool(moves) and _prepare_repair(_apply_moves(layout, moves), limits).pipeline_count > 0

    moves = _list_substitutions(layout)
    if not gains_pipeline(moves):
        return []
    for move in list(moves):
        if gains_pipeline(other_moves := [other for other in moves if other is not move]):
            moves = other_moves
    return moves


def _list_substitutions(layout: Layout) -> list[tuple[Candidate, StageName]]:
    idle_nodes = [
        node
        for node in (*layout.list_spares(), *layout.list_members(layout.list_broken_pipelines()))
        if node.required_stage is not None and node.loaded_stage == node.required_stage and not node.is_unreliable
    ]
    if not idle_nodes:
        return []
    free_node_names: dict[int | None, list[StageName]] = {}
    for pipeline in layout.list_whole_pipelines():
        for stage, node in layout.pipelines[pipeline].items():
            if node.required_stage is None:
                free_node_names.setdefault(stage, []).append(layout.names[node.node_id])
    moves: dict[StageName, Candidate] = {}
    for node in idle_nodes:
        for name in [node.pinned_name] if node.pinned_name else free_node_names.get(node.required_stage, ()):
            member = layout.get_member(name)
            is_replaceable = member and member.is_movable and member.latency_group == node.latency_group
            if is_replaceable and name not in moves and node.can_serve(name):
                moves[name] = node
                break
    return [(node, name) for name, node in moves.items()]


def _replace_blocked_members(layout: Layout, blocked_links: Iterable[Sequence[NodeId]]) -> None:
    spares = layout.list_spares()
    for link in blocked_links:
        for node_id in link:
            name = layout.names.get(node_id)
            if name and (options := [spare for spare in spares if spare.can_serve(name)]):
                group = layout.candidates[node_id].latency_group
                replacement = min(options, key=lambda spare: (spare.is_unreliable, spare.latency_group != group))
                spares.remove(replacement)
                layout.assign_name(replacement, name)
                break


def _rebalance_pipelines(layout: Layout, limits: Limits, slow_pipelines: Collection[int]) -> Layout:
    pipelines = []
    for pipeline in layout.list_whole_pipelines():
        members = layout.pipelines[pipeline].values()
        spans_sites, _, has_distant_member = _classify_pipeline(members)
        is_slow = spans_sites or (has_distant_member and pipeline in slow_pipelines)
        if is_slow and any(node.is_movable for node in members):
            pipelines.append(pipeline)
    spares = [node for node in layout.list_spares() if not node.is_unreliable]
    batch_size = 0
    while batch_size < len(pipelines):
        batch_size = max(REBALANCE_BATCH_SIZE, 4 * batch_size)
        trial = layout.clone()
        Assembly(trial, limits, [*pipelines[:batch_size], *layout.list_broken_pipelines()], spares).assign_names()
        if _compute_cost(trial) < _compute_cost(layout):
            return trial
    return layout


def _classify_pipeline(members: Iterable[Candidate]) -> tuple[bool, bool, bool]:
    """Return whether `members` span sites, span latency groups, and include a distant node."""
    groups = {node.latency_group for node in members}
    return len({site for _, site in groups}) > 1, len(groups) > 1, any(is_distant for is_distant, _ in groups)


def _compute_cost(layout: Layout) -> tuple[int, ...]:
    """Every rebalancing step lowers this cost, so rebalancing terminates."""
    rows = [_classify_pipeline(layout.pipelines[pipeline].values()) for pipeline in layout.list_whole_pipelines()]
    return -len(rows), *map(sum, zip(*rows, strict=True))


def _settle_broken_pipelines(layout: Layout, limits: Limits) -> None:
    """Release the members of pipelines above the limit. Below it, let spares load the weights of vacant names."""
    pipelines = layout.list_broken_pipelines()
    if limits.pipeline_count is not None and len(layout.list_whole_pipelines()) >= limits.pipeline_count:
        for node in layout.list_members(pipelines):
            if node.is_movable:
                layout.release_name(node)
        return
    spares = [node for node in layout.list_spares() if node.is_movable and not node.is_unreliable]
    for pipeline in sorted(pipelines, key=lambda pipeline: -len(layout.pipelines[pipeline])):
        members = layout.pipelines[pipeline]
        sites = {node.site for node in members.values()}
        for stage in range(layout.stage_count):
            if stage in members or pipeline in limits.closed_pipelines:
                continue
            name = StageName(pipeline, stage)
            if options := [node for node in spares if node.site in sites and node.can_serve(name)]:
                spare = min(options, key=lambda node: (node.required_stage is None, node.loaded_stage != stage))
                spares.remove(spare)
                layout.assign_name(spare, name)
