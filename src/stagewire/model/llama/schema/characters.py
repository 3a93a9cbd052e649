"""Regular expressions for a set of characters in a JSON string: as they are, and as each of their escapes."""

import functools
import re
import sys
from collections import defaultdict

import numpy as np
import regex

Ranges = tuple[tuple[int, int], ...]  # Of code points: sorted, disjoint and inclusive.

ALL_CHARACTERS: Ranges = ((0, sys.maxunicode),)
_UNESCAPED: Ranges = ((0x20, 0x21), (0x23, 0x5B), (0x5D, 0xD7FF), (0xE000, sys.maxunicode))
_SCALAR_VALUES: Ranges = ((0, 0xD7FF), (0xE000, sys.maxunicode))
_BASIC_PLANE: Ranges = ((0, 0xD7FF), (0xE000, 0xFFFF))
_SHORT_ESCAPES = {'"': '"', "\\": r"\\", "/": r"\/", "\b": "b", "\f": "f", "\n": "n", "\r": "r", "\t": "t"}
_ASCII_COUNT = 128
_SPACES = r"\t-\r\p{Zs}\u2028\u2029\ufeff"
_ECMASCRIPT_ITEMS = {
    **{r"\d": "[0-9]", r"\w": "[0-9A-Za-z_]", r"\s": f"[{_SPACES}]"},
    **{r"\D": "[^0-9]", r"\W": "[^0-9A-Za-z_]", r"\S": f"[^{_SPACES}]"},
    **{character: "\\" + character for character in "|&~[-"},  # The regex library reads these as set operations.
}
_CLASS_ITEM = re.compile(r"\\[ux]\{(\w+)\}|\\.|\[:\w+:\]|[|&~]|(?<=.)\[|-(?=\]\Z)", re.DOTALL)


def format_characters(ranges: Ranges) -> str:
    """Return a Lark regular expression, which matches nothing if `ranges` has only surrogates."""
    unescaped = _format_ranges(_intersect_ranges(ranges, _UNESCAPED))
    letters = "".join(letter for text, letter in _SHORT_ESCAPES.items() if _has_code_point(ranges, ord(text)))
    escapes = [f"[{letters}]"] if letters else []
    if basic_ranges := _intersect_ranges(ranges, _BASIC_PLANE):
        escapes.append(f"u{_format_hex(basic_ranges, 4)}")
    astral_ranges = _shift_ranges(_intersect_ranges(ranges, ((0x10000, sys.maxunicode),)), -0x10000)
    for low_ranges, highs in _group_by_quotient(astral_ranges, 0x400).items():
        high_ranges = tuple((0xD800 + high, 0xD800 + high) for high in highs)
        escapes.append(rf"u{_format_hex(high_ranges, 4)}\\u{_format_hex(_shift_ranges(low_ranges, 0xDC00), 4)}")
    alternatives = [f"[{unescaped}]"] * bool(unescaped) + [rf"\\({'|'.join(escapes)})"] * bool(escapes)
    return f"/{'|'.join(alternatives) or '[a&&b]'}/"


def format_raw_characters(ranges: Ranges) -> str:
    """Like `format_characters`, for text that has no escapes."""
    return f"/[{_format_ranges(_intersect_ranges(ranges, _SCALAR_VALUES)) or 'a&&b'}]/"


def _format_ranges(ranges: Ranges) -> str:
    return "".join(rf"\x{{{low:x}}}-\x{{{high:x}}}" for low, high in ranges)


def is_ascii_class(expression: str) -> bool:
    """Return whether the character class treats all characters beyond ASCII alike."""
    return expression.isascii() and not re.search(r"\\[pPsSuUxN0-7]|\[:", expression)


def find_class_ranges(expression: str, flags: str) -> Ranges:
    r"""Return the characters of a class. As in ECMAScript, `\d` and `\w` are ASCII. Raises `regex.error`."""
    is_ascii = is_ascii_class(expression)
    expression = _CLASS_ITEM.sub(
        lambda match: rf"\U{match[1]:0>8}" if match[1] else _ECMASCRIPT_ITEMS.get(match[0], match[0]), expression
    )
    pattern = regex.compile(f"(?{flags}-f:{expression})+", regex.V1, cache_pattern=False)
    text = _join_code_points(_ASCII_COUNT + 1 if is_ascii else sys.maxunicode + 1)
    spans = (match.span() for match in pattern.finditer(text, concurrent=True))
    return tuple((start, sys.maxunicode if stop == len(text) else stop - 1) for start, stop in spans)


@functools.cache
def _join_code_points(count: int) -> str:
    return np.arange(count, dtype="<u4").tobytes().decode("utf-32-le", "surrogatepass")


def _has_code_point(ranges: Ranges, code_point: int) -> bool:
    return any(low <= code_point <= high for low, high in ranges)


def _intersect_ranges(first: Ranges, second: Ranges) -> Ranges:
    pairs = ((max(left[0], right[0]), min(left[1], right[1])) for left in first for right in second)
    return tuple((low, high) for low, high in pairs if low <= high)


def _shift_ranges(ranges: Ranges, offset: int) -> Ranges:
    return tuple((low + offset, high + offset) for low, high in ranges)


def _group_by_quotient(ranges: Ranges, divisor: int) -> dict[Ranges, list[int]]:
    """Return each set of remainders, with the quotients that have exactly those."""
    remainders = defaultdict(list)
    for low, high in ranges:
        for quotient in range(low // divisor, high // divisor + 1):
            start = quotient * divisor
            remainders[quotient].append((max(low - start, 0), min(high - start, divisor - 1)))
    groups = defaultdict(list)
    for quotient, items in remainders.items():
        groups[tuple(items)].append(quotient)
    return groups


def _format_hex(ranges: Ranges, digit_count: int) -> str:
    if not digit_count:
        return ""
    alternatives = []
    for remainders, digits in _group_by_quotient(ranges, 16 ** (digit_count - 1)).items():
        text = "".join(f"{digit:x}{digit:X}" if digit > 9 else str(digit) for digit in digits)
        text = text if len(text) == 1 else "[0-9a-fA-F]" if len(digits) == 16 else f"[{text}]"
        alternatives.append(text + _format_hex(remainders, digit_count - 1))
    return alternatives[0] if len(alternatives) == 1 else f"({'|'.join(alternatives)})"
