"""The vocabulary as llguidance sees it: each token is a byte string, or a control token that no text matches."""

import msgspec
from llguidance import LLTokenizer, TokenizerWrapper
from tokenizers import Tokenizer

from stagewire.model.llama.vocabulary import describe_encoder, is_control_token


class _LosslessEncoder:
    """Where a grammar allows only one text, llguidance encodes it and allows only the first token of the result.

    The model's tokenizer may normalize that text, prepend a space, or find a control token in it.
    """

    bos_token_id = None

    def __init__(self, tokenizer: LLTokenizer) -> None:
        self._tokenizer = tokenizer
        token_ids = range(tokenizer.vocab_size)
        self.eos_token_id = tokenizer.eos_token
        self.tokens = [tokenizer.decode_bytes([token_id]) for token_id in token_ids]
        self.special_token_ids = list(filter(tokenizer.is_special_token, token_ids))

    def __call__(self, text: bytes) -> list[int]:
        tokenizer = self._tokenizer
        token_ids: list[int] = tokenizer.tokenize_bytes(text)
        if tokenizer.decode_bytes(token_ids) != text or any(map(tokenizer.is_special_token, token_ids)):
            token_ids = tokenizer.greedy_tokenize(text.decode())
        return token_ids


def create_grammar_tokenizer(encoder: Tokenizer, eos_token_ids: list[int]) -> LLTokenizer | None:
    """Return None if the tokens of `encoder` are not byte strings."""
    document = describe_encoder(encoder)
    for token in document["added_tokens"]:
        token["special"] = is_control_token(token)
    try:
        tokenizer = LLTokenizer(msgspec.json.encode(document).decode(), eos_token=eos_token_ids or None, slices=[])
    except ValueError:
        return None
    return LLTokenizer(TokenizerWrapper(_LosslessEncoder(tokenizer)), eos_token=tokenizer.eos_tokens)


def list_markup_ids(encoder: Tokenizer, eos_token_ids: list[int]) -> list[int]:
    """Return the control tokens whose text an answer keeps, such as `</think>`."""
    tokens = (token for token in describe_encoder(encoder)["added_tokens"] if token["id"] not in eos_token_ids)
    return [token["id"] for token in tokens if is_control_token(token) and not token["special"]]


def get_token_bytes(tokenizer: LLTokenizer, token_id: int) -> bytes:
    """llguidance marks special tokens with the prefix 0xFF, so that byte's own token is a special one without text."""
    if token_id >= tokenizer.vocab_size:  # The logits may be padded beyond the vocabulary.
        return b""
    return tokenizer.decode_bytes([token_id]) or (b"\xff" if tokenizer.is_special_token(token_id) else b"")
