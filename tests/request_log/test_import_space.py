"""The import from formats 1 to 3 makes five copies of three, on disks that have no room for them."""

import pytest

from tests.support.known_bugs import KnownBugError, expect_symptom
from tests.support.upgrades import UpgradedCluster, create_row, read_status

KEYS = [f"request-{index}" for index in range(100)]


def start_nearly_full_stores(cluster):
    rows = [
        create_row(key, holders=tuple((index + step) % 5 for step in range(3)), token_ids=[70000] * 4000)
        for index, key in enumerate(KEYS)
    ]
    cluster.create_disks(*([row for row in rows if index in row.holders] for index in range(5)))
    for disk in cluster.disks:
        disk.max_page_count = len(disk.durable_image) // 1024 * 5 // 4
        disk.reserve_page_count = 100
    node = cluster.start_stores(*range(5))[0]
    cluster.world.run_for(5)
    return node


@pytest.mark.extended
@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the background import writes until the stores are full")
def test_background_import_leaves_space_for_new_prompts():
    with UpgradedCluster() as cluster:
        node = start_nearly_full_stores(cluster)
        with expect_symptom():
            assert all(each.log.context.store.is_writable for each in cluster.nodes)
        assert node.create_request("new", record=bytes(20000)).status == "running"
        assert {read_status(node, key) for key in KEYS} == {"completed"}
