"""The Hub commit that a new node without `model.revision` selects. Each model's digest equals its commit here."""

import pytest

from stagewire.membership import MemberRecord
from stagewire.node.commit_follower import COMMIT_TAG, select_commit


def create_record(role, commit, previous_commit=None, name="name"):
    tags = {"model": commit, COMMIT_TAG: f"{name} {commit}"}
    return MemberRecord(
        "id", "address", role, tags=tags | ({"previous_model": previous_commit} if previous_commit else {})
    )


@pytest.mark.parametrize(
    ("local", "others", "expected"),
    [
        (("stage", "new"), [("entry", "old")], "old"),
        (("stage", "old"), [("entry", "new", "old"), ("stage", "new"), ("stage", "new")], "old"),
        (("stage", "new"), [("entry", "new", "old"), ("stage", "old"), ("stage", "old")], "new"),
        (("stage", "newest"), [("entry", "other", "old", "other"), ("stage", "old")], "old"),
        (("entry", "new"), [("entry", "new"), ("stage", "old")], "old"),
        (("entry", "new", "old"), [("entry", "old"), ("stage", "old")], "new"),
        (("entry", "new"), [("stage", "other", None, "other")], "new"),
    ],
)
def test_selected_commit(local, others, expected):
    records = [create_record(*arguments) for arguments in (local, *others)]
    assert select_commit(records, records[0], records[0].tags[COMMIT_TAG]).commit == expected
