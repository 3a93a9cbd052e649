"""Every entry node serves the same output of a request, and one of them reports its end."""

import pytest

from stagewire.entry.errors import UnavailableError
from stagewire.entry.requests.driver import Driver
from stagewire.model.synthetic import SyntheticBackend
from stagewire.model.synthetic_tokenizer import SyntheticTokenizer
from tests.support.entry import EntryCluster


@pytest.fixture
def numbered_logprobs(monkeypatch):
    """Give each token its index as its logprobs, which the synthetic model does not compute."""
    handle_token = Driver.handle_token
    monkeypatch.setattr(
        Driver, "handle_token", lambda self, token_id, _: handle_token(self, token_id, b"%d" % len(self.state.texts))
    )


@pytest.mark.usefixtures("numbered_logprobs")
@pytest.mark.parametrize("fault", ["kill", "drain", "power_loss", "relay"])
def test_logprobs_stay_with_their_tokens(fault):
    with EntryCluster().start() as cluster:
        entry = cluster.entries[0]
        state = cluster.accept_request(entry, "request", max_tokens=300)
        cluster.world.run_for(2.2)
        if fault == "relay":
            state.subscribe(lambda: None)
            cluster.network.partition([entry.host], [stage.host for stage in cluster.stages])
        elif fault == "power_loss":
            entries = cluster.entries
            for other in entries:
                other.lose_power()
            for other in entries:
                cluster.restart_entry(other)
        else:
            entry.drain() if fault == "drain" else entry.process.kill()
        cluster.world.run_for(20)
        assert cluster.world.get_events("request_taken_over")[0]["token_count"] > 50
        expected = [b"%d" % index for index in range(300)]
        assert all(cluster.find_request(other, "request").logprobs == expected for other in cluster.entries)
        assert state.logprobs == (expected if fault == "relay" else expected[: len(state.texts)])


@pytest.mark.parametrize("driver_count", [1, 3])
@pytest.mark.parametrize("status", ["completed", "cancelled"])
def test_request_is_reported_once(status, driver_count):
    with EntryCluster().start() as cluster:
        reported_states = []
        for entry in cluster.entries:
            entry.node.service.subscribe_finished(reported_states.append)
        for entry in cluster.entries[:driver_count]:
            state = cluster.accept_request(entry, "request", is_idempotent=True, max_tokens=100)
            state.subscribe(lambda: None)
        cluster.world.run_for(0.5)
        if status == "cancelled":
            for entry in cluster.entries[1:]:
                cluster.cancel_request(entry, "request")
        cluster.world.run_for(10)
        (event,), (reported,) = cluster.world.get_events("request_finished"), reported_states
        assert (event["request_id"], event["status"], reported.outcome.status) == (
            state.record.request_id,
            status,
            status,
        )
        token_count = len(cluster.find_request(entry, "request").token_ids)
        assert (event["prompt_tokens"], event["completion_tokens"]) == (27, token_count)
        assert token_count == 100 if status == "completed" else 0 < token_count < 100


def test_clients_of_a_finished_request_share_one_state():
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        entry = cluster.entries[1]
        assert cluster.resume_request(entry, request_id) is cluster.resume_request(entry, request_id)


def test_idempotent_retry_with_another_prompt_resumes_the_stored_request():
    with EntryCluster().start() as cluster:
        first, second = (
            cluster.accept_request(cluster.entries[index], "request", is_idempotent=True, prompt_length=20 + index)
            for index in range(2)
        )
        assert second.record == first.record


@pytest.mark.parametrize("max_tokens", [1, 2000])
def test_records_with_one_key_and_different_content_are_not_merged(max_tokens):
    with EntryCluster().start(entry_count=4) as cluster:
        cluster.world.run_for(2)
        cluster.isolate_machines(*cluster.entries[2:])
        cluster.world.run_for(5)
        states = [
            cluster.accept_request(
                cluster.entries[index], "request", is_idempotent=True, prompt_length=20 + index, max_tokens=max_tokens
            )
            for index in (0, 2)
        ]
        for state in states:
            state.subscribe(lambda: None)
        cluster.world.run_for(1)
        cluster.network.heal()
        cluster.wait_until(lambda: all(state.outcome for state in states))
        cluster.world.run_for(10)  # The sides find each other.
        assert states[0].texts != states[1].texts
        for state in states:
            assert state.texts == cluster.generate_reference(state.record.request_id).texts
            for entry in cluster.entries:
                cluster.verify_request(entry, state.record.request_id)
                assert cluster.resume_with_prompt(entry, state, 0).texts == state.texts
        for entry in cluster.entries:  # Without a digest, the client's tokens may belong to either.
            with pytest.raises(UnavailableError):
                entry.process.run_until_complete(entry.node.service.resume_request("request", "principal", 0))


class FailingTokenizer(SyntheticTokenizer):
    def decode_token(self, token_id):
        raise ValueError(token_id)


class FailingBackend(SyntheticBackend):
    def load_tokenizer(self):
        return FailingTokenizer()


def test_detokenizer_exception_fails_the_request():
    with EntryCluster().start() as cluster:
        (request_id,) = cluster.complete_requests(1)
        cluster.create_backend = lambda process: FailingBackend(cluster.config.model)
        entry = cluster.restart_entry(cluster.entries[0])
        cluster.world.run_for(2)
        state = cluster.accept_request(entry, "request")
        cluster.wait_until(lambda: state.outcome)
        states = state, cluster.find_request(cluster.entries[0], "request"), cluster.find_request(entry, request_id)
        assert [state.outcome.error_code for state in states] == ["generation_failed"] * 3
