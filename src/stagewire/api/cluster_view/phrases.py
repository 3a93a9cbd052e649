"""Formats counts and lists for messages."""

from collections.abc import Sequence

MAX_LISTED_ITEMS = 4


def format_count(count: int, noun: str) -> str:
    return f"{count} {noun}" if count == 1 else f"{count} {noun}s"


def format_list(items: Sequence[str], separator: str = ", ") -> str:
    omitted_count = len(items) - MAX_LISTED_ITEMS
    text = separator.join(items[:MAX_LISTED_ITEMS])
    return f"{text}{separator}and {omitted_count} more" if omitted_count > 0 else text
