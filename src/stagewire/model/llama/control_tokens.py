"""Encodes a rendered chat so that only the template, and never a client's string, yields control tokens."""

import re
import secrets
from collections.abc import Callable
from typing import Any

import msgspec
from tokenizers import Tokenizer

from stagewire.model.chat import InputError
from stagewire.model.llama.vocabulary import describe_encoder, is_control_token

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
        for token in filter(is_control_token, document["added_tokens"]):
            self.token_ids[token["content"]] = token["id"]
            token["content"] = self._aliases.setdefault(token["content"], f"{self._alias_prefix}{token['id']}>")
        self._encoder = Tokenizer.from_str(msgspec.json.encode({**document, "post_processor": None}).decode())
        # The library numbers added tokens anew, after the vocabulary.
        self._original_ids = {
            self._encoder.token_to_id(item["content"]): item["id"] for item in document["added_tokens"]
        }
        unknown_text = getattr(encoder.model, "unk_token", None)
        self._forbidden_ids = {token_id for text, token_id in self.token_ids.items() if text != unknown_text}
        self._forbidden_ids -= self._original_ids.keys()
        texts = sorted(self.token_ids, key=len, reverse=True)
        self._token_pattern = re.compile("|".join([f"(?:{self._escape})+(.?)", *map(re.escape, texts)]), re.DOTALL)
        # A string's last character counts, because the template may append the rest of a token.
        starts = sorted({re.escape(text[0]) + rf"(?:{re.escape(text[1:2])}|\s*\Z)" for text in texts})
        self._start_pattern = re.compile(f"(?={'|'.join(starts)})" if starts else "(?!)")
        self._alias_ids = set(map(self._encoder.token_to_id, self._aliases.values()))
        self._joined_texts = "\0".join(texts).lower()
        self._suffixes = {text[start:].lower() for text in texts for start in range(1, len(text))}
        self._max_length = max(map(len, texts), default=0)

    def render_escaped(self, render_chat: Callable[..., str], *values: Any) -> str:
        """Return the input of `encode_text`. `render_chat` receives escaped copies of the JSON `values`."""
        text = render_chat(*self._escape_value(list(values), ""))
        # A second rendering shows whether a string continues a control token whose start the template wrote.
        # It cannot simply replace the first, because the template may compare or measure the strings.
        try:
            probed_text = render_chat(*self._escape_value(list(values), self._boundary))
        except InputError:
            return text
        joined_text = probed_text.replace(self._boundary, "")
        if probed_text == joined_text or self._list_tokens(probed_text) == self._list_tokens(joined_text):
            return text
        if joined_text != text:
            raise InputError("messages", "one of its strings completes a control token that the chat template begins")
        return probed_text.replace(self._boundary, self._escape)

    def encode_text(self, rendered_text: str) -> list[int]:
        """Options such as `normalized` and `single_word` decide where a token matches. Elsewhere it stays text."""
        unmatched_offsets: set[int] = set()
        while True:
            text, offsets = self._insert_aliases(rendered_text, unmatched_offsets)
            token_ids = self._encoder.encode_batch_fast([text], add_special_tokens=False)[0].ids
            if sum(token_id in self._alias_ids for token_id in token_ids) == len(offsets):
                break
            encoding = self._encoder.encode_batch([text], add_special_tokens=False)[0]
            for token_id, (start, _) in zip(encoding.ids, encoding.offsets, strict=True):
                if token_id in self._alias_ids:
                    offsets.pop(text.find(self._alias_prefix, start), None)
            if not offsets:
                raise InputError("messages", "the tokenizer finds a control token that the template did not write")
            unmatched_offsets.update(offsets.values())
        if not self._forbidden_ids.isdisjoint(token_ids):
            raise InputError("messages", "it contains a control token that this tokenizer cannot encode as text")
        return list(map(self._original_ids.get, token_ids, token_ids))

    def _insert_aliases(self, rendered_text: str, skipped_offsets: set[int]) -> tuple[str, dict[int, int]]:
        """Also return, by the offset of each alias, that of its token in `rendered_text`."""
        offsets, shift = {}, 0

        def replace_match(match: re.Match[str]) -> str:
            nonlocal shift
            replacement = match[0] if match[1] is None else match[1]
            if match[1] is None and match.start() not in skipped_offsets:
                offsets[match.start() + shift], replacement = match.start(), self._aliases[match[0]]
            shift += len(replacement) - len(match[0])
            return replacement

        return self._token_pattern.sub(replace_match, rendered_text), offsets

    def _list_tokens(self, rendered_text: str) -> list[str]:
        return [match[0] for match in self._token_pattern.finditer(rendered_text) if match[1] is None]

    def _escape_value(self, root: Any, boundary: str) -> Any:
        """Return a copy with its strings and keys marked. `boundary` precedes each that could continue a token."""
        remaining_count = MAX_MARK_COUNT

        def escape_item(value: Any) -> Any:
            nonlocal remaining_count
            if isinstance(value, dict):
                members = {}
                for key, item in value.items():
                    is_fixed = item in _FIXED_VALUES.get(key, ())
                    members[key if key in _FIXED_VALUES else escape_item(key)] = item if is_fixed else escape_item(item)
                return members
            if not isinstance(value, str):
                return list(map(escape_item, value)) if isinstance(value, list) else value
            text, count = self._start_pattern.subn(self._escape, value, remaining_count + 1)
            if (remaining_count := remaining_count - count) < 0:
                raise InputError(
                    "messages",
                    f"a control token could begin at more than {MAX_MARK_COUNT} positions of its text, "
                    "including text that the template omits",
                )
            if boundary and self._may_continue_token(value):
                index = len(text) - len(text.lstrip())
                return text[:index] + boundary + text[index:]
            return text

        return escape_item(root)

    def _may_continue_token(self, text: str) -> bool:
        """A template may strip `text` or change its case."""
        start = text.strip()[: self._max_length].lower()
        prefixes = (start[:length] for length in range(1, len(start) + 1))
        return bool(start) and (start in self._joined_texts or not self._suffixes.isdisjoint(prefixes))
