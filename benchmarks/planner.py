"""Times the pure planner function. Usage: python benchmarks/planner.py [node_count]"""

import statistics
import sys
import timeit
from functools import partial
from random import Random

from msgspec.structs import replace

from stagewire.pipeline.names import StageName
from stagewire.placement.assembly import Limits
from stagewire.placement.layout import Candidate
from stagewire.placement.plan import plan_placement

STAGE_COUNT = 8


def run_benchmark(node_count: int) -> None:
    random = Random(0)
    names = [StageName(*divmod(index, STAGE_COUNT)) for index in range(node_count)]
    nodes = [
        Candidate(f"{random.getrandbits(64):016x}", name, required_stage=name.stage, loaded_stage=name.stage)
        for name in names
    ]
    cases = {
        "no vacancy": nodes,
        "one vacancy, one spare": [*nodes[1:], Candidate("spare")],
        "10% of nodes lost": random.sample(nodes, node_count * 9 // 10),
        "cold start of free nodes": [Candidate(node.node_id) for node in nodes],
        "rebalance, 10% on relay links": [replace(node, is_distant=random.random() < 0.1) for node in nodes],
    }
    for label, candidates in cases.items():
        compute_plan = partial(plan_placement, candidates, STAGE_COUNT, Limits())
        if label.startswith("rebalance"):
            compute_plan = partial(compute_plan, slow_pipelines=range(node_count), may_rebalance=True)
        times_ms = [1000 * time_s for time_s in timeit.repeat(compute_plan, number=1, repeat=50)]
        move_count = len(compute_plan())
        print(
            f"{label:32} median {statistics.median(times_ms):6.2f} ms, max {max(times_ms):6.2f} ms, {move_count} moves"
        )


if __name__ == "__main__":
    run_benchmark(int(sys.argv[1]) if len(sys.argv) > 1 else 1000)
