"""A contiguous range of decoder layers, as a `StageModel`."""

import itertools
import math
import time
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import Future

import numpy as np

from stagewire.model.interface import Drafter, KvBlock, KvCache, Sample, SamplingState
from stagewire.model.llama.architecture import ACTIVATION_TYPE, Architecture, Array
from stagewire.model.llama.kv_cache import KvLayout, LlamaCache
from stagewire.model.llama.layers import MAX_LOGIT_ROWS, Decoder, OutputHead
from stagewire.model.llama.packed_weights import PackedWeights
from stagewire.model.llama.sampling import TokenSampler
from stagewire.model.llama.verification import Verification
from stagewire.model.llama.weight_formats import WEIGHT_FORMATS
from stagewire.model.llama.weights import TensorSource, WeightLoader

_TIED_NAMES = ["model.embed_tokens", "lm_head"]


class StageActivity:
    idle_since = 0.0  # By `time.monotonic`. It is infinite during a pass.


class LlamaStage:
    """It is also a `DraftVerifier` and a `DraftingStage`. Its passes share buffers, so only one may run at a time.

    Without `thread_count`, a pass uses as many of the process's cores as its size repays.
    """

    def __init__(
        self,
        architecture: Architecture,
        tensors: TensorSource | None,
        layer_indexes: range,
        sampler: TokenSampler | None,
        weight_format: str = "checkpoint",
        thread_count: int | None = None,
        weights: PackedWeights | None = None,
    ) -> None:
        self.drafter: Drafter | None = None
        self.activity = StageActivity()
        self.expert_usage = architecture.compute_expert_usage(layer_indexes)
        self._hidden_size = architecture.hidden_size
        self._embedding_multiplier = np.float32(architecture.multipliers.embedding)
        self._max_positions = architecture.max_context_tokens
        self._layout = KvLayout(architecture, len(layer_indexes))
        self._sampler = sampler
        loader = WeightLoader(tensors, WEIGHT_FORMATS[weight_format], weights)
        self.weights = loader.weights
        self._decoder = Decoder(architecture, loader, thread_count, layer_indexes)
        # With tied weights, a checkpoint may omit either matrix.
        names = [name for name in _TIED_NAMES if loader.has_tensor(f"{name}.weight")]
        embedding_name, head_name = names * 2 if architecture.tie_word_embeddings and len(names) == 1 else _TIED_NAMES
        if layer_indexes.start == 0:
            self._embedding = loader.load_table(f"{embedding_name}.weight", architecture.vocab_size, self._hidden_size)
        if layer_indexes.stop == architecture.num_hidden_layers:
            self._head = OutputHead(architecture, loader, thread_count, head_name)
        loader.finish_loading()

    def create_cache(self, blocks: Sequence[KvBlock], rows: bytes = b"") -> LlamaCache:
        return LlamaCache(self._layout, blocks, rows)

    def embed_tokens(self, token_ids: Sequence[int]) -> memoryview:
        activations = self._embedding[list(token_ids)].astype(ACTIVATION_TYPE)
        activations *= self._embedding_multiplier
        return activations.data.cast("B")

    def forward(self, caches: Sequence[KvCache], position_counts: Sequence[int], activations: memoryview) -> None:
        hidden = np.frombuffer(activations, ACTIVATION_TYPE).reshape(sum(position_counts), self._hidden_size)
        llama_caches = [cache for cache in caches if isinstance(cache, LlamaCache)]
        self.activity.idle_since = math.inf
        try:
            for segments, positions in self._split_batch(llama_caches, position_counts):
                self._decoder.transform_rows(hidden[: len(positions)], segments, positions)
                hidden = hidden[len(positions) :]
        finally:
            self.activity.idle_since = time.monotonic()
        for cache, position_count in zip(llama_caches, position_counts, strict=True):
            cache.row_count += position_count

    def compute_logits(self, activations: Sequence[memoryview]) -> Iterator[Array]:
        """Yield float32 logits for each position in `activations`. A row is valid until the next one is requested."""
        hidden = np.frombuffer(b"".join(activations), ACTIVATION_TYPE).reshape(-1, self._hidden_size)
        for start in range(0, len(hidden), MAX_LOGIT_ROWS):
            yield from self._head.compute_logits(hidden[start : start + MAX_LOGIT_ROWS])

    def sample_tokens(
        self, states: Sequence[SamplingState], activations: Sequence[memoryview]
    ) -> list[Sample | Future[Sample]]:
        assert self._sampler is not None
        return list(map(self._sampler.start_sample, states, self.compute_logits(activations)))

    def truncate_cache(self, cache: KvCache, row_count: int) -> None:
        assert isinstance(cache, LlamaCache)
        cache.truncate_rows(row_count)

    def verify_drafts(
        self, states: Sequence[SamplingState], activations: Sequence[memoryview], draft_ids: Sequence[Sequence[int]]
    ) -> list[list[Sample] | Future[list[Sample]]]:
        assert self._sampler is not None
        all_rows, results = self.compute_logits(activations), []
        for state, token_ids in zip(states, draft_ids, strict=True):
            rows = itertools.islice(all_rows, 1 + len(token_ids))
            results.append(Verification(self._sampler, state, token_ids).sample_rows(rows))
            deque(rows, maxlen=0)  # Skips those after a mismatch.
        return results

    def _split_batch(
        self, caches: Sequence[LlamaCache], position_counts: Sequence[int]
    ) -> Iterator[tuple[list[tuple[int, int, int, int]], list[int]]]:
        """Yield the fields of each `Segment` and the position of each row, for each of the fewest equal passes."""
        pass_count = -(-sum(position_counts) // self._decoder.max_rows)
        pass_rows = -(-sum(position_counts) // max(1, pass_count))
        segments: list[tuple[int, int, int, int]] = []
        positions: list[int] = []
        for cache, position_count in zip(caches, position_counts, strict=True):
            start, stop = cache.row_count, cache.row_count + position_count
            if stop > self._max_positions:
                raise ValueError(f"the sequence has {stop} positions, but the model's limit is {self._max_positions}")
            block_table = cache.reserve_rows(position_count)
            while start < stop:
                count = min(stop - start, self._decoder.segment_rows, pass_rows - len(positions))
                segments.append((len(positions), count, start, block_table))
                positions += range(start, start + count)
                start += count
                if len(positions) == pass_rows:
                    yield segments, positions
                    segments, positions = [], []
        if positions:
            yield segments, positions
