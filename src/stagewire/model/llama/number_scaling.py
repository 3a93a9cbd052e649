"""Prevents or detects that a grammar turns the model's number into one of another magnitude.

Under `multipleOf: 0.1`, a mask must allow 4.25, because it begins 4.25e1. A model that means 4.25 then cannot end it.
Under `maximum: 100`, it must allow 15. A model that means 150 then cannot continue it.
"""

import itertools
import re
from collections.abc import Iterator
from typing import SupportsInt

import numpy as np
from llguidance import LLTokenizer

from stagewire.model.chat import JsonObject
from stagewire.model.interface import SamplingState
from stagewire.model.llama.grammar_vocabulary import get_token_bytes
from stagewire.model.llama.schema.document import list_subschemas
from stagewire.model.llama.schema.numbers import MAX_DIGITS
from stagewire.model.llama.token_weights import Logits

_BOUND_KEYWORDS = {"minimum", "maximum", "exclusiveMinimum", "exclusiveMaximum"}
_NUMBER_BYTES = {character.encode() for character in "0123456789.eE+-"}
_SEPARATOR_BYTES = {b".", b"\n", b"\r", b"\t"}  # Not a comma, which may separate thousands.
_NUMBER_ENDING = re.compile(rb"\d([eE][+-]?)?\Z")
_NUMBER = re.compile(rb"(?<![\w.+-])-?(?P<whole>\d+)(?P<fraction>\.\d+)?(?P<exponent>[eE][+-]?\d*)?\Z")
_STRING = re.compile(rb'"(?:[^"\\]|\\.)*"')


def requires_scaling_check(schemas: list[JsonObject]) -> bool:
    """The sampler cannot tell a number's subschema, and the forced digits of `const: 42` are no error."""
    nodes = list(_list_nodes(schemas))
    if any("multipleOf" in node for node in nodes):
        return True
    literals = [node[keyword] for node in nodes for keyword in ("const", "enum") if keyword in node]
    return any(node.keys() & _BOUND_KEYWORDS for node in nodes) and not _has_number(literals)


def _list_nodes(schema: object) -> Iterator[JsonObject]:
    if isinstance(schema, dict):
        yield schema
        schema = list_subschemas(schema)
    for item in schema if isinstance(schema, list) else ():
        yield from _list_nodes(item)


def _has_number(value: object) -> bool:
    if isinstance(value, dict | list):
        return any(map(_has_number, value.values() if isinstance(value, dict) else value))
    return type(value) in (int, float)


def exclude_further_digits(
    tokenizer: LLTokenizer, state: SamplingState, logits: Logits, is_allowed: np.ndarray
) -> None:
    """If the likeliest token is a masked point or line break after a number that may end, make `is_allowed` end it.

    Otherwise the next likeliest token could be a digit, which turns 19.99 into the integer 1999.
    """
    if is_allowed[preferred_id := int(logits.argmax())]:
        return
    separator = get_token_bytes(tokenizer, preferred_id)[:1]
    if separator not in _SEPARATOR_BYTES or not _NUMBER_ENDING.search(_read_text_after_strings(tokenizer, state)):
        return
    first_bytes = {index: get_token_bytes(tokenizer, index)[:1] for index in np.flatnonzero(is_allowed).tolist()}
    number_ids = [token_id for token_id, first_byte in first_bytes.items() if first_byte in _NUMBER_BYTES]
    if len(number_ids) < len(first_bytes) and separator not in first_bytes.values():
        is_allowed[number_ids] = 0


def would_scale_number(tokenizer: LLTokenizer, state: SamplingState, logits: Logits, is_allowed: np.ndarray) -> bool:
    """Return whether the mask excludes the likeliest token in a number, and thereby changes its power of ten."""
    if is_allowed[preferred_id := int(logits.argmax())]:
        return False

    def get_first_byte(token_id: SupportsInt) -> bytes:
        return get_token_bytes(tokenizer, int(token_id))[:1]

    allowed_ids = np.flatnonzero(is_allowed)
    preferred, replacement = get_first_byte(preferred_id), get_first_byte(allowed_ids[logits[allowed_ids].argmax()])
    if replacement == preferred or not (number := _NUMBER.search(_read_text_after_strings(tokenizer, state))):
        return False
    if replacement in (b"e", b"E"):
        return True
    must_continue = all(get_first_byte(token_id) in _NUMBER_BYTES for token_id in allowed_ids)
    if number["exponent"]:
        return must_continue or preferred.isdigit()
    if number["fraction"] or replacement == b".":  # Only an exponent could scale it, which requires a mantissa.
        if must_continue and len(number["whole"]) == 1 and number["whole"] != b"0":
            return True
        if number["fraction"]:
            return False
    if preferred.isdigit():  # A leading zero and the limit on endless numbers do not depend on the schema.
        return not replacement.isdigit() and number["whole"] != b"0" and len(number["whole"]) < MAX_DIGITS
    return must_continue and replacement.isdigit()


def _read_text_after_strings(tokenizer: LLTokenizer, state: SamplingState) -> bytes:
    """Return the output's last line, or nothing if it ends inside a string."""
    line = _read_last_line(tokenizer, state)
    return b"" if b'"' in _STRING.sub(b"", line) else line


def _read_last_line(tokenizer: LLTokenizer, state: SamplingState) -> bytes:
    """JSON under a grammar has no line break and no control token, and begins after one."""
    token_ids = reversed(state.token_ids[state.prompt_count :])
    text_ids = list(itertools.takewhile(lambda token_id: not tokenizer.is_special_token(token_id), token_ids))
    return bytes(tokenizer.decode_bytes(text_ids[::-1])).rpartition(b"\n")[2]
