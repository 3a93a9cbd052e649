"""Keeps a value although its JSON is one line, and many tokenizers join a line break to the punctuation before it."""

import re

import numpy as np
from llguidance import LLTokenizer

from stagewire.model.llama.token_weights import Logits

_FIRST_LINE = re.compile(rb"[^\r\n]+(?=[\r\n])")
_SPACED_OPENINGS = (b' "', b" [", b" {")


class LineBreakTokens:
    def __init__(self, tokenizer: LLTokenizer) -> None:
        texts = {token_id: tokenizer.decode_bytes([token_id]) for token_id in range(tokenizer.vocab_size)}
        lines = {token_id: line[0] for token_id, text in texts.items() if (line := _FIRST_LINE.match(text))}
        self._line_pairs = _pair_prefixes(tokenizer, {key: line for key, line in lines.items() if not line.isspace()})
        self._opening_pairs = _pair_prefixes(
            tokenizer,
            {key: lines.get(key, text)[1:] for key, text in texts.items() if text.startswith(_SPACED_OPENINGS)},
        )
        self._space_ids = {token_id for token_id, text in texts.items() if text.endswith(b" ")}

    def transfer_logits(self, logits: Logits, is_allowed: np.ndarray, previous_token_id: int) -> None:
        """Give the logit of each masked token with a line break to the longest token that begins its first line.

        Otherwise a model that closes a string with such a token would get its second choice, which may extend it.
        A blank first line is exempt: it closes nothing, and after a bare space a model seldom begins a key.

        A model that gets a space instead of a line break continues to indent. So after a space, a masked token that
        opens a string or a container loses its own space. Otherwise the next choice could close an empty container.
        """
        if previous_token_id in self._space_ids:
            _transfer_masked(logits, is_allowed, self._opening_pairs)
        _transfer_masked(logits, is_allowed, self._line_pairs)


def _pair_prefixes(tokenizer: LLTokenizer, texts: dict[int, bytes]) -> np.ndarray:
    """Return a row for each key of `texts`: that token id, and that of the longest token that begins its value."""
    pairs = [
        (token_id, prefix_ids[0])
        for token_id, data in texts.items()
        if (text := data.decode(errors="ignore")).encode() == data and (prefix_ids := tokenizer.greedy_tokenize(text))
    ]
    return np.array(pairs, np.intp).reshape(-1, 2)


def _transfer_masked(logits: Logits, is_allowed: np.ndarray, pairs: np.ndarray) -> None:
    token_ids, prefix_ids = pairs[np.maximum(*pairs.T) < len(logits)].T
    is_masked = is_allowed[token_ids] == 0
    np.maximum.at(logits, prefix_ids[is_masked], logits[token_ids[is_masked]])
    logits[token_ids[is_masked]] = -np.inf
