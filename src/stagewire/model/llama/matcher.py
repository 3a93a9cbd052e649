"""Creates llguidance matchers, and checks on the entry node that a grammar is cheap enough for the last stage.

llguidance counts its work as fuel, so a result does not depend on the machine. A million take about 30 ms.
"""

import time
from collections.abc import Iterator, Sequence

import numpy as np
from llguidance import LLMatcher, LLParserLimits, LLTokenizer

from stagewire.model.llama.output_matcher import OutputMatcher
from stagewire.model.llama.schema.rules import SchemaError, UnsupportedKeywordError

# A check visits only some states of a terminal, so the stage allows at least twice the fuel of any check.
_STAGE_FUEL = 16_000_000
_UNLIMITED_FUEL = 2**62
_MAX_ITEMS_IN_ROW = 100_000  # More than the alternatives in the largest grammar.
_MAX_ITEMS_IN_STEP = 5_000_000
_TOKENS_PER_MASK = 16  # Tokens consume the fuel that the preceding mask has left.
_MAX_GIL_HOLD_S = 0.001  # Unlike a mask, a token is consumed with the GIL held.
_MASKS_PER_SAMPLE = 4
_TOKEN_STRIDE = 7919  # A prime, which spreads the choices over the vocabulary.


def create_matcher(
    tokenizer: LLTokenizer, grammar: str, is_replay: bool = False, *, fuel: int = _STAGE_FUEL
) -> LLMatcher:
    """`fuel` limits the compilation and each mask. `get_error` reports every error, and includes no output.

    If `is_replay`, any number of tokens may precede the first mask, so the caller must limit their work.
    """
    limits = LLParserLimits(
        initial_lexer_fuel=_UNLIMITED_FUEL if is_replay else fuel,
        step_lexer_fuel=fuel,
        max_items_in_row=_MAX_ITEMS_IN_ROW,
        step_max_items=_MAX_ITEMS_IN_STEP,
        verbose_errors=False,
    )
    return LLMatcher(tokenizer, grammar, log_level=0, limits=limits)


def replay_tokens(matcher: OutputMatcher, token_ids: list[int], is_exact: bool) -> Iterator[None]:
    """Yield after each token. If `is_exact`, repeat each mask, so that no step needs more fuel than it did at first."""
    released_at = time.perf_counter()
    for token_id in token_ids:
        if is_exact:
            matcher.compute_bitmask()
        matcher.consume_token(token_id)
        if time.perf_counter() > released_at + _MAX_GIL_HOLD_S:
            time.sleep(0)
            released_at = time.perf_counter()
        yield
    if is_exact:
        matcher.compute_bitmask()


def unpack_mask(bitmask: bytes, token_count: int) -> np.ndarray:
    return np.unpackbits(np.frombuffer(bitmask, np.uint8), count=token_count, bitorder="little")


def check_grammar(tokenizer: LLTokenizer, grammar: str) -> None:
    matcher = create_matcher(tokenizer, grammar, fuel=_STAGE_FUEL // 4)
    matcher.compute_bitmask()
    if matcher.is_error():
        raise SchemaError(f"the schemas are too complex: {_get_reason(matcher)}")


def walk_grammar(tokenizer: LLTokenizer, grammar: str, fuel: int, mask_count: int, samples: Sequence[str]) -> bool:
    """Compute `mask_count` masks along one long text, and some along `samples`. Return whether any text matches."""
    matcher = create_matcher(tokenizer, grammar, fuel=fuel)
    for index in range(mask_count):
        token_ids = np.flatnonzero(unpack_mask(matcher.compute_bitmask(), tokenizer.vocab_size))
        if not index and matcher.get_error().startswith("NoExtension"):
            return False
        if matcher.is_error():
            raise UnsupportedKeywordError(_get_reason(matcher))
        if index + 1 < mask_count:
            token_id = int(token_ids[index * _TOKEN_STRIDE % len(token_ids)])
            for _ in range(_TOKENS_PER_MASK if index else 1):
                is_consumed = matcher.try_consume_tokens([token_id])
                if is_consumed and matcher.is_accepting():
                    matcher.rollback(1)
                    break
    if samples:
        _walk_samples(tokenizer, grammar, samples)
    return True


def _walk_samples(tokenizer: LLTokenizer, grammar: str, samples: Sequence[str]) -> None:
    matcher = create_matcher(tokenizer, grammar, fuel=_STAGE_FUEL // 2)
    for text in samples:
        token_ids = tokenizer.greedy_tokenize(text)
        stride = min(len(token_ids) // _MASKS_PER_SAMPLE + 1, _TOKENS_PER_MASK)
        for index, token_id in enumerate(token_ids, 1 - len(token_ids)):  # The last token has the index 0.
            if index % stride == 0:
                matcher.compute_bitmask()
            if not matcher.try_consume_tokens([token_id]):
                matcher.compute_bitmask()  # It reports the error if the token exhausted the fuel.
                break
        if matcher.is_error():
            raise UnsupportedKeywordError(_get_reason(matcher))
        matcher.reset()


def _get_reason(matcher: LLMatcher) -> str:
    """Remove the position in the grammar, and the excerpt of it, which the client has not seen."""
    return str(matcher.get_error().partition("\n")[0].rpartition("): ")[2])
