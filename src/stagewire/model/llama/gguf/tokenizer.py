"""Translates a GGUF file's metadata into the content of the tokenizer's files."""

import math
from collections.abc import Mapping
from typing import Any, NamedTuple

from gguf.constants import TokenType

from stagewire.errors import UsageError
from stagewire.model.chat import JsonObject
from stagewire.model.llama.tokenizer_config import CHAT_BOS_KEY

Metadata = Mapping[str, Any]

_PREFIX = "tokenizer.ggml."
_TOKEN_KEYS = {"bos_token": "bos", "eos_token": "eos", "unk_token": "unknown", "pad_token": "padding"}
_SPECIAL_TYPES = (TokenType.CONTROL, TokenType.UNKNOWN)
_ADDED_TYPES = (*_SPECIAL_TYPES, TokenType.USER_DEFINED)
_SPACE = "▁"
_SENTENCE_PIECE_IDS = {"unknown": 0, "bos": 1, "eos": 2}  # Unless the file says otherwise.
# The keys that the translation reads, or that affect no token. Those that end with `_token_id` only name a token.
_KNOWN_KEYS = {
    *("model", "pre", "tokens", "token_type", "token_type_count", "scores", "merges", "normalizer.nfc"),
    *(
        "add_bos_token",
        "add_eos_token",
        "add_sep_token",
        "add_space_prefix",
        "metaspace.prepend_scheme",
        "clean_spaces",
    ),
}
# A conversion loses generation_config.json, so llama.cpp also ends a sequence at the added tokens with these texts.
_END_TEXTS = {
    *("</s>", "<eos>", "[EOS]", "<|endoftext|>", "<|end_of_text|>", "<\uff5cend▁of▁sentence\uff5c>"),
    *("<|im_end|>", "<|end|>", "<|eot_id|>", "<|eom_id|>", "<end_of_turn>", "<end_of_utterance>", "<EOT>", "[EOT]"),
    *("<|fim_pad|>", "<fim_pad>", "<fim-pad>", "<|repo_name|>", "<reponame>", "<|file_sep|>"),
}
_END_NAMES = ("eos", "eot", "eom", "fim_pad", "fim_rep", "fim_sep")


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
    for key in (key for key, value in metadata.items() if key.startswith(_PREFIX) and value):
        if key.removeprefix(_PREFIX) not in _KNOWN_KEYS and not key.endswith("_token_id"):
            raise UsageError(f"the GGUF file has {key:.80}: not supported")


def build_tokenizer(metadata: Metadata) -> JsonObject:
    """Return the content of tokenizer.json."""
    tokens: list[str] = metadata[f"{_PREFIX}tokens"]
    token_types = metadata.get(f"{_PREFIX}token_type") or [TokenType.NORMAL] * len(tokens)
    token_count = 1 + max(index for index, token_type in enumerate(token_types) if token_type != TokenType.UNUSED)
    vocabulary = {token: index for index, token in enumerate(tokens[:token_count])}  # The rest pads the embedding.
    if metadata[f"{_PREFIX}model"] == "llama":
        document, is_normalized = _build_sentence_piece(metadata, vocabulary, token_types), False
    else:
        splitting = _SPLITTINGS[metadata[f"{_PREFIX}pre"]]
        document, is_normalized = _build_byte_level(metadata, splitting), splitting.is_normalized
    document["normalizer"] = {"type": "NFC"} if metadata.get(f"{_PREFIX}normalizer.nfc", is_normalized) else None
    document["model"] |= {"type": "BPE", "vocab": vocabulary}
    options = dict.fromkeys(("single_word", "lstrip", "rstrip", "normalized"), False)
    document["added_tokens"] = [
        {"id": index, "content": tokens[index], "special": token_type in _SPECIAL_TYPES, **options}
        for index, token_type in enumerate(token_types)
        if token_type in _ADDED_TYPES
    ]
    return document | {"version": "1.0", "post_processor": _build_template(metadata)}


def build_tokenizer_config(metadata: Metadata) -> JsonObject:
    config: JsonObject = {name: token for name, key in _TOKEN_KEYS.items() if (token := _find_token(metadata, key))}
    config[CHAT_BOS_KEY] = _find_added_ids(metadata).get("bos")
    keys = {"default": "tokenizer.chat_template", "tool_use": "tokenizer.chat_template.tool_use"}
    return config | {"chat_template": {name: metadata[key] for name, key in keys.items() if key in metadata}}


def build_generation_config(metadata: Metadata) -> JsonObject:
    """A sequence also ends at the end of a turn, a message, a text or a file."""
    token_ids = [token_id for name in _END_NAMES if (token_id := _find_token_id(metadata, name)) is not None]
    tokens = zip(metadata[f"{_PREFIX}tokens"], metadata.get(f"{_PREFIX}token_type", ()), strict=False)
    token_ids += [index for index, (text, kind) in enumerate(tokens) if text in _END_TEXTS and kind in _ADDED_TYPES]
    return {"eos_token_id": list(dict.fromkeys(token_ids))}


def _find_token_id(metadata: Metadata, name: str) -> int | None:
    default_id = _SENTENCE_PIECE_IDS.get(name, -1) if metadata[f"{_PREFIX}model"] == "llama" else -1
    token_id: int = metadata.get(f"{_PREFIX}{name}_token_id", default_id)
    return token_id if 0 <= token_id < len(metadata[f"{_PREFIX}tokens"]) else None


def _find_token(metadata: Metadata, name: str) -> str | None:
    return None if (token_id := _find_token_id(metadata, name)) is None else metadata[f"{_PREFIX}tokens"][token_id]


def _find_added_ids(metadata: Metadata) -> dict[str, int]:
    """Return the ids of `bos` and `eos`, if they enclose a plain prompt."""
    adds_bos = metadata[f"{_PREFIX}model"] == "llama" or _SPLITTINGS[metadata[f"{_PREFIX}pre"]].adds_bos
    return {
        name: token_id
        for name, default in (("bos", adds_bos), ("eos", False))
        if metadata.get(f"{_PREFIX}add_{name}_token", default)
        and (token_id := _find_token_id(metadata, name)) is not None
    }


def _build_byte_level(metadata: Metadata, splitting: _Splitting) -> JsonObject:
    byte_level = {"type": "ByteLevel", "add_prefix_space": False, "trim_offsets": False}
    steps: list[JsonObject] = [{"type": "Digits", "individual_digits": True}] if splitting.splits_digits else []
    if splitting.pattern:
        steps += [{"type": "Split", "pattern": {"Regex": splitting.pattern}, "behavior": "Isolated", "invert": False}]
    return {
        "pre_tokenizer": {
            "type": "Sequence",
            "pretokenizers": [*steps, byte_level | {"use_regex": not splitting.pattern}],
        },
        "decoder": byte_level,
        "model": {"merges": metadata.get(f"{_PREFIX}merges", []), "ignore_merges": splitting.ignores_merges},
    }


def _list_merges(metadata: Metadata, vocabulary: dict[str, int], token_types: list[int]) -> list[tuple[str, str]]:
    """SentencePiece merges the pair whose result has the highest score, and of equal scores the leftmost pair.

    Each merge needs a rank of its own here. The longer left part comes first, so that a run also grows from its left.
    """
    pieces = {token: index for token, index in vocabulary.items() if token_types[index] == TokenType.NORMAL}
    scores = metadata[f"{_PREFIX}scores"]
    if len({scores[index] for index in pieces.values()}) == 1:
        # A conversion from tokenizer.json has lost the scores. Training numbers the pieces in the order of the merges,
        # but the vocabularies of Llama 2 and Mistral merge runs of spaces last.
        scores = {index: -index if token.strip(_SPACE) else -math.inf for token, index in pieces.items()}
    merges = sorted(
        (-scores[index], -length, token[:length], token[length:])
        for token, index in pieces.items()
        for length in range(1, len(token))
        if token[:length] in vocabulary and token[length:] in vocabulary
    )
    return [merge[2:] for merge in merges]


def _build_sentence_piece(metadata: Metadata, vocabulary: dict[str, int], token_types: list[int]) -> JsonObject:
    has_prefix = metadata.get(f"{_PREFIX}add_space_prefix", True)
    # With `always`, the text after each added token gets the space too.
    prepend_scheme = metadata.get(f"{_PREFIX}metaspace.prepend_scheme", "always") if has_prefix else "never"
    decoders: list[JsonObject] = [{"type": "Replace", "pattern": {"String": _SPACE}, "content": " "}]
    decoders += [{"type": "ByteFallback"}, {"type": "Fuse"}]
    decoders += [{"type": "Strip", "content": " ", "start": 1, "stop": 0}] if prepend_scheme != "never" else []
    return {
        "pre_tokenizer": {"type": "Metaspace", "replacement": _SPACE, "prepend_scheme": prepend_scheme, "split": False},
        "decoder": {"type": "Sequence", "decoders": decoders},
        "model": {
            "merges": _list_merges(metadata, vocabulary, token_types),
            "byte_fallback": True,
            "fuse_unk": True,
            "unk_token": _find_token(metadata, "unknown"),
        },
    }


def _build_template(metadata: Metadata) -> JsonObject:
    """Return the processor that adds the first and the last token to a plain prompt."""
    tokens = {
        name: {"id": name, "ids": [token_id], "tokens": [_find_token(metadata, name)]}
        for name, token_id in _find_added_ids(metadata).items()
    }
    pieces = [
        {"Sequence" if name == "A" else "SpecialToken": {"id": name, "type_id": 0}}
        for name in ("bos", "A", "eos")
        if name == "A" or name in tokens
    ]
    return {"type": "TemplateProcessing", "single": pieces, "pair": pieces, "special_tokens": tokens}
