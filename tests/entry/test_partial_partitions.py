"""Streams continue while their node reaches an entry node that reaches the stages, whatever other links are cut."""

from itertools import combinations, pairwise
from random import Random

import pytest

from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.links import LinkConditions
from tests.support.entry import EntryCluster

pytestmark = pytest.mark.extended


@pytest.mark.parametrize("seed", [1, 10, 11, 18, 23, 24])
def test_streams_keep_their_priority_behind_one_working_link(seed):
    random = Random(seed)
    with EntryCluster(seed, stall_timeout_s=20).start(entry_count=random.choice([3, 3, 4, 5])) as cluster:
        entry, bridge, *others = random.sample(cluster.entries, len(cluster.entries))
        stage_hosts = [stage.host for stage in cluster.stages]
        cluster.network.add_conditions(LinkConditions(delay_s=0.04), stage_hosts, stage_hosts)
        sampling = SamplingParams(max_tokens=4000, ignore_eos=True)
        clients = [cluster.submit_request(sampling=sampling, entry=each) for each in [entry] * 6 + [bridge] * 2]
        cluster.wait_until(lambda: all(client.stream.texts for client in clients))
        cluster.network.cut_links([entry.host], stage_hosts)
        for first, second in combinations([entry, bridge, *others], 2):
            if second is not bridge and random.random() < (0.8 if first is entry else 0.3):
                cluster.network.cut_links([first.host], [second.host])
        cluster.network.cut_links([other.host for other in others if random.random() < 0.3], stage_hosts)
        cluster.world.run_for(45)
        for client in clients:
            assert not client.is_finished
            assert max(end - start for start, end in pairwise([*client.stream.token_times, cluster.world.now])) < 15
