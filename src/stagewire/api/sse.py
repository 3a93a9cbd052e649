"""Server-sent event responses and frames, and the index at which a stream resumes."""

import re
from collections.abc import Mapping

import msgspec
from aiohttp import HttpVersion11, hdrs, web

from stagewire.api.errors import InvalidRequestError

SSE_HEADERS = {
    "Content-Type": "text/event-stream; charset=utf-8",
    "X-Accel-Buffering": "no",
}
DIGEST_HEADER = "X-Request-Digest"
# Its presence asks for the frames of resume_state.py. Its value is the length of the state at the end of the body.
RESUME_STATE_HEADER = "X-Resume-State-Bytes"
RESUME_STATE_PREFIX = b":resume "
RESUME_ITEMS_PREFIX = b":items "
MAX_RESUME_STATE_BYTES = 2**20  # Without the signature. That is 150,000 tokens without log probabilities.
DONE_FRAME = b"data: [DONE]\n\n"
KEEP_ALIVE_FRAME = b": keep-alive\n"  # A blank line would make the openai SDK decode an event with empty data.
KEEP_ALIVE_INTERVAL_S = 5.0
# Of `response.failed`. Another node may continue a request that a client saw fail, so no token can have this number.
FAILURE_SEQUENCE_NUMBER = 2_000_000_000

_INDEX_PATTERN = re.compile("-1|[0-9]{1,18}")


class ChunkedResponse(web.StreamResponse):
    """A chunked HTTP/1.1 response, also to an HTTP/1.0 request, which is what nginx sends by default.

    Without chunks, only a TCP reset marks a truncation, and a proxy may turn that into a close. Proxies decode the
    chunks in either version. A client that does not still reads valid events, if each write has only whole lines: a
    chunk's size is then an unknown field, and its terminator is an event without data.
    """

    async def _write_headers(self) -> None:
        assert self._req is not None
        writer = self._req.writer
        if self._req.version < HttpVersion11:
            self.force_close()
            self.headers.update({hdrs.TRANSFER_ENCODING: "chunked", hdrs.CONNECTION: "close"})
            writer.enable_chunking()
        await writer.write_headers(f"HTTP/1.1 {self.status} {self.reason}", self.headers)
        writer.send_headers()


def render_data_frame(payload: object) -> bytes:
    return b"data: %b\n\n" % msgspec.json.encode(payload)


def render_error_frames(code: str, message: str, extra_fields: Mapping[str, object] | None = None) -> bytes:
    """Return the error frame, followed by `[DONE]`."""
    payload = {"error": {"message": message, "type": "server_error", "code": code}, **(extra_fields or {})}
    comment = " ".join(message.splitlines()).encode()
    return b"event: error\n: %b\n%b%b" % (comment, render_data_frame(payload), DONE_FRAME)


def render_response_error_frames(code: str, message: str, extra_fields: Mapping[str, object] | None = None) -> bytes:
    """Return the Responses API's `error` event, followed by `[DONE]`."""
    fields = {"type": "error", "sequence_number": FAILURE_SEQUENCE_NUMBER + 1, "code": code, "message": message}
    return render_error_frames(code, message, {**fields, **(extra_fields or {})})


def render_message_error_frames(code: str, message: str, extra_fields: Mapping[str, object] | None = None) -> bytes:
    """Return the Messages API's `error` event, followed by `[DONE]`. Its clients stop reading at the error."""
    error = {"type": "api_error", "message": message, "code": code}
    return render_error_frames(code, message, {"type": "error", "error": error, **(extra_fields or {})})


def parse_index(name: str, value: str | None) -> int:
    """Return -1, the index before the first, if `value` is absent."""
    if value and not _INDEX_PATTERN.fullmatch(value):
        raise InvalidRequestError(name, f"`{name}` must be a non-negative integer, not {value[:32]!r}.")
    return int(value or -1)


def read_last_event_id(headers: Mapping[str, str]) -> int | None:
    index = parse_index("Last-Event-ID", headers.get("Last-Event-ID"))
    return None if index < 0 else index
