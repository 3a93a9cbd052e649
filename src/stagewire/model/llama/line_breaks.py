"""Keeps a value although its JSON is one line, and many tokenizers join a line break to the punctuation before it."""

import re

import numpy as np
from llguidance import LLTokenizer

from stagewire.model.llama.token_weights import Logits

_FIRST_LINE = re.compile(rb"[^\r\n]+(?=[\r\n])")


class LineBreakTokens:
    def __init__(self, tokenizer: LLTokenizer) -> None:
        pairs = [
            (token_id, prefix_ids[0])
            for token_id in range(tokenizer.vocab_size)
            if (line := _FIRST_LINE.match(tokenizer.decode_bytes([token_id])))
            and not line[0].isspace()
            and (text := line[0].decode(errors="ignore")).encode() == line[0]
            and (prefix_ids := tokenizer.greedy_tokenize(text))
        ]
        self._token_ids, self._prefix_ids = np.array(pairs, np.intp).reshape(-1, 2).T

    def transfer_logits(self, logits: Logits, is_allowed: np.ndarray) -> None:
        """Give the logit of each masked token with a line break to the longest token that begins its first line.

        Otherwise a model that closes a string with such a token would get its second choice, which may extend it.
        A blank first line is exempt: it closes nothing, and after a bare space a model seldom begins a key.
        """
        has_logits = np.maximum(self._token_ids, self._prefix_ids) < len(logits)
        token_ids, prefix_ids = self._token_ids[has_logits], self._prefix_ids[has_logits]
        is_masked = is_allowed[token_ids] == 0
        np.maximum.at(logits, prefix_ids[is_masked], logits[token_ids[is_masked]])
        logits[token_ids[is_masked]] = -np.inf
