"""What a stage node concludes from the records of entry nodes that have stopped."""

from unittest.mock import Mock

import pytest

from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ROLE
from stagewire.placement import peers


@pytest.mark.parametrize(
    ("changes", "may_have_requests"),
    [
        ([], False),
        ([(0, "model", "stage")], True),
        ([(0, "other-model", "alive")], False),
        ([(0, "model", "idle"), (0, "model", "idle")], False),
        ([(0, "model", "idle"), (1, "model", "busy")], True),
        ([(0, "model", "busy"), (1, "model", "idle")], True),
        ([(0, "model", "busy"), (30, "model", "idle")], False),
    ],
)
def test_stopped_entry_nodes_may_have_requests_unless_a_later_one_was_idle(monkeypatch, changes, may_have_requests):
    monkeypatch.setattr(peers, "parse_advertisement", lambda tags: Mock(model_digest=tags["digest"]))
    membership = Mock()
    directory = peers.PeerDirectory(membership, Mock(), "model", 2)
    (handle_change,) = membership.subscribe.call_args.args
    for index, (time_s, digest, state) in enumerate(changes):
        membership.environment.clock.now.return_value = time_s
        tags = {"digest": digest} | ({peers.IDLE_TAG: "2.00"} if state == "idle" else {})
        status = MemberStatus.ALIVE if state in ("alive", "stage") else MemberStatus.LEFT
        role = STAGE_ROLE if state == "stage" else ENTRY_ROLE
        handle_change(None, MemberRecord(f"entry-{index}", f"host-{index}:7000", role, status=status, tags=tags))
    assert directory.may_have_requests == may_have_requests
