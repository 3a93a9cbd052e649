"""The last store is needed while a stopped one may have missed a DELETE. All durations are virtual."""

import pytest

from tests.support.known_bugs import KnownBugError, expect_symptom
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


@pytest.mark.xfail(strict=True, raises=KnownBugError, reason="the last drain waits only until the request's expiry")
def test_store_that_returns_after_the_last_drain_and_the_expiry_serves_no_deleted_request():
    with LogCluster(retention_s=10) as cluster:
        *drained, stopped = cluster.start().nodes
        request = stopped.complete_request("key", lifetime_s=10)
        cluster.world.run_for(1)
        stopped.lose_power()
        drained[0].run(drained[0].log.erase_request(request))
        for node in drained:
            cluster.drain_node(node)
        cluster.world.run_for(20)
        stopped, _ = cluster.restart_node(stopped), cluster.start_node()
        cluster.world.run_for(1)
        for node in drained:
            stopped.run(stopped.log.forget_store(node.address))
        served = stopped.read_request(request)
        with expect_symptom():
            assert served.status == "erased"
