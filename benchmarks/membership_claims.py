"""The `neighbours` scenarios of membership_scale.py. They run whole nodes, because a claimant notifies directly."""

import itertools
import statistics
from functools import partial

from msgspec.structs import replace

from stagewire.config import ClusterConfig
from stagewire.pipeline.names import StageName, parse_stage_name
from stagewire.placement.messages import list_dependent_names
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.links import LinkConditions

STAGE_COUNT = 8
ROUND_TRIPS_S = (0.01, 0.3)  # Far below and above the gossip interval.
TIMEOUT_S = 120


def measure_neighbour_delays(seed, node_count, is_pinned):
    """Replace 1 stage and then 48 at once. Return the round trips from a claim until a neighbour resolves it.

    A claim's neighbours are its predecessor, its successor and stage 0. Two new neighbours count from the later claim.
    """
    pipeline_count = node_count // STAGE_COUNT
    model = replace(SMALL_CONFIG.model, stage_count=STAGE_COUNT)
    names = list(itertools.starmap(StageName, itertools.product(range(pipeline_count), range(STAGE_COUNT))))
    resolved_at, result = {}, {}

    def record_resolution(machine, name):
        if holder := machine.node.registry.resolve_name(name):
            resolved_at.setdefault((machine.node_id, holder.node_id, parse_stage_name(name)), world.now)

    def list_delays(name):
        holder_id = cluster.find_holder(*name).node_id
        for neighbour in list_dependent_names(name, STAGE_COUNT):
            neighbour_id = cluster.find_holder(*neighbour).node_id
            claimed_at = max(
                resolved_at[holder_id, holder_id, name], resolved_at[neighbour_id, neighbour_id, neighbour]
            )
            yield max(0.0, resolved_at[neighbour_id, holder_id, name] - claimed_at)

    def replace_stages(replaced_names):
        for name in replaced_names:
            cluster.find_holder(*name).process.kill(silent=True)
        world.run_for(15)
        for name in replaced_names:
            cluster.start_stage(*((name.stage, name.pipeline) if is_pinned else ()))
        assert world.run_until(lambda: cluster.is_ready(pipeline_count), TIMEOUT_S, 0.5)

    with SimulatedCluster(seed, replace(SMALL_CONFIG, cluster=ClusterConfig(pipeline_count), model=model)) as cluster:
        world = cluster.world
        cluster.start_callbacks.append(
            lambda machine: machine.node.registry.subscribe(partial(record_resolution, machine))
        )
        cluster.start(pipeline_count)
        for round_trip_s, count in itertools.product(ROUND_TRIPS_S, (1, min(48, len(names)))):
            added_delay_s = round_trip_s / 2 - cluster.network.get_conditions("entry-0", "entry-1").delay_s
            rule = cluster.network.add_conditions(LinkConditions(delay_s=added_delay_s))
            old_holders = {name: cluster.find_holder(*name) for name in names}
            replace_stages(world.random.sample(names, count))
            new_names = [name for name in names if cluster.find_holder(*name) is not old_holders[name]]
            delays = [delay_s / round_trip_s for name in new_names for delay_s in list_delays(name)]
            label = f"{count}_claims_at_{round_trip_s * 1000:g}_ms"
            result |= {
                f"{label}_median_round_trips": statistics.median(delays),
                f"{label}_max_round_trips": max(delays),
            }
            cluster.network.remove_rule(rule)
    return result
