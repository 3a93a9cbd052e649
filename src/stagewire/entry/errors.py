"""Errors that the entry service reports to a client."""

# Codes of an outcome.
ABANDONED = "abandoned"
STAGE_UNAVAILABLE = "stage_unavailable"
TOKEN_MISMATCH = "token_mismatch"


class EntryError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(message)
        self.code = code
        self.message = message
        self.may_exist = False  # This attempt or an earlier one may have been recorded, so the prompt may still run.


class OverloadedError(EntryError):
    """Admission refused the request before it was recorded (HTTP 429)."""

    def __init__(self, code: str, message: str, retry_after_s: float = 1.0) -> None:
        super().__init__(code, message)
        self.retry_after_s = retry_after_s


class UnavailableError(EntryError):
    """This entry node cannot answer now. A retry, or another entry node, may succeed (HTTP 503)."""


class RequestNotFoundError(EntryError):
    """The request is unknown, has expired or belongs to another API key (HTTP 404)."""


class RequestErasedError(RequestNotFoundError):
    """The request has a tombstone."""
