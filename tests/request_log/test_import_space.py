"""The import from formats 1 to 3 makes five copies of three, on disks that have no room for them."""

import pytest

from tests.support.old_formats import count_old_rows
from tests.support.upgrades import UpgradedCluster, create_row, read_request, read_status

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


def test_background_import_leaves_space_for_new_prompts_and_ends_after_the_retention():
    with UpgradedCluster(retention_s=15.0) as cluster:
        node = start_nearly_full_stores(cluster)
        assert all(each.log.context.store.is_writable for each in cluster.nodes)
        assert all(map(count_old_rows, cluster.disks))
        assert node.create_request("new", record=bytes(20000)).status == "running"
        assert read_status(node, KEYS[0]) == "completed"
        cluster.wait_for_import()


@pytest.mark.extended
def test_every_old_answer_is_readable_without_space_for_its_import():
    with UpgradedCluster() as cluster:
        node = start_nearly_full_stores(cluster)
        assert {read_status(node, key) for key in KEYS} == {"completed"}
        assert all(each.log.context.store.is_writable for each in cluster.nodes)


def test_delete_of_an_answer_without_a_register_erases_its_old_rows():
    with UpgradedCluster() as cluster:
        node = start_nearly_full_stores(cluster)
        node.run(node.log.erase_request(read_request(node, KEYS[0])))
        query = f"SELECT 1 FROM requests WHERE request_id = '{KEYS[0]}'"
        assert not any(disk.query_durable_rows(query) for disk in cluster.disks)
        assert {read_status(each, KEYS[0]) for each in cluster.nodes} == {"erased"}
