"""Encodes a rendered chat so that only the template, and never a client's string, yields control tokens."""

import itertools
import re
import secrets
from array import array
from collections.abc import Callable
from typing import Any

import msgspec
from tokenizers import Tokenizer

from stagewire.model.chat import InputError, SegmentCache
from stagewire.model.llama.vocabulary import describe_encoder, disable_word_cache, is_control_token

MAX_MARK_COUNT = 2**17  # In one chat. Inserting a mark holds the GIL.
# The keys and the fixed values of messages and tools, which a template compares or builds its own control tokens from.
_FIXED_VALUES = {
    "role": ("system", "user", "assistant", "tool", "tool_response"),
    "type": ("function",),
    **dict.fromkeys(["content", "name", "reasoning_content", "tool_calls", "tool_call_id", "id", "function"], ()),
    **dict.fromkeys(["arguments", "description", "parameters"], ()),
}


def _create_secret() -> str:
    """Digits pass unchanged through a template's filters and a tokenizer's normalizer."""
    return str(10**30 + secrets.randbelow(10**30))


class ChatEncoder:
    """Uses a copy of the tokenizer in which each control token is renamed to a secret alias.

    `render_escaped` marks each character of a client's string at which a control token could begin. `encode_text` then
    replaces the unmarked control tokens by their aliases, and removes the marks. The result does not depend on the
    secrets, and for a chat whose strings contain no control token it equals the original tokenizer's.
    """

    def __init__(self, encoder: Tokenizer) -> None:
        document = describe_encoder(encoder)
        self._escape = _create_secret()
        self.token_ids: dict[str, int] = {}  # Of each control token.
        self._aliases: dict[str, str] = {}
        self._boundary = _create_secret()
        self._alias_prefix = f"<{_create_secret()}"
        self._separators: set[str] = set()  # The aliases at which the library splits a text before it normalizes it.
        for token in filter(is_control_token, document["added_tokens"]):
            self.token_ids[token["content"]] = token["id"]
            token["content"] = self._aliases.setdefault(token["content"], f"{self._alias_prefix}{token['id']}>")
            if not token["normalized"]:
                self._separators.add(token["content"])
        self._encoder = Tokenizer.from_str(msgspec.json.encode({**document, "post_processor": None}).decode())
        disable_word_cache(self._encoder)
        # The library numbers added tokens anew, after the vocabulary.
        self._original_ids = {
            self._encoder.token_to_id(item["content"]): item["id"] for item in document["added_tokens"]
        }
        unknown_text = getattr(encoder.model, "unk_token", None)
        self._forbidden_ids = {token_id for text, token_id in self.token_ids.items() if text != unknown_text}
        self._forbidden_ids -= self._original_ids.keys()
        texts = sorted(self.token_ids, key=len, reverse=True)
        # Each branch of these patterns begins with a literal, so that `re` skips other characters quickly.
        unmarked = (f"{re.escape(text[0])}(?<!{self._escape}.){re.escape(text[1:])}" for text in texts)
        self._token_pattern = re.compile("|".join(unmarked) or "(?!)", re.DOTALL)
        # A string's last character counts, because the template may append the rest of a token.
        starts = sorted({re.escape(text[0]) + rf"(?={re.escape(text[1:2])}|\s*\Z)" for text in texts})
        self._start_pattern = re.compile("|".join(starts) or "(?!)")
        self._alias_ids = set(map(self._encoder.token_to_id, self._aliases.values()))
        self._joined_texts = "\0".join(texts).lower()
        suffixes = sorted({text[start:].lower() for text in texts for start in range(1, len(text))})
        self._suffixes = {key: tuple(group) for key, group in itertools.groupby(suffixes, lambda suffix: suffix[0])}
        self._max_length = max(map(len, texts), default=0)

    def render_escaped(self, render_chat: Callable[..., str], *values: Any) -> str:
        """Return the input of `encode_text`. `render_chat` receives escaped copies of the JSON `values`."""
        probed_values, has_boundary = self._escape_value(list(values), self._boundary)
        if not has_boundary:
            return render_chat(*probed_values)
        text = render_chat(*self._escape_value(list(values), "")[0])
        # A second rendering shows whether a string continues a control token whose start the template wrote.
        # It cannot simply replace the first, because the template may compare or measure the strings.
        try:
            probed_text = render_chat(*probed_values)
        except InputError:
            return text
        joined_text = probed_text.replace(self._boundary, "")
        if probed_text == joined_text or self._token_pattern.findall(probed_text) == self._token_pattern.findall(
            joined_text
        ):
            return text
        if joined_text != text:
            raise InputError("messages", "one of its strings completes a control token that the chat template begins")
        return probed_text.replace(self._boundary, self._escape)

    def encode_text(self, rendered_text: str, cache: SegmentCache | None = None) -> list[int]:
        """Options such as `normalized` and `single_word` decide where a token matches. Elsewhere it stays text."""
        if cache is not None and (cached_ids := self._encode_segments(rendered_text, cache)) is not None:
            return cached_ids
        unmatched_offsets: set[int] = set()
        while True:
            text, offsets = self._insert_aliases(rendered_text, unmatched_offsets)
            token_ids = self._encoder.encode_batch_fast([text], add_special_tokens=False)[0].ids
            if self._count_aliases(token_ids) == len(offsets):
                break
            encoding = self._encoder.encode_batch([text], add_special_tokens=False)[0]
            for token_id, (start, _) in zip(encoding.ids, encoding.offsets, strict=True):
                if token_id in self._alias_ids:
                    offsets.pop(text.find(self._alias_prefix, start), None)
            if not offsets:
                raise InputError("messages", "the tokenizer finds a control token that the template did not write")
            unmatched_offsets.update(offsets.values())
        return self._restore_ids(token_ids)

    def _encode_segments(self, rendered_text: str, cache: SegmentCache) -> list[int] | None:
        """Return the same ids as without `cache`, or None if some alias does not match.

        The library encodes the text between two separators independently of the rest. A segment includes both, because
        they may strip its whitespace, and because only the start of the whole text may get a prefix.
        """
        text, offsets = self._insert_aliases(rendered_text, set())
        spans = [(start, text.index(">", start) + 1) for start in offsets]
        starts, ends = zip((0, 0), *(span for span in spans if text[slice(*span)] in self._separators), strict=True)
        segments = [text[start:end] for start, end in zip(starts, (*ends[1:], len(text)), strict=True)]
        prefix = self._alias_prefix.encode()  # It differs between nodes. Its replacement occurs in no UTF-8 text.
        parts = cache.find_segments([segment.encode().replace(prefix, b"\xff") for segment in segments])
        missing = [index for index, part in enumerate(parts) if part is None]
        encodings = self._encoder.encode_batch_fast([segments[index] for index in missing], add_special_tokens=False)
        for index, encoding in zip(missing, encodings, strict=True):
            if self._count_aliases(token_ids := encoding.ids) != segments[index].count(self._alias_prefix):
                return None
            parts[index] = packed_ids = array("I", self._restore_ids(token_ids)).tobytes()
            cache.add_segment(index, packed_ids)
        result = array("I")
        for part in parts:
            del result[-1:]  # The separator with which the next part begins.
            result.frombytes(part or b"")
        return result.tolist()

    def _count_aliases(self, token_ids: list[int]) -> int:
        return sum(map(self._alias_ids.__contains__, token_ids))

    def _restore_ids(self, token_ids: list[int]) -> list[int]:
        if not self._forbidden_ids.isdisjoint(token_ids):
            raise InputError("messages", "it contains a control token that this tokenizer cannot encode as text")
        return list(map(self._original_ids.get, token_ids, token_ids))

    def _insert_aliases(self, rendered_text: str, skipped_offsets: set[int]) -> tuple[str, dict[int, int]]:
        """Also return, by the offset of each alias, that of its token in `rendered_text`."""
        parts: list[str] = []
        offsets, length, start = {}, 0, 0
        for match in self._token_pattern.finditer(rendered_text):
            if match.start() not in skipped_offsets:
                text, alias = rendered_text[start : match.start()].replace(self._escape, ""), self._aliases[match[0]]
                offsets[length + len(text)] = match.start()
                parts += text, alias
                length, start = length + len(text) + len(alias), match.end()
        return "".join([*parts, rendered_text[start:].replace(self._escape, "")]), offsets

    def _escape_value(self, root: Any, boundary: str) -> tuple[Any, bool]:
        """Return a copy with its strings and keys marked, and whether `boundary` is in it.

        `boundary` precedes each string that could continue a token.
        """
        remaining_count, has_boundary = MAX_MARK_COUNT, False

        def escape_item(value: Any) -> Any:
            nonlocal remaining_count, has_boundary
            if isinstance(value, dict):
                members = {}
                for key, item in value.items():
                    is_fixed = item in _FIXED_VALUES.get(key, ())
                    members[key if key in _FIXED_VALUES else escape_item(key)] = item if is_fixed else escape_item(item)
                return members
            if not isinstance(value, str):
                return list(map(escape_item, value)) if isinstance(value, list) else value
            text, count = self._start_pattern.subn(self._escape + r"\g<0>", value, remaining_count + 1)
            if (remaining_count := remaining_count - count) < 0:
                raise InputError(
                    "messages",
                    f"a control token could begin at more than {MAX_MARK_COUNT} positions of its text, "
                    "including text that the template omits",
                )
            if boundary and self._may_continue_token(value):
                index, has_boundary = len(text) - len(text.lstrip()), True
                return text[:index] + boundary + text[index:]
            return text

        return escape_item(root), has_boundary

    def _may_continue_token(self, text: str) -> bool:
        """A template may strip `text` or change its case."""
        start = text.strip()[: self._max_length].lower()
        return bool(start) and (start in self._joined_texts or start.startswith(self._suffixes.get(start[0], ())))
