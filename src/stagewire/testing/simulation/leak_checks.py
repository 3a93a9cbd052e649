"""Finds state that outlives its request."""

from stagewire.testing.simulation.cluster import SimulatedCluster

_IDLE_GAUGES = (
    "num_requests_running",
    "num_requests_waiting",
    "requests_followed",
    "kv_cache_usage_perc",
    "kv_blocks_pinned",
    "kv_blocks_above_budget",
)


def find_leaks(cluster: SimulatedCluster) -> list[str]:
    """Call it once every request has finished."""
    counts: dict[tuple[str, str], float] = {}
    for machine in cluster.live_machines:
        statistics = machine.node.get_statistics()
        counts |= {(machine.host, name): statistics.get(name, 0) for name in _IDLE_GAUGES}
    for entry in cluster.entries:
        counts[entry.host, "streams"] = len(entry.node.dispatcher.streams)
    return [f"leak: {host} has {name} = {count:g} while idle" for (host, name), count in counts.items() if count]
