"""Send one request through the client, and record all that comes back."""

import asyncio
import time
from collections.abc import Sequence
from typing import Any

from stagewire.client import AsyncClient, ClientError, ProtocolError, StatusError, StreamError, TokenStream
from stagewire.testing.checks import MAX_STALL_S
from stagewire.testing.history import UNAVAILABLE_STATUS, StreamRecord

LOOKUP_TIMEOUT_S = 10.0
AUDIT_RETRY_INTERVAL_S = 0.5


def send_requests(
    entry_urls: Sequence[str], api_key: str | None, bodies: Sequence[dict[str, Any]]
) -> list[StreamRecord]:
    """Send `bodies` at once, and return when every stream has ended and has been looked up."""

    async def send_request(client: AsyncClient, body: dict[str, Any]) -> StreamRecord:
        await record_stream(client, record := StreamRecord(body, time.time()))
        if record.request_id:
            await audit_request(client, record, time.monotonic() + LOOKUP_TIMEOUT_S)
        return record

    async def send_all() -> list[StreamRecord]:
        async with AsyncClient(entry_urls, api_key) as client:
            model_id = await client.get_model_id()
            return await asyncio.gather(*(send_request(client, {"model": model_id, **body}) for body in bodies))

    return asyncio.run(send_all())


async def record_stream(client: AsyncClient, record: StreamRecord, accepted: asyncio.Event | None = None) -> None:
    """Send `record.body`, and fill in `record` as tokens arrive. Cancellation leaves it `unfinished`."""
    stream = client.stream_tokens(record.body)
    record.connections = stream.events.connections
    try:
        async with stream:
            record.accepted_at, record.request_id = time.time(), stream.request_id
            if accepted:
                accepted.set()
            await _record_tokens(stream, record)
    except ClientError as error:
        _record_error(error, record)
    finally:
        record.ended_at, record.is_provisional = time.time(), stream.is_provisional
        record.not_found_at = min(stream.events.not_found_times.values(), default=record.not_found_at)


async def audit_request(client: AsyncClient, record: StreamRecord, retry_deadline: float) -> None:
    """Record the final status of an ended request. Repeat a failed lookup until the monotonic `retry_deadline`.

    If the node that sent a provisional end is lost, another runs the request again, so its status follows later.
    """
    while True:
        status = await look_up_request(client, record)
        record.final_status = status or UNAVAILABLE_STATUS
        if status is None:
            is_pending = record.not_found_at is None and time.monotonic() < retry_deadline
        else:
            is_pending = status == "running" and record.is_provisional and time.time() < record.ended_at + MAX_STALL_S
        if not is_pending:
            return
        await asyncio.sleep(AUDIT_RETRY_INTERVAL_S)


async def look_up_request(client: AsyncClient, record: StreamRecord) -> str | None:
    """Record what the request log says about an accepted request. Return its status, if any entry node can tell."""
    assert record.request_id is not None
    try:
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            state = await client.get_request(record.request_id)
    except (ClientError, TimeoutError) as error:
        if isinstance(error, StatusError) and error.status == 404:
            record.not_found_at = time.time()
        return None
    if record.recorded_on is None:
        record.recorded_on = state["recorded_on"]
    if state["pipeline"] is not None and not record.ended_at:
        record.pipelines.append((time.time(), state["pipeline"]))
    if state["status"] == "completed":
        record.stored_text = state["text"]
    return str(state["status"])


async def _record_tokens(stream: TokenStream, record: StreamRecord) -> None:
    while tokens := await stream.read_tokens():
        now = time.time()
        for token_index, text in tokens:
            record.token_indexes.append(token_index)
            record.token_times.append(now)
            record.texts.append(text)
    record.outcome, record.finish_reason, record.final_text = "completed", stream.finish_reason, stream.final_text
    if usage := stream.usage:
        record.prompt_tokens = usage.prompt_tokens
        record.cached_tokens = usage.prompt_tokens_details.cached_tokens if usage.prompt_tokens_details else 0


def _record_error(error: ClientError, record: StreamRecord) -> None:
    record.error_message = str(error)
    if isinstance(error, StreamError):
        record.outcome, record.error_code = "failed", error.code
    elif isinstance(error, ProtocolError):
        record.outcome = "protocol_error"
    elif isinstance(error, StatusError):
        record.outcome, record.error_code, record.http_status = "lost", error.code, error.status
    if record.accepted_at is None:
        record.outcome = "rejected"
