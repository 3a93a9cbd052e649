"""Drafts for the synthetic model, which exercise rewinds. They say nothing about the gain on a real model."""

from collections import deque
from collections.abc import Sequence
from concurrent.futures import Future
from typing import TYPE_CHECKING, cast

from xxhash import xxh3_64_intdigest

from stagewire.model.interface import KvBlock, KvCache, Sample, SamplingParams, SamplingState

if TYPE_CHECKING:
    from stagewire.model.synthetic import SyntheticCache, SyntheticStage

MAX_CATCH_UP_POSITIONS = 64  # For one request, because the drafter computes on the event loop.


class SyntheticDrafter:
    """Runs all `stages` ahead of the pipeline, and corrupts each token unless a hash of it falls under `acceptance`."""

    def __init__(self, stages: Sequence["SyntheticStage"], acceptance: float) -> None:
        self.stages = stages
        self.acceptance = acceptance

    def open_sequence(self, sampling: SamplingParams, token_ids: Sequence[int], prompt_count: int) -> "_DraftSequence":
        return _DraftSequence(self, SamplingState(sampling, list(token_ids), prompt_count))


class _DraftSequence:
    def __init__(self, drafter: SyntheticDrafter, state: SamplingState) -> None:
        self._drafter = drafter
        self._state = state  # Its tokens continue with `_future_ids`.
        self._future_ids: deque[int] = deque()
        self._caches = [stage.create_cache(()) for stage in drafter.stages]

    def request_drafts(self, new_ids: Sequence[int], max_count: int, min_probability: float) -> Future[list[int]]:
        for token_id in new_ids:
            self._future_ids.popleft() if self._future_ids else self._state.token_ids.append(token_id)
        acceptance = self._drafter.acceptance
        count = sum(acceptance**exponent >= min_probability for exponent in range(1, max_count + 1))
        while len(self._future_ids) < count and self._generate_token():
            pass
        first_position = len(self._state.token_ids) - len(self._future_ids)
        draft_ids = [
            token_id + (xxh3_64_intdigest(position.to_bytes(8), token_id) >= acceptance * 2**64)
            for position, token_id in zip(range(first_position, first_position + count), self._future_ids, strict=False)
        ]
        future: Future[list[int]] = Future()
        future.set_result(draft_ids)
        return future

    def close(self) -> None:
        """It holds only host memory."""

    def _generate_token(self) -> bool:
        """Return False at the end of the sequence, and while earlier tokens remain to be processed."""
        stages, state, position = self._drafter.stages, self._state, self._caches[0].row_count
        if not (token_ids := state.token_ids[position : position + MAX_CATCH_UP_POSITIONS]):
            return False
        activations = stages[0].embed_tokens(token_ids)
        for stage, cache in zip(stages, self._caches, strict=True):
            stage.forward([cache], [len(token_ids)], activations)
        if position + len(token_ids) < len(state.token_ids):
            return False
        (sample,) = stages[-1].sample_tokens([state], [activations[-len(activations) // len(token_ids) :]])
        if sample.token_id is not None:
            state.token_ids.append(sample.token_id)
            self._future_ids.append(sample.token_id)
        return sample.token_id is not None


class SpeculativeStage:
    """Makes `stage` a `DraftVerifier` and a `DraftingStage`."""

    def __init__(self, stage: "SyntheticStage", drafter: SyntheticDrafter | None) -> None:
        self.drafter = drafter
        self._stage = stage

    def create_cache(self, blocks: Sequence[KvBlock], rows: bytes = b"") -> KvCache:
        return self._stage.create_cache(blocks, rows)

    def embed_tokens(self, token_ids: Sequence[int]) -> memoryview:
        return self._stage.embed_tokens(token_ids)

    def forward(self, caches: Sequence[KvCache], position_counts: Sequence[int], activations: memoryview) -> None:
        self._stage.forward(caches, position_counts, activations)

    def sample_tokens(self, states: Sequence[SamplingState], activations: Sequence[memoryview]) -> list[Sample]:
        return self._stage.sample_tokens(states, activations)

    def truncate_cache(self, cache: KvCache, row_count: int) -> None:
        cast("SyntheticCache", cache).truncate_rows(row_count)

    def verify_drafts(
        self, states: Sequence[SamplingState], activations: Sequence[memoryview], draft_ids: Sequence[Sequence[int]]
    ) -> list[list[Sample]]:
        return list(map(self._verify_sequence, states, activations, draft_ids))

    def _verify_sequence(self, state: SamplingState, activations: memoryview, draft_ids: Sequence[int]) -> list[Sample]:
        size, samples, token_count = len(activations) // (1 + len(draft_ids)), [], len(state.token_ids)
        for index, draft_id in enumerate((*draft_ids, None)):
            samples += self._stage.sample_tokens([state], [activations[index * size : (index + 1) * size]])
            if draft_id is None or samples[-1].token_id != draft_id:
                break
            state.token_ids.append(draft_id)
        del state.token_ids[token_count:]
        return samples
