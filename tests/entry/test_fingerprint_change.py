"""All nodes restart with the same tokenizer and another fingerprint, as after an upgrade of the arithmetic."""

import pytest

from stagewire.model.synthetic import SyntheticBackend
from tests.support.entry import EntryCluster
from tests.support.known_bugs import KnownBugError, expect_symptom


class UpgradedBackend(SyntheticBackend):
    def __init__(self, config):
        super().__init__(config)
        self.fingerprint += "/upgraded"

    def shares_tokenizer(self, fingerprint):
        return True


@pytest.mark.extended
@pytest.mark.parametrize(
    "max_tokens",
    [
        3,
        pytest.param(
            400,
            marks=pytest.mark.xfail(
                strict=True, raises=KnownBugError, reason="an unfinished request ends with stage_unavailable"
            ),
        ),
    ],
)
def test_request_has_its_whole_answer_after_a_fingerprint_change(max_tokens):
    with EntryCluster(stall_timeout_s=5).start() as cluster:
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=max_tokens)
        cluster.wait_until(lambda: state.outcome or len(state.token_ids) > 20)
        cluster.create_backend = lambda process: UpgradedBackend(cluster.config.model)
        for stage in cluster.stages:
            stage.process.kill()
            cluster.start_stage()
        entry, *_ = map(cluster.restart_entry, cluster.entries)
        cluster.world.run_for(15)
        state = cluster.resume_request(entry, "request")
        cluster.wait_until(lambda: state.outcome)
        with expect_symptom():
            assert state.outcome.error_code != "stage_unavailable"
        cluster.verify_request(entry, "request")
