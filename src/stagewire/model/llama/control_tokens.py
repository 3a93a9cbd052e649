"""Encodes a rendered chat so that only the template, and never a client's string, yields control tokens."""

import re
import secrets
from typing import Any

import msgspec
from tokenizers import Tokenizer

from stagewire.model.chat import InputError
from stagewire.model.llama.vocabulary import describe_encoder, is_control_token


def _create_secret() -> str:
    """Digits pass unchanged through a template's filters and a tokenizer's normalizer."""
    return str(10**30 + secrets.randbelow(10**30))


class ChatEncoder:
    """Uses a copy of the tokenizer in which each control token is renamed to a secret alias.

    `escape_value` marks each character of a client's string at which a control token could begin. `encode_text` then
    replaces the unmarked control tokens by their aliases, and removes the marks. The result does not depend on the
    secrets, and for a chat whose strings contain no control token it equals the original tokenizer's.
    """

    def __init__(self, encoder: Tokenizer) -> None:
        document = describe_encoder(encoder)
        self._escape = _create_secret()
        self.token_ids: dict[str, int] = {}  # Of each control token.
        self._aliases: dict[str, str] = {}
        secret = _create_secret()
        for token in filter(is_control_token, document["added_tokens"]):
            self.token_ids[token["content"]] = token["id"]
            token["content"] = self._aliases.setdefault(token["content"], f"<{secret}{token['id']}>")
        self._encoder = Tokenizer.from_str(msgspec.json.encode({**document, "post_processor": None}).decode())
        # The library numbers added tokens anew, after the vocabulary.
        self._original_ids = {
            self._encoder.token_to_id(item["content"]): item["id"] for item in document["added_tokens"]
        }
        unknown_text = getattr(encoder.model, "unk_token", None)
        self._forbidden_ids = {token_id for text, token_id in self.token_ids.items() if text != unknown_text}
        self._forbidden_ids -= self._original_ids.keys()
        texts = sorted(self.token_ids, key=len, reverse=True)
        self._token_pattern = re.compile("|".join([f"{self._escape}(.)", *map(re.escape, texts)]), re.DOTALL)
        # A string's last character counts, because the template may append the rest of a token.
        starts = sorted({re.escape(text[0]) + rf"(?:{re.escape(text[1:2])}|\s*\Z)" for text in texts})
        self._start_pattern = re.compile(f"(?={'|'.join(starts)})" if starts else "(?!)")

    def escape_value(self, value: Any) -> Any:
        """Return a copy of the JSON value with its strings, and its keys, escaped."""
        if isinstance(value, str):
            return self._start_pattern.sub(self._escape, value)
        if isinstance(value, dict):
            return {self.escape_value(key): self.escape_value(item) for key, item in value.items()}
        return list(map(self.escape_value, value)) if isinstance(value, list) else value

    def encode_text(self, rendered_text: str) -> list[int]:
        text = self._token_pattern.sub(lambda match: match[1] or self._aliases[match[0]], rendered_text)
        token_ids = self._encoder.encode_batch_fast([text], add_special_tokens=False)[0].ids
        if not self._forbidden_ids.isdisjoint(token_ids):
            raise InputError("messages", "it contains a control token that this tokenizer cannot encode as text")
        return list(map(self._original_ids.get, token_ids, token_ids))
