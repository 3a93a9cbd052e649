"""Stage nodes copy loaded weights from each other, and advertise a load's progress."""

import asyncio

import pytest
from msgspec.structs import replace

from stagewire.model.llama.packed_weights import PackedWeights
from stagewire.model.weight_sharing import PART_BYTES, LoadProgress
from stagewire.placement.advertisement import Advertisement, compute_model_digest, publish_advertisement
from stagewire.placement.load_times import LoadTimes
from stagewire.placement.weight_exchange import DOWNLOADER_TIMEOUT_S, MAX_DOWNLOADER_COUNT, WeightExchange
from stagewire.testing.simulation.links import LinkConditions
from stagewire.testing.simulation.world import World
from tests.placement.clusters import delay_model_loads, get_advertisement, open_cluster
from tests.support.actors import ActorNode

PART_COUNT = 6
CONTENT = b"".join(bytes([index]) * PART_BYTES for index in range(PART_COUNT))[:-128]


@pytest.fixture
def world():
    with World(seed=1) as world:
        yield world
        assert world.get_events("actor_failed") == []


class Loader(ActorNode):
    """A stage node that fetches the weights of stage 0, and otherwise downloads them."""

    def __init__(self, world, host, site="", key="key"):
        super().__init__(world, host, role="stage", site=site)
        self.weights, self.has_downloaded, self.sent_count = PackedWeights(key), False, 0
        self.exchange = self.run(WeightExchange, self.system, self, "model")
        self.advertise()

    def connect_peers(self, peers):
        pass

    def get_weight_part(self, key, part_index):
        self.sent_count += 1
        return self.weights.parts[part_index] if key == self.weights.key else None

    def get_checksums(self, file_name):
        return self.host.encode() if self.has_downloaded and file_name == "shared" else None

    def advertise(self, **fields):
        self.run(publish_advertisement, self.membership, Advertisement(compute_model_digest("model"), **fields))

    def finish_download(self):
        self.weights, self.has_downloaded = PackedWeights(self.weights.key), True
        self.weights.allocate_bytes(len(CONTENT)).data[:] = CONTENT
        self.weights.seal()
        self.advertise(loaded_stage=0)
        return self

    def start_load(self, download_s=20, is_site_only=True):
        async def load_stage():
            await self.exchange.fetch_from_peers(0, self.weights, is_site_only)
            if not self.weights.is_complete:
                self.advertise(loading_stage=0, load_progress="downloading")
                await asyncio.sleep(download_s)
                self.finish_download()
            assert self.weights.slabs[0].tobytes() == CONTENT
            self.advertise(loaded_stage=0)

        self.advertise(loading_stage=0, load_progress="waiting")
        return self.process.spawn(load_stage())


def wait_for_loads(world, tasks, timeout_s):
    assert world.run_until(lambda: all(task.done() for task in tasks), timeout_s, 0.1)
    for task in tasks:
        task.result()


def test_nodes_that_start_together_download_only_twice(world):
    loaders = [Loader(world, host) for host in "abcdefgh"]
    wait_for_loads(world, [loader.start_load() for loader in loaders], 30)
    assert sum(loader.has_downloaded for loader in loaders) == MAX_DOWNLOADER_COUNT


@pytest.mark.parametrize("fault", ["wrong bytes", "other key", "killed", "paused"])
def test_faulty_peer_costs_only_time(world, fault):
    """The intact peer is at another site, so it is asked last."""
    faulty = Loader(world, "a", key="other" if fault == "other key" else "key").finish_download()
    intact, loader = Loader(world, "b", site="remote").finish_download(), Loader(world, "c")
    world.network.add_conditions(LinkConditions(delay_s=0.05), ["c"])
    world.run_for(3)
    if fault == "wrong bytes":
        faulty.weights.parts[4][9] ^= 1
    task = loader.start_load(is_site_only=False)
    assert world.run_until(lambda: faulty.sent_count > (fault != "other key"), 5, 0.001)
    if fault in ("killed", "paused"):
        faulty.process.kill() if fault == "killed" else faulty.process.pause()
    wait_for_loads(world, [task], 15)
    assert not loader.has_downloaded
    assert [event["peer_id"] for event in world.get_events("weight_fetch_failed")] == [faulty.node_id]
    assert fault != "wrong bytes" or intact.sent_count == PART_COUNT - 3, "intact parts were fetched again"


def test_node_downloads_if_only_another_site_has_the_weights(world):
    remote, loader = Loader(world, "a", site="remote").finish_download(), Loader(world, "b")
    wait_for_loads(world, [loader.start_load(download_s=0)], 3)
    assert (loader.has_downloaded, remote.sent_count) == (True, 0)


@pytest.mark.parametrize(("stalled_count", "timeout_s"), [(1, 3), (2, DOWNLOADER_TIMEOUT_S + 1)])
def test_stalled_downloads_do_not_block_another_node(world, stalled_count, timeout_s):
    for host in "ab"[:stalled_count]:
        Loader(world, host).advertise(loading_stage=0, load_progress="downloading 10%")
    loader = Loader(world, "c")
    wait_for_loads(world, [loader.start_load(download_s=0)], timeout_s)


def test_checksums_come_from_the_nearest_stage_that_has_them(world):
    peers = [Loader(world, "a").finish_download(), Loader(world, "b").finish_download(), Loader(world, "c")]
    for peer, stage_index in zip(peers, [0, 5, 4], strict=True):
        peer.advertise(loaded_stage=stage_index)
    loader = Loader(world, "d")
    world.run_for(3)
    results = [loader.process.run_until_complete(loader.exchange.find_checksums(3, name)) for name in ("shared", "own")]
    assert results == [b"b", None]


def test_progress_is_advertised_until_the_load_ends():
    with open_cluster() as cluster:
        stage = cluster.start_stage(0, 0)
        stage.node.claimant._get_load_progress = lambda: LoadProgress("downloading", 0.47)
        delay_model_loads(stage, 5)
        cluster.world.run_for(2)
        assert stage.node.check_health() == "loading the weights of stage 0 (downloading 40%)"
        cluster.world.run_for(5)
        assert (get_advertisement(stage).loaded_stage, get_advertisement(stage).load_progress) == (0, None)


def test_load_that_advances_is_not_overdue_beside_loads_from_a_cache(world):
    load_times, loading = LoadTimes(world.start_process("a").environment.clock), Advertisement("", loading_stage=0)
    load_times.update_node("cached", Advertisement("", loaded_stage=0, load_time_s=1))
    for percentage in range(10, 100, 10):
        assert not load_times.update_node("new", loading := replace(loading, load_progress=f"fetching {percentage}%"))
        world.run_for(3)
    world.run_for(3)
    assert load_times.update_node("new", loading)
