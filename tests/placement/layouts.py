"""Builds the planner's input, and applies its output."""

from msgspec.structs import replace

from stagewire.pipeline.names import StageName
from stagewire.placement.layout import Candidate, Precedence


def create_node(node_id, name=None, mode="free", stage=None, **fields):
    """`mode` is "free", "stage", "pinned", or "waiting" for a pinned node that does not hold `name`."""
    name = name and StageName(*name)
    stage = name.stage if name else stage
    return Candidate(
        node_id,
        name,
        Precedence.PINNED if mode == "waiting" else Precedence.HOLDER,
        required_stage=None if mode == "free" else stage,
        pinned_name=name if mode in ("pinned", "waiting") else None,
        loaded_stage=stage,
        **fields,
    )


def create_pipeline(pipeline, stages, mode="free", **fields):
    return [create_node(f"p{pipeline}s{stage}", (pipeline, stage), mode, **fields) for stage in stages]


def apply_plan(nodes, plan):
    """Return the nodes after each has followed `plan`, and pinned nodes have claimed their vacant names."""
    nodes = [
        replace(node, name=plan[node.node_id], precedence=Precedence.HOLDER) if node.node_id in plan else node
        for node in nodes
    ]
    held_names = [node.name for node in nodes if node.name and node.precedence is Precedence.HOLDER]
    assert len(held_names) == len(set(held_names))
    for index, node in enumerate(nodes):
        if node.precedence is Precedence.PINNED and node.name not in held_names:
            nodes[index] = replace(node, precedence=Precedence.HOLDER)
            held_names.append(node.name)
    return nodes


def get_whole_pipelines(nodes, stage_count):
    pipelines = {}
    for node in nodes:
        if node.name and node.precedence is Precedence.HOLDER:
            pipelines.setdefault(node.name.pipeline, []).append(node)
    return {pipeline: members for pipeline, members in pipelines.items() if len(members) == stage_count}
