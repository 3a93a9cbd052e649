"""The log holds token ids, which only the tokenizer of the request's own model turns into the right text."""

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.model.synthetic import SyntheticBackend, SyntheticTokenizer
from tests.support.entry import EntryCluster, create_record


class OtherTokenizer(SyntheticTokenizer):
    def decode_token(self, token_id):
        return " other"


class OtherBackend(SyntheticBackend):
    def __init__(self, config):
        super().__init__(config)
        self.fingerprint = "other"

    def shares_tokenizer(self, fingerprint):
        return fingerprint == self.fingerprint

    def load_tokenizer(self):
        return OtherTokenizer()


def restart_with_other_model(cluster, entries):
    cluster.create_backend = lambda process: OtherBackend(cluster.config.model)
    restarted = [cluster.restart_entry(entry) for entry in entries]
    cluster.world.run_for(0.5)
    return restarted


@pytest.mark.parametrize("max_tokens", [3, 400])
def test_node_with_another_tokenizer_refuses_to_serve_the_text(max_tokens):
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        state = cluster.accept_request(entry, "request", max_tokens=max_tokens)
        (other,) = restart_with_other_model(cluster, cluster.entries[2:])
        for call in (cluster.find_request, cluster.resume_request):
            with pytest.raises(UnavailableError, match="fingerprint"):
                call(other, "request")
        cluster.wait_until(lambda: state.outcome)
        cluster.verify_request(entry, "request")


def test_request_that_no_entry_node_can_decode_ends_with_an_error():
    with EntryCluster(stall_timeout_s=5).start() as cluster:
        cluster.accept_request(cluster.entries[0], "request", max_tokens=400, stop=("other",))
        cluster.world.run_for(2)
        entry, *_ = restart_with_other_model(cluster, cluster.entries)
        cluster.world.run_for(15)
        state = cluster.resume_request(entry, "request")
        assert (state.outcome.error_code, state.texts) == ("stage_unavailable", [])


def test_paused_requests_of_another_model_do_not_prevent_a_takeover():
    with EntryCluster().start() as cluster:
        entry, *others = cluster.entries
        for index, other in enumerate(others):
            other.node.models[0].backend.shares_tokenizer = lambda fingerprint: True
            record = create_record(f"paused-{index}", fingerprint="without-pipeline")
            other.process.run_until_complete(other.node.service.submit_request(record, is_idempotent=False))
        state = cluster.accept_request(entry, "request")
        state.subscribe(lambda: None)
        cluster.network.partition([entry.host], [stage.host for stage in cluster.stages])
        cluster.wait_until(lambda: state.outcome, 10)
        assert state.status == "completed"
