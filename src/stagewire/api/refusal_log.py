"""Logs the code and the field of each error response. Its message is omitted, because it may quote the body."""

import re
from http import HTTPStatus

from aiohttp import web

from stagewire.api.authentication import get_key_name
from stagewire.api.errors import ApiError
from stagewire.api.trace_context import read_traceparent
from stagewire.entry.records import get_trace_id
from stagewire.transport.event_log import RateLimitedLog
from stagewire.transport.interface import Environment

# The caller chooses the name of an unknown field or route, so only what looks like one of an API is logged.
_FIELD_PATTERN = re.compile(r"[A-Za-z_][A-Za-z_-]{0,31}\d?(\[\d{1,6}\]|\.[A-Za-z_$]{1,32}){0,12}")
_PATH_PATTERN = re.compile(r"(/(v\d|[a-z_]{1,24})){1,4}")


class RefusalLog:
    def __init__(self, environment: Environment) -> None:
        self._log = RateLimitedLog(environment)

    def record_refusal(self, request: web.Request, error: ApiError) -> None:
        if error.status == HTTPStatus.INTERNAL_SERVER_ERROR:  # It has an event of its own.
            return
        resource = request.match_info.route.resource
        path = resource.canonical if resource else _match_text(_PATH_PATTERN, request.path)
        self._log.count_event(
            "request_refused",
            status=error.status,
            reason=error.code,
            field=error.parameter and _match_text(_FIELD_PATTERN, error.parameter),
            route=f"{request.method} {path}",
            key_name=get_key_name(request) or None,
            trace_id=get_trace_id(read_traceparent(request.headers)),
        )


def _match_text(pattern: re.Pattern[str], text: str) -> str:
    """Return the start of `text` that matches `pattern`, up to the last whole component."""
    if pattern.fullmatch(text):
        return text
    match = re.match(f"{pattern.pattern}(?=[./[])", text)
    return f"{match[0] if match else ''}..."
