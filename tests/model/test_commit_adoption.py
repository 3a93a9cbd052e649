"""The commit follower runs in a critical task, so its exception would end the node."""

from unittest.mock import Mock

import pytest

from stagewire.config import ModelConfig
from stagewire.node import commit_follower


@pytest.mark.parametrize("error_type", [ConnectionError, RuntimeError])
async def test_failed_download_of_the_served_commit_is_logged(monkeypatch, error_type):
    monkeypatch.setattr(commit_follower, "create_backend", Mock(side_effect=error_type("no reply")))
    node, served = Mock(), commit_follower.ServedCommit(2, 1, "new", "digest")
    assert await commit_follower._adopt_commit(node, ModelConfig(name="owner/model"), served, "old") is None
    node.environment.log.write_event.assert_called_once_with("model_commit_failed", commit="new", detail="no reply")
    node.control.drain_requested.set.assert_not_called()
