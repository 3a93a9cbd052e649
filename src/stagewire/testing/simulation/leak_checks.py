"""Finds state that outlives its request."""

from stagewire.testing.simulation.cluster import SimulatedCluster

_IDLE_GAUGES = ("num_requests_running", "num_requests_waiting", "request_replicas", "kv_cache_usage_perc")


def find_leaks(cluster: SimulatedCluster) -> list[str]:
    """Call it once every request has finished."""
    counts: dict[tuple[str, str], float] = {}
    for machine in cluster.live_machines:
        statistics = machine.node.get_statistics()
        counts |= {(machine.host, name): statistics.get(name, 0) for name in _IDLE_GAUGES}
    for entry in cluster.entries:
        counts[entry.host, "streams"] = len(entry.node.dispatcher.streams)
        counts[entry.host, "streams in flight"] = entry.node.dispatcher.estimate_load().stream_count
    for stage in cluster.stages:
        manager = stage.node.stage.worker.table.manager
        counts[stage.host, "pinned blocks"] = sum(block.pin_count != 0 for block in manager.blocks.values())
        counts[stage.host, "blocks above the budget"] = max(0, len(manager.blocks) - manager.capacity)
    return [f"leak: {host} has {name} = {count:g} while idle" for (host, name), count in counts.items() if count]
