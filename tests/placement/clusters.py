"""Utilities for placement scenarios in the simulator."""

import asyncio
from contextlib import contextmanager

from msgspec.structs import replace

from stagewire.config import ClusterConfig
from stagewire.model.interface import SamplingParams
from stagewire.pipeline.names import parse_stage_name
from stagewire.placement.advertisement import parse_advertisement
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster


@contextmanager
def open_cluster(seed=0, stage_count=3, pipeline_count=None, **model_fields):
    model = replace(SMALL_CONFIG.model, stage_count=stage_count, **model_fields)
    with SimulatedCluster(seed, replace(SMALL_CONFIG, cluster=ClusterConfig(pipeline_count), model=model)) as cluster:
        yield cluster
        assert cluster.find_actor_failures() == []


def get_name(stage):
    return next((parse_stage_name(claim.name) for claim in stage.node.registry.get_local_claims()), None)


def get_leader(cluster):
    return min(cluster.entries, key=lambda entry: entry.process.node_id)


def get_hosts(machines):
    return [machine.process.host for machine in machines]


def get_ready_pipelines(cluster):
    """Return the members of each pipeline that the first entry node sees ready, and whose processes all run."""
    stages = {stage.process.node_id: stage for stage in cluster.stages}
    return {
        summary.pipeline: [stages[node_id] for node_id in summary.stages]
        for summary in cluster.entries[0].node.dispatcher.describe_pipelines()
        if summary.ready and all(node_id in stages for node_id in summary.stages)
    }


def wait_for_pipelines(cluster, pipeline_count, timeout_s):
    cluster.wait_until(lambda: len(get_ready_pipelines(cluster)) == pipeline_count, timeout_s)


def count_suggestions(cluster):
    return sum(entry.node.planner.get_statistics()["planner_suggestions_total"] for entry in cluster.entries)


def assert_placement_is_stable(cluster, duration_s=20):
    before = count_suggestions(cluster), [get_name(stage) for stage in cluster.stages]
    cluster.world.run_for(duration_s)
    assert (count_suggestions(cluster), [get_name(stage) for stage in cluster.stages]) == before


def get_advertisement(stage):
    return parse_advertisement(stage.node.membership.local_record.tags)


def start_streams(cluster, stream_count, max_tokens=400):
    """Return the clients, once each has received a token."""
    sampling = SamplingParams(max_tokens=max_tokens, ignore_eos=True)
    clients = [cluster.submit_request(sampling=sampling) for _ in range(stream_count)]
    cluster.wait_until(lambda: all(client.stream.token_indexes for client in clients), 10)
    return clients


def get_longest_gap(clients):
    return max(end - start for client in clients for start, end in list(client.stream.get_waits())[1:])


def delay_model_loads(stage, duration_s):
    """Return the list to which each loaded stage index is appended."""
    load_model, stage_indexes = stage.node.stage.load_model, []

    async def load_model_slowly(stage_index):
        assert get_name(stage) is None
        stage_indexes.append(stage_index)
        await asyncio.sleep(duration_s)
        await load_model(stage_index)

    stage.node.stage.load_model = load_model_slowly
    return stage_indexes
