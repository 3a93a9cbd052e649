"""Requests while no entry node answers `/health` with 200."""

import asyncio
import contextlib
import json
from types import SimpleNamespace

import pytest

from stagewire.api.health import build_health_body
from stagewire.client import AsyncClient, StatusError, UnreachableError, http_call, liveness, retry
from stagewire.client.entry_monitor import Health
from stagewire.client.submission_retry import SubmissionRetry
from tests.support.scripted_entry import ALL_FRAMES, TEXTS, serve_scripts


def create_health_response(reason, *, is_ready):
    summary = SimpleNamespace(ready=is_ready, reason=None)
    return {"status": 503, "text": json.dumps(build_health_body(reason, lambda: [summary]))}


async def test_stream_leaves_a_cut_off_node_for_its_only_peer():
    async with serve_scripts([*ALL_FRAMES[:3], "unhealthy"]) as entries, AsyncClient(entries.urls) as client:
        entries.health_response = create_health_response("insufficient_entry_nodes", is_ready=True)
        assert await asyncio.wait_for(client.stream_completion("prompt").read_text(), 10) == "".join(TEXTS)


async def test_call_leaves_a_cut_off_node_for_its_only_peer():
    async with serve_scripts(["unhealthy"]) as entries, AsyncClient(entries.urls) as client:
        entries.health_response = create_health_response("insufficient_entry_nodes", is_ready=True)
        response = await asyncio.wait_for(client.send_request("POST", "/v1/completions", b"{}"), 10)
    assert response.body == b"".join(ALL_FRAMES)


@pytest.mark.parametrize(("reason", "is_ready"), [("draining", True), ("insufficient_entry_nodes", False)])
def test_node_that_cannot_resume_reports_no_ready_pipeline(reason, is_ready):
    assert "pipeline_status" not in create_health_response(reason, is_ready=is_ready)["text"]


async def test_gateway_error_for_a_probe_does_not_renew_the_timeout(monkeypatch):
    monkeypatch.setattr(http_call, "CALL_TIMEOUT_S", 0.1)
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 0.01)
    async with serve_scripts(["hang"], entry_count=1) as entries:
        entries.health_response = {"status": 502}
        async with AsyncClient(entries.urls, resume_timeout_s=0.1) as client:
            with pytest.raises(UnreachableError):
                await asyncio.wait_for(client.send_request("POST", "/v1/completions", b"{}"), 10)


@pytest.mark.parametrize(("status", "expected_count"), [(503, 4), (502, 10)])
async def test_only_the_loss_of_a_live_node_restarts_the_resume_timeout(monkeypatch, status, expected_count):
    """Each attempt takes 50 s, during which its node answers probes. The tenth succeeds."""
    submission, statuses = SubmissionRetry(120.0), []
    monkeypatch.setattr(retry, "monotonic", lambda: 50.0 * len(statuses))

    async def read_body():
        return b'{"error": {"message": "refused", "code": "draining"}}'

    async def send_request(request):
        submission.record_liveness()
        statuses.append(status if statuses else 502)
        return SimpleNamespace(status=statuses[-1], headers={}, read=read_body)

    async def send_attempt():
        response = await submission.observe_request(None, send_request)
        if len(statuses) < 10:
            raise StatusError(response.status, {}, b"")

    with contextlib.suppress(UnreachableError):
        await submission.repeat_call(send_attempt)
    assert len(statuses) == expected_count


@pytest.mark.extended
@pytest.mark.parametrize(
    ("is_streaming", "health"), [(True, Health.HEALTHY), (True, Health.UNREACHABLE), (False, Health.UNREACHABLE)]
)
async def test_refusal_is_not_repeated_because_of_a_silent_node(is_streaming, health):
    async with serve_scripts() as entries, AsyncClient(entries.urls) as client:
        entries.storing_hosts, entries.host_states = [], {entries.urls[0].removeprefix("http://"): "freeze"}
        client._get_pool().entries[0].health = health
        if is_streaming:
            call = client.stream_completion("prompt").read_text()
        else:
            call = client.send_request("POST", "/v1/completions", b"{}")
        with pytest.raises(StatusError, match="503"):
            await asyncio.wait_for(call, 20)
