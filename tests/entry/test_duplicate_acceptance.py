"""Of two nodes that accept one idempotent id at once, at most one proposes its completion without promises."""

from random import Random

import pytest
from msgspec.structs import replace

from tests.support.entry import EntryCluster


@pytest.mark.extended
@pytest.mark.parametrize("entry_count", [3, 4])
def test_two_records_of_one_id_reach_one_outcome(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        random = Random(0)
        for index in range(400):
            for entry in cluster.entries:
                entry.disk.fsync_latency_s = random.choice([0.0005, 0.005, 0.03, 0.1])
            for entry in random.sample(cluster.entries, 2):
                record = replace(cluster.create_record(str(index), max_tokens=1), created_at=random.random())
                entry.process.spawn(entry.node.service.submit_request(record, is_idempotent=True))
                cluster.world.run_for(random.uniform(0, 0.001))
            cluster.world.run_for(random.uniform(0, 0.2))
        cluster.world.run_for(10)
        assert len(cluster.world.get_events("request_finished")) == 400
