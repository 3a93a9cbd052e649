"""Builds texts that pass through each alternative and repetition of a pattern, along which its cost is checked."""

import itertools
from collections.abc import Iterable

from stagewire.model.llama.schema.characters import Ranges

_MAX_SAMPLE_COUNT = 32
_MAX_SAMPLE_LENGTH = 4096
_PREFERRED_CHARACTERS = "aA0 "  # Many classes share these, so they reveal ambiguity.
_SURROGATES = range(0xD800, 0xE000)


def select_character(ranges: Ranges) -> str:
    """Return an empty string if JSON can hold none of the characters."""
    preferred = (code for code in map(ord, _PREFERRED_CHARACTERS) if any(low <= code <= high for low, high in ranges))
    return next((chr(code) for code in itertools.chain(preferred, *ranges) if code not in _SURROGATES), "")


def concatenate_samples(parts: list[list[str]]) -> list[str]:
    """Each sample of each part occurs in a result."""
    indexes = range(max(map(len, parts), default=1))
    return ["".join(texts[index % len(texts)] for texts in parts)[:_MAX_SAMPLE_LENGTH] for index in indexes]


def merge_samples(alternatives: Iterable[list[str]]) -> list[str]:
    """Beyond the limit, the longest samples are kept, because other checks reach the start of a pattern."""
    return sorted(dict.fromkeys(itertools.chain(*alternatives)), key=len)[-_MAX_SAMPLE_COUNT:]


def repeat_samples(samples: list[str], min_count: int, max_count: int | None) -> list[str]:
    count = max(min_count, 2 if max_count is None else min(max_count, 2))
    return [text * min(count, _MAX_SAMPLE_LENGTH // max(len(text), 1)) for text in samples]
