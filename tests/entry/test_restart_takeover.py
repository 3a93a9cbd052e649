"""After a restart of all entry nodes, a request's client may resume first. All durations are virtual."""

from stagewire.entry.requests.follower_table import CLIENT_WAIT_S
from tests.support.entry import EntryCluster


def test_restored_request_waits_for_its_client_as_after_the_loss_of_its_driver():
    with EntryCluster().start() as cluster:
        entries = list(cluster.entries)
        cluster.accept_request(entries[0], "request", max_tokens=400)
        for entry in entries:
            entry.process.kill()
        restarted = [cluster.restart_entry(entry) for entry in entries]
        cluster.world.run_for(CLIENT_WAIT_S - 0.5)
        assert not cluster.world.get_events("request_taken_over")
        cluster.wait_until(lambda: cluster.get_finish_events("request"))
        cluster.verify_request(restarted[0], "request")
