"""`stagewire drain` of an entry node waits for its attached streams. SIGTERM does not."""

import pytest

from stagewire.entry.drain import STREAM_DRAIN_TIMEOUT_S
from tests.support.entry import EntryCluster

SLOW_TOKEN_COUNT = 180  # 54 s.


def start_drain(cluster, token_count=SLOW_TOKEN_COUNT):
    """Return the draining node, and the state of its client, which cannot resume."""
    for stage in cluster.stages:
        stage.slow_down(20)
    entry = cluster.entries[0]
    state = cluster.accept_request(entry, "request", max_tokens=token_count)
    state.subscribe(lambda: None)
    cluster.wait_until(lambda: state.token_ids)
    entry.drain(is_command=True)
    return entry, state


@pytest.mark.parametrize("entry_count", [3, pytest.param(4, marks=[pytest.mark.extended, pytest.mark.simulations])])
def test_the_command_waits_for_a_stream(entry_count):
    with EntryCluster().start(entry_count=entry_count) as cluster:
        entry, state = start_drain(cluster)
        cluster.world.run_for(2 * STREAM_DRAIN_TIMEOUT_S)
        assert entry.node.check_health() == "draining" and "1 left" in entry.node.service.drain_delay_reason
        cluster.wait_until(lambda: entry.has_drained)
        assert state.status == "completed" and not state.is_detached and not state.is_provisional
        cluster.verify_request(cluster.entries[0], "request")


@pytest.mark.parametrize("timeout_s", [2.0, None])
def test_a_timeout_or_sigterm_ends_the_wait(timeout_s):
    with EntryCluster().start() as cluster:
        entry, state = start_drain(cluster)
        cluster.world.run_for(3)
        started_at = cluster.world.now
        entry.drain() if timeout_s is None else entry.process.run(entry.node.control.limit_stream_wait, timeout_s)
        cluster.wait_until(lambda: state.is_detached)
        assert cluster.world.now - started_at == pytest.approx(timeout_s or STREAM_DRAIN_TIMEOUT_S, abs=0.1)
        cluster.wait_until(lambda: entry.has_drained, 3)
        cluster.wait_until(lambda: cluster.get_finish_events("request"))
        cluster.verify_request(cluster.entries[0], "request")


@pytest.mark.parametrize("is_replaced", [True, False])
def test_the_command_waits_for_a_stalled_stream_until_its_outcome(is_replaced):
    with EntryCluster(stall_timeout_s=10).start() as cluster:
        entry, state = start_drain(cluster, 20)
        cluster.find_holder(0, 1).process.kill()
        cluster.world.run_for(6)
        if is_replaced:
            cluster.start_stage(1, 0)
        cluster.wait_until(lambda: entry.has_drained)
        assert state.outcome.error_code == (None if is_replaced else "stage_unavailable") and not state.is_detached
