"""Errors that every package may raise."""


class UsageError(Exception):
    """An argument, file or environment variable is invalid. The command prints the message as one line."""
