"""Reads the tokens that the files beside `tokenizer.json` declare, with the transformers library's precedence."""

from typing import Any

from stagewire.model.chat import JsonObject
from stagewire.model.llama.files import ModelFiles, read_json_file

# Only the translation of a GGUF file has this key: the id that begins a chat, whatever its template writes.
CHAT_BOS_KEY = "stagewire.chat_bos_id"
_STANDARD_NAMES = ("bos_token", "eos_token", "unk_token", "sep_token", "pad_token", "cls_token", "mask_token")


def read_tokenizer_config(files: ModelFiles) -> JsonObject:
    """`special_tokens_map.json` applies only without `added_tokens_decoder`, and then has precedence."""
    config = _read_optional_file(files, "tokenizer_config.json")
    if "additional_special_tokens" in config and not config.get("extra_special_tokens"):
        config["extra_special_tokens"] = config["additional_special_tokens"]
    if "added_tokens_decoder" in config:
        return config
    overrides = _read_optional_file(files, "special_tokens_map.json")
    if isinstance(extra_tokens := overrides.get("extra_special_tokens"), list):
        overrides["extra_special_tokens"] = [*_list_unnamed_tokens(config), *extra_tokens]
    return {"extra_special_tokens": overrides.get("additional_special_tokens")} | config | overrides


def get_special_tokens(config: JsonObject) -> dict[str, str]:
    """Return the text of `bos_token` and the other named tokens."""
    return {name: token["content"] for name, token in _get_named_tokens(config).items()}


def list_declared_tokens(files: ModelFiles, known_tokens: dict[int, str]) -> list[JsonObject]:
    """Return the tokens to add, in order, to a tokenizer whose added tokens are `known_tokens`.

    Adding a known token replaces its options.
    """
    config = read_tokenizer_config(files)
    named_tokens = list(_get_named_tokens(config).values())
    special_tokens = [*named_tokens, *_list_unnamed_tokens(config)]
    if "added_tokens_decoder" in config:
        numbered = {int(key): token for key, token in config["added_tokens_decoder"].items()}
    else:
        special_texts = {token["content"] for token in special_tokens}
        numbered = {
            token_id: {"content": text, "special": text in special_texts}
            for text, token_id in _read_optional_file(files, "added_tokens.json").items()
            if token_id not in known_tokens
        }
    tokens = {token["content"]: token for _, token in sorted(numbered.items())}
    for text in tokens.keys() & {token["content"] for token in named_tokens}:
        tokens[text] |= {"special": True}
    known_texts = {*known_tokens.values(), *tokens}
    for index, token in enumerate(special_tokens):
        if token["content"] not in known_texts and token not in special_tokens[:index]:
            tokens[token["content"]] = token
    return list(tokens.values())


def _get_named_tokens(config: JsonObject) -> dict[str, JsonObject]:
    values = {name: config.get(name) for name in (*_STANDARD_NAMES, *config) if name.endswith("_token")}
    if isinstance(extra_tokens := config.get("extra_special_tokens"), dict):
        values |= extra_tokens
    return {name: _describe_token(value) for name, value in values.items() if value and isinstance(value, str | dict)}


def _list_unnamed_tokens(config: JsonObject) -> list[JsonObject]:
    extra_tokens = config.get("extra_special_tokens")
    return list(map(_describe_token, extra_tokens)) if isinstance(extra_tokens, list) else []


def _describe_token(value: Any) -> JsonObject:
    return ({"content": value} if isinstance(value, str) else dict(value)) | {"special": True}


def _read_optional_file(files: ModelFiles, file_name: str) -> JsonObject:
    path = files.find_file(file_name)
    return read_json_file(path, dict) if path else {}
