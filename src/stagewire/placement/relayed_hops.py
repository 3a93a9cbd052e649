"""Exchanges nodes so that few hops need a relay. A hop needs one if neither of its ends can dial the other."""

from stagewire.pipeline.names import StageName
from stagewire.placement.layout import Candidate, Layout


def is_relayed_hop(first: Candidate, second: Candidate) -> bool:
    return (
        None not in (first.private_network, second.private_network) and first.private_network != second.private_network
    )


def count_relayed_hops(layout: Layout, pipeline: int) -> int:
    """The hop from the last stage to the first counts too."""
    members = layout.list_members([pipeline])
    return sum(map(is_relayed_hop, members, [*members[1:], members[0]]))


def reduce_relayed_hops(layout: Layout, max_interrupted_count: int) -> None:
    """Exchange the nodes that the plan moves anyway, the spares, and the members of some further whole pipelines.

    No exchange crosses latency groups, makes a pipeline span link groups, or costs a slow load of weights.
    """
    if not any(node.private_network for node in layout.candidates.values()):
        return
    pipelines, interrupted_pipelines = layout.list_whole_pipelines(), set[int]()
    is_improved = True
    while is_improved:  # Each exchange saves a relayed hop, or costs none and frees an odd index.
        is_improved, partners = False, _list_partners(layout, pipelines)
        for node in layout.list_members(pipelines):
            if not node.is_movable or not _is_in_relayed_hop(layout, node):
                continue
            if len(interrupted_pipelines.union(_list_interruptions(layout, node))) > max_interrupted_count:
                continue
            networks = dict.fromkeys([*(each.private_network for each in _list_neighbors(layout, node)), None])
            for partner in (partner for network in networks for partner in partners.get(network, ())):
                interruptions = interrupted_pipelines.union(_list_interruptions(layout, node, partner))
                if len(interruptions) <= max_interrupted_count and _try_exchange(layout, node, partner):
                    interrupted_pipelines, is_improved = interruptions, True
                    break


def _list_partners(layout: Layout, pipelines: list[int]) -> dict[str | None, list[Candidate]]:
    """Return the movable nodes of each private network, and the reachable ones that a hop can spare. Spares first."""
    partners: dict[str | None, list[Candidate]] = {}
    spares = [node for node in layout.list_spares() if node.name is None]  # Others were just replaced for a reason.
    for node in (*spares, *layout.list_members(pipelines)):
        neighbors = _list_neighbors(layout, node)
        is_needed = node.private_network is None and neighbors and all(each.private_network for each in neighbors)
        if node.is_movable and not is_needed:
            partners.setdefault(node.private_network, []).append(node)
    return partners


def _list_neighbors(layout: Layout, node: Candidate) -> list[Candidate]:
    if (name := layout.names.get(node.node_id)) is None:
        return []
    return [layout.pipelines[name.pipeline][(name.stage + offset) % layout.stage_count] for offset in (-1, 1)]


def _is_in_relayed_hop(layout: Layout, node: Candidate) -> bool:
    return any(is_relayed_hop(node, neighbor) for neighbor in _list_neighbors(layout, node))


def _list_interruptions(layout: Layout, *nodes: Candidate) -> list[int]:
    """Return the pipelines of those `nodes` that the plan has left in place so far."""
    return [name.pipeline for node in nodes if (name := layout.names.get(node.node_id)) and name == node.name]


def _try_exchange(layout: Layout, node: Candidate, partner: Candidate) -> bool:
    name, partner_name = layout.names[node.node_id], layout.names.get(partner.node_id)
    if partner.latency_group != node.latency_group or (partner_name is None and partner.is_unreliable):
        return False
    if not _can_move(layout, partner, name) or (partner_name and not _can_move(layout, node, partner_name)):
        return False
    # Moving hidden nodes to even indexes leads out of local minima, in which two runs alternate in opposite phases.
    is_aligning = partner_name is not None and name.stage % 2 > partner_name.stage % 2
    is_aligning &= partner.private_network is None and not _list_interruptions(layout, node, partner)
    pipelines = {each.pipeline for each in (name, partner_name) if each}
    hop_count = sum(count_relayed_hops(layout, each) for each in pipelines)
    layout.assign_name(partner, name)
    if partner_name:
        layout.assign_name(node, partner_name)
    saved_count = hop_count - sum(count_relayed_hops(layout, each) for each in pipelines)
    if saved_count > 0 or (saved_count == 0 and is_aligning):
        return True
    layout.assign_name(node, name)
    if partner_name:
        layout.assign_name(partner, partner_name)
    return False


def _can_move(layout: Layout, node: Candidate, name: StageName) -> bool:
    current_name = layout.names.get(node.node_id)
    has_loaded = current_name is None or current_name.stage == node.loaded_stage
    needs_slow_load = node.is_slow_to_load and has_loaded and name.stage != node.loaded_stage
    groups = {each.link_group for each in (node, *layout.pipelines[name.pipeline].values())} - {None}
    return node.can_serve(name) and not needs_slow_load and (node.link_group is None or len(groups) == 1)
