"""Server-sent event frames."""

from collections.abc import Mapping

import msgspec

SSE_HEADERS = {
    "Content-Type": "text/event-stream; charset=utf-8",
    "Cache-Control": "no-store",
    "X-Accel-Buffering": "no",
}
DONE_FRAME = b"data: [DONE]\n\n"
KEEP_ALIVE_FRAME = b": keep-alive\n"  # A blank line would make the openai SDK decode an event with empty data.
KEEP_ALIVE_INTERVAL_S = 5.0


def render_data_frame(payload: object) -> bytes:
    return b"data: %b\n\n" % msgspec.json.encode(payload)


def render_error_frames(code: str, message: str, extra_fields: Mapping[str, object] | None = None) -> bytes:
    """Return the error frame, followed by `[DONE]`."""
    payload = {"error": {"message": message, "type": "server_error", "code": code}, **(extra_fields or {})}
    comment = " ".join(message.splitlines()).encode()
    return b"event: error\n: %b\n%b%b" % (comment, render_data_frame(payload), DONE_FRAME)
