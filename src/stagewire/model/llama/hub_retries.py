"""Repeats an operation while the Hugging Face Hub answers with its rate limit or a transient server error."""

import contextlib
import random
from collections.abc import Callable, Iterator
from http import HTTPStatus
from typing import Any, TypeVar

from huggingface_hub import get_session
from huggingface_hub.utils import parse_ratelimit_headers

from stagewire.errors import UsageError
from stagewire.model.llama.load_monitor import LoadSupersededError, current_monitor, write_event

MAX_BACKOFF_S = 60.0
MAX_ADVISED_DELAY_S = 600  # Twice the window of the Hub's rate limit.
_JITTER_SHARE = 1 / 4  # Of the advised delay, which ends at the same time for all nodes behind one address.
_TRANSIENT_STATUSES = {408, 429, *range(500, 600)} - {HTTPStatus.NOT_IMPLEMENTED, HTTPStatus.HTTP_VERSION_NOT_SUPPORTED}

_Result = TypeVar("_Result")


class TransientHubError(Exception):
    """The Hub answered with a status that a later attempt may not get."""

    def __init__(self, response: Any) -> None:
        super().__init__(f"the Hub answered {response.status_code} {response.reason_phrase}")
        self.response = response


def retry_hub_operation(description: str, operation: Callable[[], _Result]) -> _Result:
    """Call `operation` until it raises no `TransientHubError`, with no time limit. Log an event before each delay."""
    attempt_index = 0
    while True:
        # The library retries only some requests, five times, without jitter and without a message.
        if _check_response not in (hooks := get_session().event_hooks["response"]):
            hooks.append(_check_response)
        try:
            return operation()
        except TransientHubError as error:
            detail, delay_s = str(error), compute_retry_delay(error.response.headers, attempt_index)
        write_event("hub_request_delayed", operation=description, detail=detail, delay_s=round(delay_s, 1))
        current_monitor.get().sleep(delay_s)
        attempt_index += 1


def compute_retry_delay(headers: Any, attempt_index: int) -> float:
    """Return the delay that `headers` advise, plus a random share of an exponential backoff."""
    rate_limit, retry_after = parse_ratelimit_headers(headers), headers.get("Retry-After", "")
    if rate_limit and not rate_limit.remaining:
        advised_s = rate_limit.reset_in_seconds
    else:
        advised_s = int(retry_after) if retry_after.isdecimal() else 0
    advised_s = min(advised_s, MAX_ADVISED_DELAY_S)
    backoff_s = min(2 << attempt_index, MAX_BACKOFF_S)
    return float(advised_s + random.uniform(backoff_s / 4, max(backoff_s, advised_s * _JITTER_SHARE)))


@contextlib.contextmanager
def translate_hub_errors(description: str) -> Iterator[None]:
    try:
        yield
    except (TransientHubError, LoadSupersededError):
        raise
    except Exception as error:  # The library passes on the exceptions of its HTTP client, which differs by version.
        # After a connection error the library creates a session without the hook, and wraps that session's errors.
        for cause in (error, error.__cause__):
            if (response := getattr(cause, "response", None)) is not None:
                _check_response(response)
        raise UsageError(f"{description}: {' '.join(str(error).split())}") from error


def _check_response(response: Any) -> None:
    if response.status_code in _TRANSIENT_STATUSES:
        raise TransientHubError(response)
