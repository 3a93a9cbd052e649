"""Errors that reach a client as an HTTP status, and OpenAI's or Anthropic's error body."""

from collections.abc import Mapping

import msgspec

RETRY_HEADERS = {"Retry-After": "1"}
ERASED_HEADER = "X-Request-Erased"  # Tells the 404 of an erased request from that of an unknown or foreign one.
IDEMPOTENCY_HEADER = "Idempotency-Key"
# With the value `true`, a prompt is accepted even if an earlier run of its key cannot be excluded.
BEST_EFFORT_HEADER = "X-Idempotency-Best-Effort"
MAY_EXIST_HEADER = "X-Request-May-Exist"  # On a 408 or 503 after which an attempt of the prompt may still run.
MAY_EXIST_HEADERS = {MAY_EXIST_HEADER: "true"}
_ERROR_TYPES = {401: "authentication_error", 403: "permission_error", 429: "rate_limit_error"}
_MESSAGE_ERROR_TYPES = _ERROR_TYPES | {404: "not_found_error", 413: "request_too_large", 503: "overloaded_error"}


class ApiError(Exception):
    """`parameter` is the request field or header that caused the error."""

    def __init__(
        self,
        status: int,
        code: str,
        message: str,
        *,
        parameter: str | None = None,
        headers: Mapping[str, str] | None = None,
        extra_fields: Mapping[str, object] | None = None,
        details: Mapping[str, object] | None = None,
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.message = message
        self.parameter = parameter
        self.headers = headers or {}
        self.extra_fields = extra_fields or {}  # Of the body, beside `error`.
        self.details = details  # Inside `error`.

    def render_body(self, path: str = "") -> bytes:
        """`path` is that of the route. Anthropic's body also gets `param` and `code`, which its clients ignore."""
        is_message = path.startswith("/v1/messages")
        types, server_type = (_MESSAGE_ERROR_TYPES, "api_error") if is_message else (_ERROR_TYPES, "server_error")
        error_type = types.get(self.status, server_type if self.status >= 500 else "invalid_request_error")
        error: dict[str, object] = {
            "message": self.message,
            "type": error_type,
            "param": self.parameter,
            "code": self.code,
        }
        error |= {"details": self.details} if self.details else {}
        return msgspec.json.encode({**({"type": "error"} if is_message else {}), "error": error, **self.extra_fields})


class RefusalError(ApiError):
    """429 promises that the prompt will not run. If an earlier attempt `may_exist`, the status is 503 instead."""

    def __init__(self, code: str, message: str, headers: Mapping[str, str], *, may_exist: bool) -> None:
        if may_exist:
            remedy = f"An earlier attempt may still run, so retry with the same `{IDEMPOTENCY_HEADER}`."
            message = f"{message.removesuffix('.')}. {remedy}"
            headers = {**headers, **MAY_EXIST_HEADERS}
        super().__init__(503 if may_exist else 429, code, message, headers=headers)


class InvalidRequestError(ApiError):
    def __init__(self, parameter: str | None, message: str, code: str = "invalid_value") -> None:
        super().__init__(400, code, message, parameter=parameter)


class ContextLengthError(InvalidRequestError):
    """LiteLLM recognizes OpenAI's sentence, LangChain the code in it, and Claude Code Anthropic's sentence."""

    def __init__(self, name: str, min_token_count: int, context_tokens: int) -> None:
        code = "context_length_exceeded"
        message = (
            f"This model's maximum context length is {context_tokens} tokens, with the output ({code}). "
            f"In `{name}`, the prompt is too long: {min_token_count} tokens > {context_tokens - 1} maximum."
        )
        super().__init__(name, message, code)
        self.min_token_count = min_token_count
