"""The model's own tokenizer and chat template, through the transformers library."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any

from jinja2 import TemplateError

from stagewire.errors import UsageError
from stagewire.model.llama.files import OPTIONAL_TOKENIZER_FILES, TOKENIZER_FILE, ModelFiles, require_file

_REPLACEMENT_CHARACTER = "\ufffd"


class IncrementalDetokenizer:
    """Decodes each token after `context_ids`, because a tokenizer may strip the space that begins a text."""

    def __init__(self, decode_ids: Callable[[list[int]], str], context_ids: list[int]) -> None:
        self._decode_ids = decode_ids
        self._context_ids = context_ids
        self._context_length = len(decode_ids(context_ids))
        self._pending_ids: list[int] = []

    def decode_token(self, token_id: int) -> str:
        self._pending_ids.append(token_id)
        text = self._decode_ids(self._context_ids + self._pending_ids)[self._context_length :]
        if text.endswith(_REPLACEMENT_CHARACTER):  # A later token may complete the UTF-8 sequence.
            return ""
        self._pending_ids.clear()
        return text


class TransformersTokenizer:
    """Safe to call from several threads."""

    def __init__(self, files: ModelFiles) -> None:
        os.environ.setdefault("TRANSFORMERS_VERBOSITY", "error")  # Standard error is the event log.
        from transformers import AutoTokenizer  # Takes seconds, and stage nodes do not need it.

        directory = require_file(files, TOKENIZER_FILE).parent
        for file_name in OPTIONAL_TOKENIZER_FILES:
            files.find_file(file_name)
        try:
            self._tokenizer: Any = AutoTokenizer.from_pretrained(directory, trust_remote_code=False)
        except Exception as error:  # The tokenizers library raises the base class.
            raise UsageError(f"cannot load the tokenizer of the model {files.name!r}: {error}") from error
        self._encoder = self._tokenizer.backend_tokenizer
        self._encoder.no_truncation()
        self._encoder.no_padding()
        self._context_ids = self._encode_prompt("a", add_special_tokens=False)

    def encode_text(self, text: str) -> list[int]:
        return self._encode_prompt(text, add_special_tokens=bool(text))

    def encode_chat(self, messages: Sequence[Mapping[str, str]]) -> list[int]:
        if self._tokenizer.chat_template is None:
            raise ValueError("the model has no chat template: use /v1/completions")
        try:
            text = self._tokenizer.apply_chat_template(list(messages), add_generation_prompt=True, tokenize=False)
        except TemplateError as error:
            raise ValueError(str(error)) from error
        return self._encode_prompt(text, add_special_tokens=False)

    def create_detokenizer(self) -> IncrementalDetokenizer:
        return IncrementalDetokenizer(self._encoder.decode, self._context_ids)

    def _encode_prompt(self, text: str, *, add_special_tokens: bool) -> list[int]:
        # Unlike encode, encode_batch releases the GIL.
        return list(self._encoder.encode_batch([text], add_special_tokens=add_special_tokens)[0].ids)
