"""A write that only one member has, and that a search for its key has fenced, never becomes a request."""

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.registers import RowState
from tests.request_log.test_history_merge import reboot_nodes, wait_until_merged
from tests.support.request_log import LogCluster


@pytest.mark.parametrize("new_node_count", [0, 2])
def test_reboot_of_both_members_imports_no_fenced_write(new_node_count):
    with LogCluster().start(2) as cluster:
        writer, fencer = cluster.nodes
        location = writer.run(writer.log.locate_request("key", is_idempotent=True))
        cluster.isolate_nodes(writer)
        with pytest.raises(UnavailableError):
            writer.run(writer.log.create_request(location, b"secret prompt"))
        assert writer.list_row_states(location) == [RowState.RUNNING]
        view = fencer.get_view(location)
        assert fencer.run(fencer.log._proposer.fence_register(view, "key"))
        writer, fencer = reboot_nodes(cluster, [writer, fencer])
        for _ in range(new_node_count):
            cluster.start_node()
        cluster.world.run_for(3)
        cluster.network.heal()
        wait_until_merged(cluster)
        assert writer.get_view(location).is_closed
        assert (writer in cluster.list_members(location)) == (not new_node_count)
        assert writer.read_request(location) is None
