"""View changes on disks that have no free page."""

import itertools
from contextlib import nullcontext

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log import view_change, views
from stagewire.entry.request_log.ids import format_request_id
from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.request_log import LogCluster, generate_keys

RETENTION_S = 20.0
RESERVE_PAGE_COUNT = 96


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(view_change, "MAX_VIEW_AGE_S", 10.0)
    monkeypatch.setattr(view_change, "TOMBSTONE_MARGIN_S", 5.0)
    monkeypatch.setattr(views, "MIN_BUCKET_S", 4.0)
    with LogCluster(retention_s=RETENTION_S) as cluster:
        yield cluster.start()


def limit_disks(cluster, free_page_count=0):
    for node in cluster.nodes:
        node.disk.max_page_count = len(node.disk.image) // 1024 + free_page_count
        node.disk.reserve_page_count = RESERVE_PAGE_COUNT


def test_disks_that_tombstones_have_filled_drop_them_and_accept_requests_again(cluster):
    node, keys = cluster.nodes[0], generate_keys(0, "k" * 200)
    group_id, *_ = [node.complete_request(next(generate_keys(shard))).group_id for shard in range(12)]
    cluster.world.run_for(1)
    limit_disks(cluster, free_page_count=300)  # The store's write probe needs 256.
    with pytest.raises(UnavailableError):
        for key in keys:
            node.run(node.log.write_tombstone(format_request_id(key, group_id)))
    with pytest.raises(UnavailableError):
        node.create_request("refused", record=bytes(4096))
    cluster.wait_until_stable(90)
    assert node.disk.query_durable_rows("SELECT count(*) FROM registers")[0][0] < 100
    node.create_request("accepted", record=bytes(4096))


def test_prompt_that_exceeds_the_reserve_survives_view_changes_and_can_end(cluster):
    node, prompt = cluster.nodes[0], b"p" * 2048 * RESERVE_PAGE_COUNT
    request = node.create_request(next(generate_keys(0)), record=prompt)
    cluster.world.run_for(1)
    limit_disks(cluster)
    cluster.world.run_for(25)
    assert node.read_request(request).content.record == prompt
    assert node.get_view(request).epoch == 2
    node.run(node.log.erase_request(node.decide_request(request)))
    assert node.read_request(request).status == "erased"


@pytest.mark.extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="a disk that fills up drops no tombstone early")
def test_expiry_tombstones_do_not_fill_a_disk():
    """In each round, 80 answers expire, and their tombstones become 61 s old."""
    with LogCluster(retention_s=1.0) as cluster:
        node, keys = cluster.start().nodes[0], generate_keys(0, "k" * 400)
        for each in cluster.nodes:
            each.disk.max_page_count, each.disk.reserve_page_count = 2**20 // 1024, RESERVE_PAGE_COUNT
        for round_index in range(15):
            with expect_symptom(UnavailableError) if round_index else nullcontext():
                for key in itertools.islice(keys, 80):
                    node.complete_request(key, lifetime_s=1.0)
            cluster.world.run_for(62)
        assert cluster.is_stable()
