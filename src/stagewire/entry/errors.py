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
        self.may_exist = False  # This attempt of the prompt, or an earlier one, may run despite the error.


class OverloadedError(EntryError):
    """Admission refused the request before it was recorded (HTTP 429, or 503 if `may_exist`)."""

    def __init__(self, code: str, message: str, retry_after_s: float = 1.0) -> None:
        super().__init__(code, message)
        self.retry_after_s = retry_after_s


class OutageError(OverloadedError):
    """This entry node can use no pipeline, which it cannot tell from being cut off."""


class UnavailableError(EntryError):
    """This entry node cannot answer now. A retry, or another entry node, may succeed (HTTP 503)."""


class RequestNotFoundError(EntryError):
    """The request is unknown, has expired or belongs to another API key (HTTP 404)."""


class RequestErasedError(RequestNotFoundError):
    """The request has a tombstone."""
