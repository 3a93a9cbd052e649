"""A 429 names its cause. Durations are virtual."""

import pytest

from stagewire.entry.scheduler import reservation, settings


@pytest.mark.extended
def test_refusal_names_the_first_stage_that_did_not_receive_the_prompt(cluster, monkeypatch):
    def record_refusal(reason, *arguments, create_refusal=reservation.create_refusal):
        reasons.append(reason)
        return create_refusal(reason, *arguments)

    reasons = []
    monkeypatch.setattr(reservation, "create_refusal", record_refusal)
    entry = cluster.start().entries[0]
    monkeypatch.setattr(entry.node.dispatcher, "send", lambda *_: None)  # A lost packet blocks the whole connection.
    cluster.submit_request(entry=entry)
    cluster.wait_until(lambda: reasons, settings.MAX_ADMISSION_WAIT_S + 0.1)
    assert reasons[0].startswith("stage 0 of pipeline 0 did not acknowledge the prompt")
