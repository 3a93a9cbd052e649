"""Stage 0 announces its wiring once for each connection, so an entry node must keep it. Durations are virtual."""

import pytest


def test_pipeline_is_usable_after_membership_briefly_forgot_its_first_stage(cluster, monkeypatch):
    entry = cluster.start().entries[0]
    dispatcher = entry.node.dispatcher
    (view,) = dispatcher.views.values()
    view.received_at -= 700  # As after a suspension, before the dispatcher's tick has run.
    with monkeypatch.context() as patch:
        patch.setattr(dispatcher.system.membership, "get_member", lambda _: None)
        entry.process.run(dispatcher._renew_attempts)
    cluster.wait_until(lambda: cluster.is_ready(1), 10)


@pytest.mark.extended
def test_view_is_deleted_once_membership_has_forgotten_its_dead_first_stage(cluster, monkeypatch):
    dispatcher = cluster.start().entries[0].node.dispatcher
    cluster.find_holder(0, 0).process.kill()
    monkeypatch.setattr(dispatcher.system.membership, "get_member", lambda _: None)
    cluster.wait_until(lambda: not dispatcher.views, 70)
