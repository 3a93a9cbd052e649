"""Delivers a request's output to one client, as an event stream or when the request ends."""

import asyncio
import functools
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from itertools import starmap
from time import monotonic

from aiohttp import HttpVersion11, web

from stagewire.api.errors import InvalidRequestError
from stagewire.api.formats.interface import OutputFormat
from stagewire.api.latency import RequestTimer
from stagewire.api.response_budget import SMALL_RESPONSE_BYTES, ResponseBudget, write_slices
from stagewire.api.resume_state import ResumeStateSigner
from stagewire.api.sse import DIGEST_HEADER, KEEP_ALIVE_FRAME, KEEP_ALIVE_INTERVAL_S, SSE_HEADERS, ChunkedResponse
from stagewire.entry.records import Outcome
from stagewire.entry.requests.request_state import RequestState, StreamCursor

MAX_TOKENS_PER_WRITE = 128
_TOKEN_BYTES = 128  # An id, a text and their list elements.
_PROMPT_TOKEN_BYTES = 40
_PRESENTATION_COPY_COUNT = 3  # Encoded, decoded, and in a format's result.


class RequestDetachedError(ConnectionError):
    """This node stopped serving the request. The connection is reset, so that the client resumes on another node."""


class FlushQueue:
    """Flushes each changed stream once per loop iteration.

    A socket write costs more than the rest of a token's path. When the node falls behind, several tokens of a stream
    arrive in one iteration and share a write, so it catches up.
    """

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._streams: dict[SseWriter, None] = {}

    def add_stream(self, stream: "SseWriter") -> None:
        if not self._streams:
            self._loop.call_soon(self._flush_streams)
        self._streams[stream] = None

    def _flush_streams(self) -> None:
        streams, self._streams = self._streams, {}
        for stream in streams:
            stream.flush_tokens()


class SseWriter:
    """Writes tokens directly to the transport, with no task switch.

    The handler's task wakes only for keep-alives, back-pressure and the ending. There is no queue: the cursor of a
    slow reader stops advancing until the transport's buffer drains.
    """

    def __init__(
        self,
        request: web.Request,
        state: RequestState,
        output_format: OutputFormat,
        last_event_id: int | None,
        timer: RequestTimer,
        signer: ResumeStateSigner | None,
        budget: ResponseBudget,
    ) -> None:
        if request.transport is None:
            raise ConnectionResetError("The client disconnected")
        self._request = request
        self._transport = request.transport
        self._protocol = request.protocol
        self._state = state
        self._format = output_format
        self._render_token = output_format.render_token
        self._cursor = StreamCursor(state, last_event_id)
        self._timer = timer
        self._signer = signer
        self._budget = budget
        self._update_held_bytes: Callable[[], None] | None = None  # While the handler waits for the reader.
        self._wakeup = asyncio.Event()
        self._written_at = monotonic()

    async def send_response(
        self, flush_queue: FlushQueue, digest_header: str, items_frame: bytes = b""
    ) -> web.StreamResponse:
        headers = {**SSE_HEADERS, "X-Request-Id": self._state.record.request_id, DIGEST_HEADER: digest_header}
        response = ChunkedResponse(headers=headers)
        await response.prepare(self._request)
        schedule_flush = functools.partial(flush_queue.add_stream, self)
        self._state.subscribe(schedule_flush)
        try:
            await self._send_chunk(_encode_chunk(items_frame + self._format.render_opening()))
            outcome = await self._stream_until_outcome()
        finally:
            self._state.unsubscribe(schedule_flush)
        ending = self._format.render_ending(outcome)
        if len(ending) > SMALL_RESPONSE_BYTES:
            chunk, ending = _encode_chunk(ending), b""
            await self._send_chunk(chunk)
        with self._wait_for_reader(len(ending)):
            await response.write_eof(ending)
        return response

    async def _send_chunk(self, chunk: bytes) -> None:
        with self._wait_for_reader(len(chunk)):
            await write_slices(self._request, chunk)

    @contextmanager
    def _wait_for_reader(self, byte_count: int) -> Iterator[None]:
        """Write no token during the block. Count `byte_count` and the request's growing state against the budget."""
        with self._budget.hold_bytes(self._request, byte_count + estimate_state_bytes(self._state)) as set_byte_count:
            self._update_held_bytes = lambda: set_byte_count(byte_count + estimate_state_bytes(self._state))
            try:
                yield
            finally:
                self._update_held_bytes = None

    async def _stream_until_outcome(self) -> Outcome:
        loop = asyncio.get_running_loop()
        while True:
            self._wakeup.clear()
            self.flush_tokens()
            if self._state.is_detached and self._state.outcome is None:
                raise RequestDetachedError
            if self._protocol.writing_paused:
                with self._wait_for_reader(self._transport.get_write_buffer_size()):
                    await self._request.writer.drain()
            elif self._has_unsent_tokens():
                await asyncio.sleep(0)  # Other streams run between the writes of a long backlog.
            elif self._state.outcome is not None:
                return self._state.outcome
            elif (remaining_s := self._written_at + KEEP_ALIVE_INTERVAL_S - monotonic()) <= 0:
                self._write_frames(KEEP_ALIVE_FRAME, monotonic())
            else:
                keep_alive_timer = loop.call_later(remaining_s, self._wakeup.set)
                await self._wakeup.wait()
                keep_alive_timer.cancel()
            if self._transport.is_closing():
                raise ConnectionResetError("The client disconnected")

    def flush_tokens(self) -> None:
        now = monotonic()
        self._timer.record_progress(now)
        if self._update_held_bytes is not None:
            self._update_held_bytes()
        elif not self._protocol.writing_paused:
            tokens = self._cursor.read_tokens(MAX_TOKENS_PER_WRITE)
            frames = b"".join(starmap(self._render_token, tokens))
            if frames and self._signer is not None:
                frames += self._signer.render_frame(self._cursor.next_index)
            self._write_frames(frames, now)
        if self._state.outcome is not None or self._state.is_detached or self._has_unsent_tokens():
            self._wakeup.set()

    def _has_unsent_tokens(self) -> bool:
        return self._cursor.next_index < len(self._state.texts)

    def _write_frames(self, frames: bytes, now: float) -> None:
        if frames and not self._transport.is_closing():
            self._transport.write(_encode_chunk(frames))
            self._written_at = now


def _encode_chunk(frames: bytes) -> bytes:
    return b"%x\r\n%b\r\n" % (len(frames), frames) if frames else b""


def estimate_state_bytes(state: RequestState) -> int:
    """Return the memory that a stream keeps alive. The prompt of an unfinished request has a limit of its own."""
    record, token_bytes = state.record, _TOKEN_BYTES + (len(state.logprobs[-1]) if state.logprobs else 0)
    prompt_bytes = _PROMPT_TOKEN_BYTES * len(record.prompt_ids) if state.outcome else 0
    return _PRESENTATION_COPY_COUNT * len(record.presentation) + token_bytes * len(state.token_ids) + prompt_bytes


def check_stream_framing(request: web.Request) -> None:
    """A client that decodes no chunks sees a truncation only as a reset, which TLS libraries can report as a close."""
    if request.version < HttpVersion11 and request.secure:
        message = (
            "A stream over HTTPS requires HTTP/1.1, because a truncated HTTP/1.0 stream can look complete. "
            "In nginx, set `proxy_http_version 1.1;`."
        )
        raise InvalidRequestError("stream", message, "unsupported_http_version")


async def wait_for_outcome(state: RequestState, timer: RequestTimer) -> Outcome:
    has_ended = asyncio.Event()

    def handle_change() -> None:
        timer.record_progress(monotonic())
        if state.outcome is not None or state.is_detached:
            has_ended.set()

    state.subscribe(handle_change)
    try:
        handle_change()
        await has_ended.wait()
    finally:
        state.unsubscribe(handle_change)
    if state.outcome is None:
        raise RequestDetachedError
    return state.outcome
