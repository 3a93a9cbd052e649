"""Full garbage collections are rare on a running node, so reference counting alone must free a finished request."""

import gc
import weakref

from stagewire.testing.simulation.cluster import SimulatedCluster
from tests.support.pipelines import start_streams


def test_finished_generations_are_freed_without_garbage_collection():
    with SimulatedCluster() as cluster:
        start_streams(cluster.start(), 3, max_tokens=40)
        references = [weakref.ref(stream) for entry in cluster.entries for stream in entry.node.dispatcher.streams]
        gc.disable()
        try:
            cluster.verify_completion()
            cluster.world.run_for(2)
            assert [reference() for reference in references] == [None] * 3
        finally:
            gc.enable()
