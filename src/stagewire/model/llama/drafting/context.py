"""What the draft model holds of one sequence. Only the drafter's thread uses it."""

from collections.abc import Iterable, Sequence

import msgspec

from stagewire.model.interface import SamplingParams, SamplingState
from stagewire.model.llama.drafting.acceptance import AcceptanceTable, Guess
from stagewire.model.llama.kv_cache import LlamaCache
from stagewire.model.llama.sampling import TokenSampler
from stagewire.model.llama.token_weights import Logits, compute_weights, sum_weights


class DraftContext:
    """`state.token_ids` has the sequence's tokens, and then those of `guesses`. The cache has a window of them."""

    def __init__(
        self, sampling: SamplingParams, token_ids: Sequence[int], prompt_count: int, acceptance: AcceptanceTable
    ) -> None:
        # A grammar's matcher cannot be rewound, and most tokens are the same without it.
        sampling = msgspec.structs.replace(sampling, grammar="", top_logprobs=None)
        self.state = SamplingState(sampling, list(token_ids), prompt_count)
        self._is_sampled = sampling.temperature > 0
        self._acceptance = acceptance
        self.acceptance_rate = acceptance.create_sequence_rate(self._is_sampled)
        self.guesses: list[Guess] = []
        self.cache: LlamaCache | None = None
        self.window_start = 0
        self.reserved_rows = 0

    @property
    def processed_count(self) -> int:
        """The index of the first token that the draft model must still process."""
        return self.window_start + cache.row_count if (cache := self.cache) else 0

    @property
    def pending_count(self) -> int:
        return len(self.state.token_ids) - self.processed_count

    def append_tokens(self, new_ids: Sequence[int]) -> None:
        """Replace the guesses with the sampled tokens, and keep the rows of those that were right."""
        token_ids = self.state.token_ids
        valid_count = sampled_count = len(token_ids) - len(self.guesses)
        for guess, token_id in zip(self.guesses, new_ids, strict=False):
            self._acceptance.record_outcome(guess, token_id)
            self.acceptance_rate.record_outcome(guess.token_id == token_id)
            if guess.token_id != token_id:
                break
            valid_count += 1
        token_ids[sampled_count:], self.guesses = new_ids, []
        self.state.backend_state = None  # The penalties have counted the guesses.
        self.discard_rows(min(valid_count, len(token_ids) - 1))

    def discard_rows(self, first_index: int) -> None:
        if self.cache and first_index < self.processed_count:
            self.cache.truncate_rows(first_index - self.window_start)

    def list_pending_ids(self, max_count: int) -> list[int]:
        token_ids = self.state.token_ids[self.processed_count : self.processed_count + max_count]
        if self.processed_count == self.window_start:
            token_ids[0] = self.state.token_ids[0]  # Many models need their first token as an attention sink.
        return token_ids

    def add_guesses(self, sampler: TokenSampler, rows: Iterable[Logits], repeated_ids: Sequence[int]) -> bool:
        """Guess a token from each row, while it equals the next of `repeated_ids`. Return False at the sequence's end.

        The random bits depend only on the seed and the token's index, so the model will use the same ones.
        """
        state = self.state
        for logits, repeated_id in zip(rows, [*repeated_ids, None], strict=False):
            is_forced = state.token_index < len(state.sampling.forced_token_ids)  # Stage 0 drafts those itself.
            if is_forced or (token_id := sampler.sample_token(state, logits).token_id) is None:
                return False
            weights = compute_weights(logits, float(logits.max()), state.sampling.temperature or 1.0)
            probability = int(weights[token_id]) / sum_weights(weights)
            self.guesses.append(Guess(token_id, probability, self._is_sampled, token_id == repeated_id))
            state.token_ids.append(token_id)
            if token_id != repeated_id:
                break
        return True
