"""Translates a GGUF file's metadata into the content of the tokenizer's files."""

from collections.abc import Mapping
from typing import Any, NamedTuple

from gguf.constants import TokenType

from stagewire.errors import UsageError
from stagewire.model.chat import JsonObject

Metadata = Mapping[str, Any]

_PREFIX = "tokenizer.ggml."
_TOKEN_KEYS = {"bos_token": "bos", "eos_token": "eos", "unk_token": "unknown", "pad_token": "padding"}
_SPECIAL_TYPES = (TokenType.CONTROL, TokenType.UNKNOWN)
_SPACE = "▁"


class _Splitting(NamedTuple):
    """How a byte-level tokenizer divides a text into words. A GGUF file has only a name for it."""

    pattern: str | None = None  # None is that of GPT-2.
    splits_digits: bool = False
    ignores_merges: bool = False  # For a word that is in the vocabulary.
    is_normalized: bool = False
    adds_bos: bool = False  # Unless the file says otherwise.


def _build_pattern(words: str, digits: str, line_ends: str = r"\r\n") -> str:
    return rf"{words}|{digits}| ?[^\s\p{{L}}\p{{N}}]+[{line_ends}]*|\s*[\r\n]+|\s+(?!\S)|\s+"


_WORD_START, _UPPER, _LOWER = r"[^\r\n\p{L}\p{N}]?", r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]"
_WORDS = rf"(?i:'s|'t|'re|'ve|'m|'ll|'d)|{_WORD_START}\p{{L}}+"
_CASED_WORDS = f"{_WORD_START}{_UPPER}*{_LOWER}+|{_WORD_START}{_UPPER}+{_LOWER}*"
_LLAMA3 = _Splitting(_build_pattern(_WORDS, r"\p{N}{1,3}"), ignores_merges=True, adds_bos=True)
# By `tokenizer.ggml.pre`.
_SPLITTINGS = {
    "gpt-2": _Splitting(),
    **dict.fromkeys(("smollm", "refact", "starcoder"), _Splitting(splits_digits=True)),
    **dict.fromkeys(("llama-bpe", "llama3", "llama-v3"), _LLAMA3),
    **dict.fromkeys(("qwen2", "deepseek-r1-qwen"), _Splitting(_build_pattern(_WORDS, r"\p{N}"), is_normalized=True)),
    "glm4": _LLAMA3._replace(adds_bos=False),
    "tekken": _LLAMA3._replace(pattern=_build_pattern(_CASED_WORDS, r"\p{N}", r"\r\n/")),
}


def check_tokenizer(metadata: Metadata) -> None:
    model, splitting = (metadata.get(_PREFIX + key) for key in ("model", "pre"))
    if model not in ("gpt2", "llama"):
        raise UsageError(f"the GGUF file has {_PREFIX}model {model!r:.80}: expected gpt2 or llama")
    if model == "gpt2" and str(splitting) not in _SPLITTINGS:
        raise UsageError(f"the GGUF file has {_PREFIX}pre {splitting!r:.80}: expected {', '.join(_SPLITTINGS)}")
    for key in ("remove_extra_whitespaces", "precompiled_charsmap"):
        if metadata.get(_PREFIX + key):
            raise UsageError(f"the GGUF file has {_PREFIX}{key}: not supported")


def build_tokenizer(metadata: Metadata) -> JsonObject:
    """Return the content of tokenizer.json."""
    tokens: list[str] = metadata[f"{_PREFIX}tokens"]
    token_types = metadata.get(f"{_PREFIX}token_type") or [TokenType.NORMAL] * len(tokens)
    token_count = 1 + max(index for index, token_type in enumerate(token_types) if token_type != TokenType.UNUSED)
    vocabulary = {token: index for index, token in enumerate(tokens[:token_count])}  # The rest pads the embedding.
    if metadata[f"{_PREFIX}model"] == "llama":
        document, adds_bos = _build_sentence_piece(metadata, vocabulary, token_types), True
    else:
        splitting = _SPLITTINGS[metadata[f"{_PREFIX}pre"]]
        document, adds_bos = _build_byte_level(metadata, splitting), splitting.adds_bos
    document["model"] |= {"type": "BPE", "vocab": vocabulary}
    options = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    document["added_tokens"] = [
        {"id": index, "content": tokens[index], "special": token_type in _SPECIAL_TYPES, **options}
        for index, token_type in enumerate(token_types)
        if token_type in (*_SPECIAL_TYPES, TokenType.USER_DEFINED)
    ]
    return document | {"version": "1.0", "post_processor": _build_template(metadata, adds_bos)}


def build_tokenizer_config(metadata: Metadata) -> JsonObject:
    config: JsonObject = {name: token for name, key in _TOKEN_KEYS.items() if (token := _find_token(metadata, key))}
    keys = {"default": "tokenizer.chat_template", "tool_use": "tokenizer.chat_template.tool_use"}
    return config | {"chat_template": {name: metadata[key] for name, key in keys.items() if key in metadata}}


def build_generation_config(metadata: Metadata) -> JsonObject:
    """A sequence also ends at the end of a turn or of a message."""
    keys = (f"{_PREFIX}{name}_token_id" for name in ("eos", "eot", "eom"))
    return {"eos_token_id": list(dict.fromkeys(metadata[key] for key in keys if key in metadata))}


def _find_token(metadata: Metadata, name: str) -> str | None:
    tokens, token_id = metadata[f"{_PREFIX}tokens"], metadata.get(f"{_PREFIX}{name}_token_id", -1)
    return tokens[token_id] if 0 <= token_id < len(tokens) else None


def _build_byte_level(metadata: Metadata, splitting: _Splitting) -> JsonObject:
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
    steps: list[JsonObject] = [{"type": "Digits", "individual_digits": True}] if splitting.splits_digits else []
    if splitting.pattern:
        steps += [{"type": "Split", "pattern": {"Regex": splitting.pattern}, "behavior": "Isolated", "invert": False}]
    return {
        "normalizer": {"type": "NFC"} if splitting.is_normalized else None,
        "pre_tokenizer": {
            "type": "Sequence",
            "pretokenizers": [*steps, byte_level | {"use_regex": not splitting.pattern}],
        },
        "decoder": byte_level,
        "model": {"merges": metadata.get(f"{_PREFIX}merges", []), "ignore_merges": splitting.ignores_merges},
    }


def _build_sentence_piece(metadata: Metadata, vocabulary: dict[str, int], token_types: list[int]) -> JsonObject:
    """SentencePiece merges the pair whose result has the highest score, so the scores give the order of the merges."""
    scores, has_prefix = metadata[f"{_PREFIX}scores"], metadata.get(f"{_PREFIX}add_space_prefix", True)
    merges = sorted(
        (-scores[index], vocabulary[token[:length]], token[:length], token[length:])
        for token, index in vocabulary.items()
        if token_types[index] == TokenType.NORMAL
        for length in range(1, len(token))
        if token[:length] in vocabulary and token[length:] in vocabulary
    )
    decoders: list[JsonObject] = [{"type": "Replace", "pattern": {"String": _SPACE}, "content": " "}]
    decoders += [{"type": "ByteFallback"}, {"type": "Fuse"}]
    decoders += [{"type": "Strip", "content": " ", "start": 1, "stop": 0}] if has_prefix else []
    prepend_scheme = "first" if has_prefix else "never"
    return {
        "pre_tokenizer": {"type": "Metaspace", "replacement": _SPACE, "prepend_scheme": prepend_scheme, "split": False},
        "decoder": {"type": "Sequence", "decoders": decoders},
        "model": {
            "merges": [merge[2:] for merge in merges],
            "byte_fallback": True,
            "fuse_unk": True,
            "unk_token": _find_token(metadata, "unknown"),
        },
    }


def _build_template(metadata: Metadata, adds_bos: bool) -> JsonObject:
    """Return the processor that adds the first and the last token to a plain prompt."""
    tokens = {
        name: {"id": name, "ids": [metadata[f"{_PREFIX}{name}_token_id"]], "tokens": [token]}
        for name, default in (("bos", adds_bos), ("eos", False))
        if metadata.get(f"{_PREFIX}add_{name}_token", default) and (token := _find_token(metadata, name))
    }
    pieces = [
        {"Sequence" if name == "A" else "SpecialToken": {"id": name, "type_id": 0}}
        for name in ("bos", "A", "eos")
        if name == "A" or name in tokens
    ]
    return {"type": "TemplateProcessing", "single": pieces, "pair": pieces, "special_tokens": tokens}
