from collections import Counter
from random import Random

from hypothesis import given, settings
from hypothesis import strategies as st

from stagewire.placement.assembly import Limits
from stagewire.placement.plan import plan_placement
from tests.placement.layouts import apply_plan, create_node, get_whole_pipelines

seeds = st.integers(0, 2**32)
stage_counts = st.integers(1, 5)
many_examples = settings(max_examples=500)


def generate_nodes(random, stage_count, modes, unavailable_rate=0.0, distant_rate=0.2):
    occupancy = random.choice((0, 0.5, 0.9, 1))
    names = [(pipeline, stage) for pipeline in range(random.randrange(12)) for stage in range(stage_count)]
    nodes = []
    for index, name in enumerate([*names, *[None] * random.randrange(12)]):
        mode, stage = random.choice(modes), random.randrange(stage_count)
        if name and random.random() >= occupancy:
            continue
        if mode == "pinned" and name is None:
            mode, name = "waiting", (random.randrange(6), stage)
        fields = {
            "site": random.choice("ab"),
            "is_distant": random.random() < distant_rate,
            "is_available": random.random() >= unavailable_rate,
            "is_unreliable": random.random() < unavailable_rate,
        }
        nodes.append(create_node(f"{random.getrandbits(16):04x}{index}", name, mode, stage, **fields))
    return nodes


def count_possible_pipelines(nodes, stage_count):
    counts = Counter(node.required_stage for node in nodes)
    return max(
        count
        for count in range(len(nodes) + 1)
        if sum(max(0, count - counts[stage]) for stage in range(stage_count)) <= counts[None]
    )


def rebalance_until_stable(nodes, stage_count, limits):
    for _ in range(20):
        plan = plan_placement(nodes, stage_count, limits, slow_pipelines=range(100), may_rebalance=True)
        if not plan:
            return nodes
        whole_count = len(get_whole_pipelines(nodes, stage_count))
        nodes = apply_plan(nodes, plan)
        max_count = max(whole_count, limits.pipeline_count or len(nodes))
        assert whole_count <= len(get_whole_pipelines(nodes, stage_count)) <= max_count
    raise AssertionError("the plan did not converge in 20 steps")


@many_examples
@given(seeds, stage_counts, st.none() | st.integers(1, 8))
def test_plan_respects_constraints_and_is_stable(seed, stage_count, pipeline_count):
    random = Random(seed)
    modes = random.choices(["free", "stage", "pinned"], k=3)
    nodes = apply_plan(generate_nodes(random, stage_count, modes, unavailable_rate=0.1), {})
    limits = Limits(pipeline_count, reserved_pipelines={1, 12, 13})
    plan = plan_placement(nodes, stage_count, limits)
    assert plan == plan_placement(random.sample(nodes, len(nodes)), stage_count, limits)
    occupied_pipelines = {node.name.pipeline for node in nodes if node.name}
    for node in nodes:
        if node.node_id in plan:
            assert node.is_movable
        if name := plan.get(node.node_id):
            assert node.required_stage in (None, name.stage)
            assert name.pipeline in occupied_pipelines or name.pipeline not in limits.reserved_pipelines
    planned_nodes = apply_plan(nodes, plan)
    before, after = get_whole_pipelines(nodes, stage_count), get_whole_pipelines(planned_nodes, stage_count)
    assert before.keys() <= after.keys()
    assert len(after) > len(before) or before == after
    assert pipeline_count is None or len(after) <= max(pipeline_count, len(before))
    assert plan_placement(planned_nodes, stage_count, limits) == {}
    rebalance_until_stable(planned_nodes, stage_count, limits)


@many_examples
@given(seeds, stage_counts, st.sampled_from([["free"], ["stage"], ["free", "stage", "stage"]]))
def test_unpinned_nodes_form_as_many_pipelines_as_possible(seed, stage_count, modes):
    nodes = generate_nodes(Random(seed), stage_count, modes)
    planned_nodes = apply_plan(nodes, plan_placement(nodes, stage_count, Limits()))
    assert len(get_whole_pipelines(planned_nodes, stage_count)) == count_possible_pipelines(nodes, stage_count)


@many_examples
@given(seeds, stage_counts, st.sampled_from(["free", "stage"]))
def test_no_pipeline_spans_sites_unless_it_must(seed, stage_count, mode):
    nodes = generate_nodes(Random(seed), stage_count, [mode], distant_rate=0)
    pipelines = get_whole_pipelines(rebalance_until_stable(nodes, stage_count, Limits()), stage_count)
    local_count = sum(len({node.site for node in members}) == 1 for members in pipelines.values())
    nodes_by_site = [[node for node in nodes if node.site == site] for site in "ab"]
    assert local_count == sum(count_possible_pipelines(site_nodes, stage_count) for site_nodes in nodes_by_site)
    assert len(pipelines) == count_possible_pipelines(nodes, stage_count)
