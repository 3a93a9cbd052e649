"""An error response is logged with its code and field, and with no text of the caller's."""

import pytest

from tests.support.http_api import API_KEY

TRACEPARENT = f"00-{'a' * 32}-{'b' * 16}-01"


@pytest.mark.parametrize(
    ("path", "body", "expected"),
    [
        ("/v1/completions", {"prompt": "secret", "temperature": "secret"}, (400, "temperature", "/v1/completions")),
        ("/v1/completions", {"prompt": "secret", "my secret": 1}, (400, "...", "/v1/completions")),
        ("/v1/requests/secret/cancel", {}, (404, None, "/v1/requests/{id}/cancel")),
        ("/v1/embeddings", {"input": "secret"}, (404, None, "/v1/embeddings")),
        ("/v1/files/secret-0123", {}, (404, None, "/v1/files...")),
    ],
)
async def test_a_refusal_is_logged(api, path, body, expected):
    response = await api.session.post(path, json=body, headers={"traceparent": TRACEPARENT})
    [event] = api.events
    assert (event["status"], event["field"], event["route"].removeprefix("POST ")) == expected
    assert (event["reason"], event["trace_id"]) == ((await response.json())["error"]["code"], "a" * 32)
    assert "secret" not in str(event) and API_KEY not in str(event)


async def test_repeated_refusals_share_a_line(api):
    for _ in range(20):
        await api.session.post("/v1/completions", json={})
    assert 1 <= len(api.events) < 10
