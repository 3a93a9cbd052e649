"""Adds the rules about tokens that a grammar, which describes text, cannot express."""

from collections.abc import Iterable

from llguidance import LLMatcher, LLTokenizer

TRAILING_CHARACTERS = " \t\r\n;,)]}`"  # None of them extends a complete JSON value.
_MARKUP_COMMENT = "// markup tokens:"


def format_header(markup_ids: Iterable[int], has_control_after_value: bool) -> str:
    """Return the first lines of a grammar in which the control tokens `markup_ids` may stand for their text.

    llguidance forces the ordinary tokenization of a literal, without which a model spells an unknown key in fragments.
    That can panic if a control token directly follows a value.
    """
    options = '\n%llguidance {"no_forcing": true}' * has_control_after_value
    return f"{_MARKUP_COMMENT} {' '.join(map(str, markup_ids))}{options}"


class OutputMatcher:
    """A markup token, such as `</think>`, is text wherever the grammar allows its text and not the token itself.

    A complete output ends as soon as only `TRAILING_CHARACTERS` may follow, so they occur only in its last token.
    """

    def __init__(self, tokenizer: LLTokenizer, extension_bits: int, grammar: str, matcher: LLMatcher) -> None:
        """`extension_bits` is the result of `find_extension_bits`."""
        self._matcher = matcher
        self._end_bits = sum(1 << token_id for token_id in set(tokenizer.eos_tokens))
        self._extension_bits = extension_bits
        header = grammar.partition("\n")[0] if grammar.startswith(_MARKUP_COMMENT) else ""
        self._spellings: dict[int, list[int]] = {
            token_id: tokenizer.greedy_tokenize(tokenizer.decode_str([token_id]))
            for token_id in map(int, header.removeprefix(_MARKUP_COMMENT).split())
        }

    def consume_token(self, token_id: int) -> None:
        if token_id in self._spellings and not self._matcher.validate_tokens([token_id]):
            self._matcher.consume_tokens(self._spellings[token_id])
        else:
            self._matcher.consume_token(token_id)

    def compute_bitmask(self) -> bytes:
        mask = bytearray(self._matcher.compute_bitmask())
        if self._matcher.is_accepting() and not int.from_bytes(mask, "little") & self._extension_bits:
            return self._end_bits.to_bytes(len(mask), "little")
        for token_id, spelling in self._spellings.items():
            is_candidate = _has_token(mask, spelling[0]) and not _has_token(mask, token_id)
            if is_candidate and self._matcher.validate_tokens(spelling) == len(spelling):
                mask[token_id >> 3] |= 1 << (token_id & 7)
        return bytes(mask)

    def is_error(self) -> bool:
        return bool(self._matcher.is_error())

    def stop_reason(self) -> str:
        return str(self._matcher.stop_reason())


def _has_token(mask: bytearray, token_id: int) -> bool:
    return bool(mask[token_id >> 3] >> (token_id & 7) & 1)


def find_extension_bits(tokenizer: LLTokenizer) -> int:
    """Return the mask of the tokens that are no end of sequence, and have other text than `TRAILING_CHARACTERS`."""
    characters, end_ids = TRAILING_CHARACTERS.encode(), set(tokenizer.eos_tokens)
    digits = (
        "1" if token_id not in end_ids and tokenizer.decode_bytes([token_id]).strip(characters) else "0"
        for token_id in reversed(range(tokenizer.vocab_size))
    )
    return int("".join(digits), 2)
