"""Send one request through the client, and record all that comes back."""

import asyncio
import contextlib
import time
from collections.abc import Sequence
from typing import Any

import msgspec

from stagewire.client import AsyncClient, ClientError, ProtocolError, StatusError, StreamError, TokenStream
from stagewire.client.event_stream import EventStream
from stagewire.client.events import ServerEvent
from stagewire.client.token_stream import Token
from stagewire.testing.checks import MAX_STALL_S, RESUME_DEADLINE_S
from stagewire.testing.history import FINAL_STATUSES, UNAVAILABLE_STATUS, StreamRecord, ToolCall

LOOKUP_TIMEOUT_S = 10.0
AUDIT_RETRY_INTERVAL_S = 0.5
DELETION_READ_TIMEOUT_S = 2.0  # An entry node may be gone for good.


class _RecordingStream(TokenStream):
    """It also records the reasoning and the tool calls, which a token's text omits."""

    def __init__(self, events: EventStream, record: StreamRecord) -> None:
        super().__init__(events)
        self._record = record
        self._calls = record.tool_calls = list[ToolCall]()

    def _decode_event(self, event: ServerEvent) -> Token | None:
        token = super()._decode_event(event)
        if b'"reasoning_content"' in event.data or b'"tool_calls"' in event.data:
            for choice in msgspec.json.decode(event.data).get("choices", ()):
                self._record_delta(choice.get("delta") or {})
        return token

    def _record_delta(self, delta: dict[str, Any]) -> None:
        self._record.reasoning += delta.get("reasoning_content") or ""
        for item in delta.get("tool_calls") or ():
            self._calls += (ToolCall() for _ in range(len(self._calls), item["index"] + 1))
            call, function = self._calls[item["index"]], item["function"]
            call.name += function.get("name", "")
            call.arguments += function.get("arguments", "")


def send_requests(
    entry_urls: Sequence[str], api_key: str | None, bodies: Sequence[dict[str, Any]]
) -> list[StreamRecord]:
    """Send `bodies` at once, and return when every stream has ended and has been looked up."""

    async def send_request(client: AsyncClient, body: dict[str, Any]) -> StreamRecord:
        await record_stream(client, record := StreamRecord(body, time.time()))
        if record.request_id:
            now = time.monotonic()
            await audit_request(client, record, now + LOOKUP_TIMEOUT_S, now + RESUME_DEADLINE_S)
        return record

    async def send_all() -> list[StreamRecord]:
        async with AsyncClient(entry_urls, api_key) as client:
            model_id = await client.get_model_id()
            return await asyncio.gather(*(send_request(client, {"model": model_id, **body}) for body in bodies))

    return asyncio.run(send_all())


async def record_stream(client: AsyncClient, record: StreamRecord, accepted: asyncio.Event | None = None) -> None:
    """Send `record.body`, and fill in `record` as tokens arrive. Cancellation leaves it `unfinished`."""
    stream = _RecordingStream(client.stream_tokens(record.body).events, record)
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


async def audit_request(
    client: AsyncClient, record: StreamRecord, retry_deadline: float, outcome_deadline: float = 0.0
) -> None:
    """Record the final status of an ended request. Repeat a failed lookup until the monotonic `retry_deadline`.

    If the node that sent a provisional end is lost, another runs the request again, so its status follows later.
    Wait for that until the monotonic `outcome_deadline`, and for as long as the request gains tokens.
    """
    progress_at, token_count = record.ended_at, None
    while True:
        state = await look_up_request(client, record)
        record.final_status, record.audited_at = state["status"] if state else UNAVAILABLE_STATUS, time.time()
        if state is None:
            is_pending = record.not_found_at is None and time.monotonic() < retry_deadline
        else:
            record.final_error_code = (state.get("error") or {}).get("code")
            count = state.get("token_count", 0)
            if token_count is not None and count > token_count:
                progress_at = time.time()
            token_count = max(count, token_count or 0)
            may_end = time.time() < progress_at + MAX_STALL_S or time.monotonic() < outcome_deadline
            is_pending = record.final_status not in FINAL_STATUSES and record.is_provisional and may_end
        if not is_pending:
            return
        await asyncio.sleep(AUDIT_RETRY_INTERVAL_S)


async def audit_deletion(client: AsyncClient, readers: Sequence[AsyncClient], record: StreamRecord) -> None:
    """Delete an ended request, and record whether one of `readers` is still served it."""
    request_id = record.request_id
    assert request_id is not None

    async def read_status(reader: AsyncClient) -> None:
        with contextlib.suppress(ClientError):
            record.status_after_delete = (await reader.get_request(request_id))["status"]

    with contextlib.suppress(ClientError, TimeoutError):
        async with asyncio.timeout(LOOKUP_TIMEOUT_S):
            await client.delete_request(request_id)
        record.is_deleted = True
        async with asyncio.timeout(DELETION_READ_TIMEOUT_S):
            await asyncio.gather(*map(read_status, readers))


async def look_up_request(client: AsyncClient, record: StreamRecord) -> dict[str, Any] | None:
    """Record what the request log says about an accepted request. Return that, if any entry node can tell."""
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
    return state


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
