"""Membership and registry in the simulator. Times are virtual, and byte counts include the network's headers.

    python -m benchmarks.membership_scale --nodes 500 1000 5000 --scenarios scale
    python -m benchmarks.membership_scale --nodes 32 --scenarios flapping --seeds 1 2 3 [--plain-swim]
    python -m benchmarks.membership_scale --nodes 480 --scenarios neighbours_pinned neighbours_free

Each run prints one JSON line.
"""

import argparse
import itertools
import json
import math
import time

from benchmarks.membership_claims import measure_neighbour_delays
from stagewire.membership.settings import PLAIN_SWIM_SETTINGS
from stagewire.registry import Registry
from stagewire.testing.simulation.world import World
from tests.support.membership import RELAY_LINK, MembershipCluster, get_hosts, starve_process

SEED_COUNT = 8
REGISTRY_SAMPLE_COUNT = 100  # A registry sends no messages, and one on every node needs memory in N squared.
TIMEOUT_S = 120


def count_sent_bytes(cluster):
    return sum(node.process.endpoint.sent_bytes for node in cluster.nodes)


def measure_phase(cluster, name, run_phase):
    start_time, start_bytes = cluster.world.now, count_sent_bytes(cluster)
    start_sync_count = cluster.sum_statistic("syncs_total")
    run_phase()
    node_count = len(cluster.live_nodes)
    return {
        f"{name}_s": cluster.world.now - start_time,
        f"{name}_kb_per_node": (count_sent_bytes(cluster) - start_bytes) / node_count / 1000,
        f"{name}_syncs_per_node": (cluster.sum_statistic("syncs_total") - start_sync_count) / node_count,
    }


def spread_claims(cluster, count, registries=()):
    """Change `count` claims at once. Run until each reached 99% of the nodes and of `registries`."""
    nodes = cluster.live_nodes
    epoch = 2**40 + int(cluster.world.now * 1000)
    pending = cluster.world.random.sample(nodes, min(count, len(nodes)))
    for owner in pending:
        owner.publish_claim(epoch)

    def has_spread(owner):
        claims = owner.membership.local_record.claims
        node_count = sum(node.membership.get_member(owner.node_id).claims == claims for node in nodes)
        registry_count = sum(registry.get_highest_epoch(claims[0].name) == epoch for registry in registries)
        return node_count >= 0.99 * len(nodes) and registry_count >= 0.99 * len(registries)

    for owner in pending:
        cluster.wait_until(lambda owner=owner: has_spread(owner), TIMEOUT_S, interval_s=0.002)


def kill_nodes(cluster, count):
    crashed_nodes = cluster.world.random.sample(cluster.live_nodes, count)
    for crashed_node in crashed_nodes:
        crashed_node.process.kill(silent=True)
    cluster.wait_until(lambda: cluster.is_declared_dead(crashed_nodes), TIMEOUT_S)


def add_relay_links(cluster):
    return cluster.world.network.add_conditions(RELAY_LINK, get_hosts(cluster.nodes[::4]))


def run_scale(cluster, node_count):
    world = cluster.world
    nodes = cluster.preload_nodes(node_count)
    registries = [node.process.run(Registry, node.membership) for node in nodes[-REGISTRY_SAMPLE_COUNT:]]
    result = measure_phase(cluster, "rest", lambda: world.run_for(10))

    def measure_claims(name, count):
        start_bytes = count_sent_bytes(cluster)
        start_time = world.now
        spread_claims(cluster, count, registries)
        result[f"{name}_s"] = world.now - start_time
        world.run_for(max(0, start_time + 5 - world.now))
        result[f"{name}_kb_per_node_in_5_s"] = (count_sent_bytes(cluster) - start_bytes) / node_count / 1000

    measure_claims("1_claim", 1)
    measure_claims("48_claims", 48)
    rule = add_relay_links(cluster)
    measure_claims("48_claims_relayed", 48)
    world.network.remove_rule(rule)
    return result | measure_phase(cluster, "crash", lambda: kill_nodes(cluster, 1))


def run_cold_start(cluster, node_count):
    """Start the nodes in random order over 5 s, the seeds last. Each changes its claim 3 times once it has a peer."""
    world = cluster.world
    last_change_times = {}

    def start_node(index):
        node = cluster.start_node(index)

        def schedule_claims(old, new):
            if index not in last_change_times:
                delays_s = sorted(world.random.uniform(0, 2) for _ in range(3))
                last_change_times[index] = world.now + delays_s[-1]
                for epoch, delay_s in enumerate(delays_s):
                    world.call_later(delay_s, node.publish_claim, 2**40 + epoch)

        node.membership.subscribe(schedule_claims)

    def is_complete():
        has_changed = len(last_change_times) == node_count and world.now > max(last_change_times.values())
        return has_changed and cluster.is_converged()

    for index in range(node_count):
        world.call_later(world.random.uniform(*((4.9, 5) if index < SEED_COUNT else (0, 4.9))), start_node, index)
    world.run_for(5)
    result = measure_phase(cluster, "cold_start", lambda: cluster.wait_until(is_complete, TIMEOUT_S))
    return result | {"suspicions": cluster.sum_statistic("suspicions_total")}


def run_mass_crash(cluster, node_count):
    cluster.preload_nodes(node_count)
    return measure_phase(cluster, "mass_crash", lambda: kill_nodes(cluster, math.ceil(node_count / 10)))


def run_partition(cluster, node_count, divisor=3, duration_s=90):
    nodes = cluster.preload_nodes(node_count)
    boundary = node_count - node_count // divisor
    sides = nodes[:boundary], nodes[boundary:]
    deaths = [cluster.record_deaths(side) for side in sides]
    cut_time = cluster.world.now
    cluster.world.network.partition(*map(get_hosts, sides))
    result = {}
    for name, side, other_side, side_deaths in zip(("first", "second"), sides, sides[::-1], deaths, strict=True):
        expected_count = len(side) * len(other_side)
        cluster.wait_until(lambda d=side_deaths, count=expected_count: d.total() >= count, TIMEOUT_S)
        result[f"declared_by_{name}_side_s"] = cluster.world.now - cut_time
    result |= measure_phase(cluster, "cut", lambda: cluster.world.run_for(cut_time + duration_s - cluster.world.now))
    cluster.world.network.heal()
    result |= measure_phase(cluster, "heal", lambda: cluster.wait_until_converged(TIMEOUT_S))
    result["false_deaths"] = sum(
        len({node_id for node_id, _ in side_deaths} & {node.node_id for node in side})
        for side, side_deaths in zip(sides, deaths, strict=True)
    )
    return result


def run_long_split(cluster, node_count):
    return run_partition(cluster, node_count, divisor=2, duration_s=300)


def run_seed_replacement(cluster, node_count):
    for node in cluster.preload_nodes(node_count)[:SEED_COUNT]:
        node.process.kill(silent=True)
    cluster.world.run_for(40)
    for index in range(SEED_COUNT):
        cluster.start_node(index)
    return measure_phase(cluster, "rejoin", lambda: cluster.wait_until_converged(TIMEOUT_S))


def measure_false_alarms(cluster, duration_s):
    deaths = cluster.record_deaths(cluster.nodes)
    result = measure_phase(cluster, "run", lambda: cluster.world.run_for(duration_s))
    result |= {"suspicions": cluster.sum_statistic("suspicions_total"), "false_deaths": len(deaths)}
    return result | measure_phase(cluster, "crash", lambda: kill_nodes(cluster, 1))


def run_flapping(cluster, node_count, mean_stall_s=0.3, max_stall_s=2.0):
    """Put a quarter of the nodes behind relay links, and starve a random quarter of CPU, for 10 minutes."""
    nodes = cluster.preload_nodes(node_count)
    add_relay_links(cluster)
    for node in cluster.world.random.sample(nodes, node_count // 4):
        starve_process(cluster.world, node.process, mean_stall_s, max_stall_s)
    return measure_false_alarms(cluster, 600)


def run_severe_flapping(cluster, node_count):
    return run_flapping(cluster, node_count, mean_stall_s=1.0, max_stall_s=4.0)


def run_idle_paths(cluster, node_count):
    cluster.preload_nodes(node_count)
    cluster.delay_idle_paths(mean_delay_s=1.0)
    return measure_false_alarms(cluster, 120) | measure_phase(cluster, "48_claims", lambda: spread_claims(cluster, 48))


SCENARIOS = {
    function.__name__.removeprefix("run_"): function
    for function in (
        run_scale,
        run_cold_start,
        run_mass_crash,
        run_partition,
        run_long_split,
        run_seed_replacement,
        run_flapping,
        run_severe_flapping,
        run_idle_paths,
    )
}
NEIGHBOUR_SCENARIOS = {"neighbours_pinned": True, "neighbours_free": False}


def run_scenario(scenario, node_count, seed, is_plain_swim):
    if scenario in NEIGHBOUR_SCENARIOS:
        return measure_neighbour_delays(seed, node_count, is_pinned=NEIGHBOUR_SCENARIOS[scenario])
    with World(seed) as world:
        cluster = MembershipCluster(world, SEED_COUNT, PLAIN_SWIM_SETTINGS if is_plain_swim else None)
        return SCENARIOS[scenario](cluster, node_count)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--nodes", type=int, nargs="+", default=[496])
    parser.add_argument("--scenarios", choices=[*SCENARIOS, *NEIGHBOUR_SCENARIOS], nargs="+", default=list(SCENARIOS))
    parser.add_argument("--seeds", type=int, nargs="+", default=[1], help="random seeds")
    parser.add_argument("--plain-swim", action="store_true", help="use fixed timeouts and no Lifeguard")
    arguments = parser.parse_args()
    for scenario, node_count, seed in itertools.product(arguments.scenarios, arguments.nodes, arguments.seeds):
        start_cpu_s = time.process_time()
        result = run_scenario(scenario, node_count, seed, arguments.plain_swim)
        result["simulator_cpu_s"] = time.process_time() - start_cpu_s
        figures = {name: round(value, 3) for name, value in result.items()}
        print(json.dumps({"scenario": scenario, "nodes": node_count, "seed": seed, **figures}), flush=True)


if __name__ == "__main__":
    main()
