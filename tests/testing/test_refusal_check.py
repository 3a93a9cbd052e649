import pytest

from stagewire.testing.checks import find_refusal_violations
from stagewire.testing.history import StreamRecord


@pytest.mark.parametrize(
    ("error_code", "failing_ids", "violation_count"),
    [("generation_failed", ["request"], 0), ("generation_failed", [], 1), ("stage_unavailable", ["request"], 1)],
)
def test_only_a_request_that_made_a_pipeline_raise_may_fail_early_in_an_outage(
    error_code, failing_ids, violation_count
):
    stream = StreamRecord(
        body={}, sent_at=0.0, request_id="request", outcome="failed", error_code=error_code, ended_at=5.0
    )
    assert len(find_refusal_violations([stream], [(2.0, 9.0)], 60.0, failing_ids)) == violation_count
