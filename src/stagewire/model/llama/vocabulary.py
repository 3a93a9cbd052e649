"""Loads `tokenizer.json` as it is. The transformers library may rebuild it from `tokenizer_class` instead."""

import re
from collections.abc import Iterator

import msgspec
from tokenizers import AddedToken, Tokenizer, models

from stagewire.errors import UsageError
from stagewire.model.chat import JsonObject
from stagewire.model.llama.files import (
    CONFIG_FILE,
    GENERATION_CONFIG_FILE,
    TOKENIZER_FILE,
    ModelFiles,
    read_json_file,
    require_file,
)
from stagewire.model.llama.tokenizer_config import get_special_tokens, list_declared_tokens, read_tokenizer_config

_MARKUP_PATTERN = re.compile(r"<.+>|\[.+\]")
_TOKEN_OPTIONS = ("single_word", "lstrip", "rstrip", "normalized", "special")


class _GenerationConfig(msgspec.Struct):
    eos_token_id: int | list[int] | None = None


def read_eos_token_ids(files: ModelFiles) -> list[int]:
    """Return the ids at which the transformers library ends a sequence."""
    return next(_list_eos_declarations(files), [])


def find_further_end_tokens(files: ModelFiles, encoder: Tokenizer) -> set[int]:
    """Return the special tokens that any file names as the end of sequence, and that `read_eos_token_ids` lacks.

    A fine-tune often changes only one file. An ordinary token is a stale default, which must not end an answer.
    """
    eos_text = get_special_tokens(read_tokenizer_config(files)).get("eos_token")
    declared_ids = {token_id for token_ids in _list_eos_declarations(files) for token_id in token_ids}
    return {
        token_id
        for token_id, token in encoder.get_added_tokens_decoder().items()
        if token.content == eos_text or (token.special and token_id in declared_ids)
    }.difference(read_eos_token_ids(files))


def _list_eos_declarations(files: ModelFiles) -> Iterator[list[int]]:
    for file_name in (GENERATION_CONFIG_FILE, CONFIG_FILE):
        path = files.find_file(file_name)
        token_ids = read_json_file(path, _GenerationConfig).eos_token_id if path else None
        if token_ids is not None:
            yield [token_ids] if isinstance(token_ids, int) else token_ids


def load_encoder(files: ModelFiles) -> Tokenizer:
    """Return the tokenizer, with the added tokens that the model's other files declare."""
    path = require_file(files, TOKENIZER_FILE)
    try:
        encoder = Tokenizer.from_str(path.read_text(encoding="utf-8-sig"))
        known_tokens = {token_id: token.content for token_id, token in encoder.get_added_tokens_decoder().items()}
        encoder.add_tokens(
            [
                AddedToken(token["content"], **{name: token[name] for name in _TOKEN_OPTIONS if name in token})
                for token in list_declared_tokens(files, known_tokens)
            ]
        )
    except Exception as error:  # The tokenizers library raises the base class.
        raise UsageError(f"cannot load the tokenizer of the model {files.name!r}: {error}") from error
    encoder.no_truncation()
    encoder.no_padding()
    disable_word_cache(encoder)
    return encoder


def disable_word_cache(encoder: Tokenizer) -> None:
    """All callers would share it, and the time of a request would show whether another one had the same rare words."""
    if isinstance(encoder.model, models.BPE | models.Unigram):
        encoder.model._resize_cache(0)


def is_control_token(added_token: JsonObject) -> bool:
    """Some families do not mark their markup, such as `<tool_call>`, as special."""
    return bool(added_token["special"] or _MARKUP_PATTERN.fullmatch(added_token["content"]))


def describe_encoder(encoder: Tokenizer) -> JsonObject:
    """Return the JSON document of `encoder`. The vocabulary and the merges stay undecoded."""
    document: JsonObject = msgspec.json.decode(encoder.to_str(), type=dict[str, msgspec.Raw])
    return {**document, "added_tokens": msgspec.json.decode(document["added_tokens"])}
