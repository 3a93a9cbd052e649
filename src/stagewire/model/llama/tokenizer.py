"""The model's own tokenizer and chat templates."""

import functools
import itertools
import sys
from collections.abc import Callable, Mapping, Sequence

import msgspec
from llguidance import LLTokenizer

from stagewire.model.chat import (
    ChatMessage,
    Conversation,
    InputError,
    Prompt,
    ResponseSchema,
)
from stagewire.model.llama.chat_format import ChatFormat
from stagewire.model.llama.chat_template import load_chat_templates
from stagewire.model.llama.control_tokens import ChatEncoder
from stagewire.model.llama.files import ModelFiles
from stagewire.model.llama.grammar import GrammarSource
from stagewire.model.llama.grammar_process import GrammarCompiler
from stagewire.model.llama.grammar_vocabulary import create_grammar_tokenizer, get_token_bytes
from stagewire.model.llama.tokenizer_config import CHAT_BOS_KEY, get_special_tokens, read_tokenizer_config
from stagewire.model.llama.vocabulary import find_further_end_tokens, load_encoder, read_eos_token_ids

_REPLACEMENT_CHARACTER = "\ufffd"
_MAX_CHARACTER_TOKENS = 4  # One for each byte.
_MAX_REDECODED_TOKENS = 16


class IncrementalDetokenizer:
    """Decodes each token after `context_ids`, because a tokenizer may strip the space that begins a text."""

    def __init__(self, decode_ids: Callable[[list[int]], str], context_ids: list[int]) -> None:
        self._decode_ids = decode_ids
        self._context_ids = context_ids
        self._context_length = len(decode_ids(context_ids))
        self._pending_ids: list[int] = []
        self.is_token_omitted = False  # Of the latest token.

    def decode_token(self, token_id: int) -> str:
        text = self._decode_text([token_id])
        self.is_token_omitted = not text
        if self.is_token_omitted:
            return ""
        self._pending_ids.append(token_id)
        if len(self._pending_ids) > _MAX_REDECODED_TOKENS:  # Decoding all of them each time would be quadratic.
            suffixes = (self._decode_text(self._pending_ids[-count:]) for count in range(2, _MAX_CHARACTER_TOKENS + 1))
            if all(suffix.endswith(_REPLACEMENT_CHARACTER) for suffix in itertools.chain([text], suffixes)):
                return ""
            text = self.get_pending_text()
        else:
            text = self.get_pending_text() if len(self._pending_ids) > 1 else text
            if text.endswith(_REPLACEMENT_CHARACTER):  # A later token may complete the UTF-8 sequence.
                return ""
        self._pending_ids.clear()
        return text

    def get_pending_text(self) -> str:
        return self._decode_text(self._pending_ids) if self._pending_ids else ""

    def _decode_text(self, token_ids: list[int]) -> str:
        return self._decode_ids(self._context_ids + token_ids)[self._context_length :]


class TransformersTokenizer:
    """A `ChatTokenizer`. Safe to call from several threads."""

    def __init__(self, files: ModelFiles, embedding_count: int = sys.maxsize) -> None:
        """`embedding_count` is the number of tokens that the weights have. The tokenizer's files may list more."""
        self._encoder = encoder = load_encoder(files)
        self.vocabulary_size: int = min(encoder.get_vocab_size(), embedding_count)
        self.has_excess_tokens = max(encoder.get_vocab().values(), default=0) >= self.vocabulary_size
        added_tokens = encoder.get_added_tokens_decoder()
        self.special_tokens = {token_id: token.content for token_id, token in added_tokens.items() if token.special}
        self._context_ids = encoder.encode("a", add_special_tokens=False).ids
        self._eos_token_ids = read_eos_token_ids(files)
        self._further_end_ids = find_further_end_tokens(files, encoder)
        self._grammar_compiler = GrammarCompiler(encoder, self._eos_token_ids)
        self.has_token_bytes = self._grammar_compiler.has_token_bytes
        chat_encoder = ChatEncoder(encoder)
        templates = load_chat_templates(files)
        self._chat_formats = {
            name: ChatFormat(template, encoder, chat_encoder, self._grammar_compiler)
            for name, template in templates.items()
        }
        self.description = get_special_tokens(config := read_tokenizer_config(files))
        self._chat_bos_id: int | None = config.get(CHAT_BOS_KEY)
        if "default" in templates:
            self.description["chat_template"] = templates["default"].source

    def encode_text(self, text: str) -> list[int]:
        """A plain prompt has no template, so the control tokens that it spells out are control tokens."""
        # Unlike encode, encode_batch_fast releases the GIL.
        return list(self._encoder.encode_batch_fast([text], add_special_tokens=bool(text))[0].ids)

    def encode_continuation(self, text: str) -> list[int]:
        return list(self._encoder.encode_batch_fast([text], add_special_tokens=False)[0].ids)

    def decode_ids(self, token_ids: list[int]) -> str:
        return str(self._encoder.decode_batch([token_ids], skip_special_tokens=False)[0])  # It releases the GIL.

    def get_token_bytes(self, token_id: int) -> bytes:
        """Needs `has_token_bytes`. The first call builds a table of the vocabulary."""
        return get_token_bytes(self._byte_tokenizer, token_id)

    @functools.cached_property
    def _byte_tokenizer(self) -> LLTokenizer | None:
        return create_grammar_tokenizer(self._encoder, self._eos_token_ids)

    def encode_chat(self, messages: Sequence[Mapping[str, str]]) -> list[int]:
        return self.encode_conversation(Conversation(msgspec.convert(messages, list[ChatMessage]))).token_ids

    def encode_conversation(self, conversation: Conversation) -> Prompt:
        formats = self._chat_formats
        chat_format = formats.get("tool_use" if conversation.tools and "tool_use" in formats else "default")
        if chat_format is None:
            raise InputError("messages", "the model has no chat template: use /v1/completions")
        prompt = chat_format.encode_conversation(conversation)
        if self._chat_bos_id is not None and prompt.token_ids[:1] != [self._chat_bos_id]:
            prompt = msgspec.structs.replace(prompt, token_ids=[self._chat_bos_id, *prompt.token_ids])
        return self._attach_end_tokens(prompt)

    def create_completion(self, token_ids: list[int], schema: ResponseSchema | None) -> Prompt:
        prompt = self._attach_end_tokens(Prompt(token_ids))
        return prompt if schema is None else self._grammar_compiler.constrain_prompt(prompt, GrammarSource(schema))

    def _attach_end_tokens(self, prompt: Prompt) -> Prompt:
        """They are part of the request and not of the model, so that a stored request keeps its output."""
        token_ids = self._further_end_ids.union(prompt.end_token_ids).difference(self._eos_token_ids)
        known_ids = sorted(token_id for token_id in token_ids if token_id < self.vocabulary_size)
        return msgspec.structs.replace(prompt, end_token_ids=tuple(known_ids))

    def create_detokenizer(self) -> IncrementalDetokenizer:
        return IncrementalDetokenizer(self._encoder.decode, self._context_ids)
