"""Errors that the client raises."""

from collections.abc import Mapping

import msgspec


class ErrorDetail(msgspec.Struct):
    message: str = ""
    code: str | None = None


class _ErrorBody(msgspec.Struct):
    error: ErrorDetail


class ClientError(Exception):
    """The base of the client's errors."""


class UnreachableError(ClientError):
    """No entry node answered."""

    headers: Mapping[str, str] = {}  # `X-Request-May-Exist` and `Idempotency-Key`, if the prompt may still run.


class ClientClosedError(ClientError):
    """The client was closed before or during the call."""

    def __init__(self, message: str = "the client is closed") -> None:
        super().__init__(message)


class ProtocolError(ClientError):
    """An entry node sent a malformed event, or a token out of order."""


class StreamError(ClientError):
    """An accepted request ended with an explicit error, such as `stage_unavailable` or `cancelled`."""

    def __init__(self, detail: ErrorDetail) -> None:
        super().__init__(f"{detail.code}: {detail.message}")
        self.code = detail.code
        self.message = detail.message


class StatusError(ClientError):
    """An entry node answered with an HTTP error status."""

    def __init__(self, status: int, headers: Mapping[str, str], body: bytes) -> None:
        try:
            detail = msgspec.json.decode(body, type=_ErrorBody).error
        except msgspec.DecodeError:
            detail = ErrorDetail(body[:200].decode(errors="replace"))
        super().__init__(f"HTTP {status}: {detail.message}")
        self.status = status
        self.headers = headers
        self.body = body
        self.code = detail.code
        self.message = detail.message

    @property
    def is_retryable(self) -> bool:
        """Whether another entry node, or a later attempt, may succeed."""
        return self.status >= 500 and self.headers.get("x-should-retry") != "false"
