"""A repair or a reset of the database may drop a group's state while its import runs."""

from tests.support.request_log import LogCluster


def test_import_ends_if_the_store_has_lost_the_group_state_and_cannot_save_it_again():
    with LogCluster().start() as cluster:
        node = cluster.nodes[0]
        request = node.complete_request("key")
        cluster.world.run_for(1)
        importer, rows = node.log._segment_importer, node.log.context.rows
        importer._running_groups.add(request.group_id)
        node.disk.damage_rows("DELETE FROM groups")
        node.run(rows.load_rows())
        node.disk.is_unreadable = True
        node.run(importer._import_group(request.group_id))
        assert request.group_id not in rows.groups and not importer._running_groups
