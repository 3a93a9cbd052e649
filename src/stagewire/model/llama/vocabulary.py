"""Loads `tokenizer.json` as it is. The transformers library may rebuild it from `tokenizer_class` instead."""

import re

import msgspec
from tokenizers import AddedToken, Tokenizer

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

_MARKUP_PATTERN = re.compile(r"<.+>|\[.+\]")
_SPECIAL_TOKEN_NAMES = ("bos_token", "eos_token", "unk_token", "sep_token", "pad_token", "cls_token", "mask_token")
_TOKEN_OPTIONS = ("single_word", "lstrip", "rstrip", "normalized", "special")


class _GenerationConfig(msgspec.Struct):
    eos_token_id: int | list[int] | None = None


def read_tokenizer_config(files: ModelFiles) -> JsonObject:
    config: JsonObject = {}
    for file_name in ("special_tokens_map.json", "tokenizer_config.json"):
        if path := files.find_file(file_name):
            config |= {name: value for name, value in read_json_file(path, dict).items() if value is not None}
    return config


def get_special_tokens(config: JsonObject) -> dict[str, str]:
    """Return the text of `bos_token` and the other named tokens."""
    tokens = {name: config[name] for name in _SPECIAL_TOKEN_NAMES if config.get(name)}
    return {name: token["content"] if isinstance(token, dict) else token for name, token in tokens.items()}


def read_eos_token_ids(files: ModelFiles) -> list[int]:
    for file_name in (GENERATION_CONFIG_FILE, CONFIG_FILE):
        path = files.find_file(file_name)
        token_ids = read_json_file(path, _GenerationConfig).eos_token_id if path else None
        if token_ids is not None:
            return [token_ids] if isinstance(token_ids, int) else token_ids
    return []


def load_encoder(files: ModelFiles) -> Tokenizer:
    """Return the tokenizer, with the added tokens that only `tokenizer_config.json` declares."""
    path, config = require_file(files, TOKENIZER_FILE), read_tokenizer_config(files)
    try:
        encoder = Tokenizer.from_str(path.read_text(encoding="utf-8-sig"))
        known_ids = encoder.get_added_tokens_decoder()
        for token_id, token in sorted((int(key), item) for key, item in config.get("added_tokens_decoder", {}).items()):
            if token_id not in known_ids:
                options = {name: token[name] for name in _TOKEN_OPTIONS if name in token}
                encoder.add_tokens([AddedToken(token["content"], **options)])
        known_texts = {token.content for token in encoder.get_added_tokens_decoder().values()}
        named_texts = set(get_special_tokens(config).values()) - known_texts
        encoder.add_special_tokens(sorted(text for text in named_texts if encoder.token_to_id(text) is not None))
    except Exception as error:  # The tokenizers library raises the base class.
        raise UsageError(f"cannot load the tokenizer of the model {files.name!r}: {error}") from error
    encoder.no_truncation()
    encoder.no_padding()
    return encoder


def is_control_token(added_token: JsonObject) -> bool:
    """Some families do not mark their markup, such as `<tool_call>`, as special."""
    return bool(added_token["special"] or _MARKUP_PATTERN.fullmatch(added_token["content"]))


def describe_encoder(encoder: Tokenizer) -> JsonObject:
    """Return the JSON document of `encoder`. The vocabulary and the merges stay undecoded."""
    document: JsonObject = msgspec.json.decode(encoder.to_str(), type=dict[str, msgspec.Raw])
    return {**document, "added_tokens": msgspec.json.decode(document["added_tokens"])}
