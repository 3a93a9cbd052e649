"""Prevents or detects that a grammar turns the model's number into one of another magnitude.

Under `multipleOf: 0.1`, a mask must allow 4.25, because it begins 4.25e1. A model that means 4.25 then cannot end it.
"""

import itertools
import re
from typing import SupportsInt

import numpy as np
from llguidance import LLTokenizer

from stagewire.model.interface import SamplingState
from stagewire.model.llama.grammar_vocabulary import get_token_bytes
from stagewire.model.llama.token_weights import Logits

_NUMBER_BYTES = {character.encode() for character in "0123456789.eE+-"}
_SEPARATOR_BYTES = {b".", b"\n", b"\r", b"\t"}  # Not a comma, which may separate thousands.
_NUMBER_ENDING = re.compile(rb"\d([eE][+-]?)?\Z")
_STRING = re.compile(rb'"(?:[^"\\]|\\.)*"')


def exclude_further_digits(
    tokenizer: LLTokenizer, state: SamplingState, logits: Logits, is_allowed: np.ndarray
) -> None:
    """If the likeliest token is a masked point or line break after a number that may end, make `is_allowed` end it.

    Otherwise the next likeliest token could be a digit, which turns 19.99 into the integer 1999.
    """
    if is_allowed[preferred_id := int(logits.argmax())]:
        return
    separator = get_token_bytes(tokenizer, preferred_id).lstrip(b" ")[:1]
    if separator not in _SEPARATOR_BYTES or not _is_in_number(tokenizer, state):
        return
    first_bytes = {index: get_token_bytes(tokenizer, index)[:1] for index in np.flatnonzero(is_allowed).tolist()}
    number_ids = [token_id for token_id, first_byte in first_bytes.items() if first_byte in _NUMBER_BYTES]
    if len(number_ids) < len(first_bytes) and separator not in first_bytes.values():
        is_allowed[number_ids] = 0


def would_scale_number(tokenizer: LLTokenizer, state: SamplingState, logits: Logits, is_allowed: np.ndarray) -> bool:
    """Return whether the mask excludes the likeliest token in a number, and forces an exponent or further digits."""
    if is_allowed[preferred_id := int(logits.argmax())]:
        return False

    def get_first_byte(token_id: SupportsInt) -> bytes:
        return get_token_bytes(tokenizer, int(token_id))[:1]

    allowed_ids = np.flatnonzero(is_allowed)
    replacement = get_first_byte(allowed_ids[logits[allowed_ids].argmax()])
    if replacement == get_first_byte(preferred_id):  # Only the tokenization differs.
        return False
    if replacement not in (b"e", b"E") and any(
        get_first_byte(token_id) not in _NUMBER_BYTES for token_id in allowed_ids
    ):
        return False
    return _is_in_number(tokenizer, state)


def _is_in_number(tokenizer: LLTokenizer, state: SamplingState) -> bool:
    """No JSON string has a line break. The JSON may begin after any control token, which a string may also contain."""
    text = b""
    token_ids = reversed(state.token_ids[state.prompt_count :])
    for is_control, group in itertools.groupby(token_ids, tokenizer.is_special_token):
        if is_control and text:
            continue
        _, line_break, line = tokenizer.decode_bytes([*group][::-1]).rpartition(b"\n")
        if not _NUMBER_ENDING.search(text := line + text):
            return False
        if b'"' not in _STRING.sub(b"", text):
            return True
        if line_break:
            break
    return False
