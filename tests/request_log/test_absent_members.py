"""The last store is needed while a stopped one may have missed a DELETE. All durations are virtual."""

import pytest

from tests.support.request_log import LogCluster


def stop_node(cluster, node, has_signal):
    if has_signal:
        node.process.run(lambda: node.log.begin_drain(may_return=True))
        cluster.world.run_for(2)
    node.process.kill()


@pytest.mark.parametrize("has_signal", [False, True])
@pytest.mark.parametrize("last_node", ["original", "restarted", "later"])
def test_last_store_drains_only_after_a_stopped_one_has_erased_the_deleted_request(last_node, has_signal):
    with LogCluster() as cluster:
        last, other, stopped = cluster.start().nodes
        request = last.complete_request("key")
        cluster.world.run_for(1)
        stop_node(cluster, stopped, has_signal)
        last.run(last.log.erase_request(request))
        cluster.drain_node(other)
        cluster.world.run_for(1)
        if last_node == "restarted":
            last = cluster.restart_node(last)
        elif last_node == "later":  # It has never met the stopped store.
            last, previous = cluster.start_node(), last
            cluster.wait_until_stable()
            cluster.drain_node(previous)
        cluster.world.run_for(5)
        last.process.run(last.log.begin_drain)
        cluster.world.run_for(5)
        assert stopped.address in (last.run(last.log.describe_handover()) or "")
        stopped = cluster.restart_node(stopped)
        cluster.wait_until(lambda: last.run(last.log.describe_handover()) is None)
        cluster.world.run_for(2)
        assert b"decided record" not in stopped.disk.durable_image


def test_last_store_does_not_wait_for_drained_stores():
    with LogCluster() as cluster:
        last, *others = cluster.start().nodes
        last.run(last.log.erase_request(last.complete_request("key")))
        for node in (*others, last):
            cluster.drain_node(node, timeout_s=5)
