"""Limits an `xfail` mark to one statement, so that a broken setup or another violation still fails the test."""

import re
from contextlib import contextmanager


class KnownBugError(AssertionError):
    """The `raises=` argument of every `xfail` mark."""


@contextmanager
def expect_symptom(exception_type=AssertionError, match=""):
    """Raise `KnownBugError` if the block raises `exception_type` with a message in which `match` is found."""
    try:
        yield
    except exception_type as error:
        if not re.search(match, str(error)):
            raise
        raise KnownBugError(f"{type(error).__name__}: {error}") from error
