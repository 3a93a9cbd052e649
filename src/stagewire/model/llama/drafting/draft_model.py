"""The draft model's passes, in the model's vocabulary, and the limits of its KV caches."""

from collections.abc import Iterable, Iterator, Sequence

import numpy as np

from stagewire.model.llama.architecture import ACTIVATION_TYPE, Architecture
from stagewire.model.llama.drafting.context import DraftContext
from stagewire.model.llama.kv_cache import KvLayout
from stagewire.model.llama.sampling import TokenSampler
from stagewire.model.llama.stage import LlamaStage
from stagewire.model.llama.token_weights import Logits

MAX_WINDOW_ROWS = 4096  # Reading more KV rows would take a small model longer than reading its weights.
MIN_CACHE_BYTES = 2**29  # The caches of all sequences may take this much, or as much as the weights.
MAX_DRAFT_COUNT = 64
_ADMISSION_SHARE = 3 / 4  # Of that limit. The rest lets the caches grow.
_ABSENT_LOGIT = -1e4  # Of an id that only the model has.


class DraftModel:
    def __init__(self, stage: LlamaStage, architecture: Architecture, sampler: TokenSampler, vocab_size: int) -> None:
        """`sampler` and `vocab_size` are the model's. The sizes may differ by padding and added tokens."""
        self.sampler = sampler
        self._stage = stage
        self._draft_vocab_size, self._vocab_size = architecture.vocab_size, vocab_size
        self._activation_bytes = architecture.hidden_size * ACTIVATION_TYPE.itemsize
        cache_bytes = max(MIN_CACHE_BYTES, sum(map(len, stage.weights.parts)))
        self._max_rows = cache_bytes // KvLayout(architecture, architecture.num_hidden_layers).row_bytes
        self._window_rows = min(MAX_WINDOW_ROWS, architecture.max_context_tokens, self._max_rows // 2)
        self.max_draft_count = min(MAX_DRAFT_COUNT, self._window_rows // 4)

    def reserve_cache(self, context: DraftContext, contexts: Iterable[DraftContext]) -> bool:
        """Give `context` a cache with room for its tokens and drafts, or else take its cache and return False.

        A full window restarts with the later half of its tokens.
        """
        token_count = len(context.state.token_ids)
        if token_count - context.window_start + self.max_draft_count > self._window_rows:
            context.cache, context.window_start = None, token_count - self._window_rows // 2
        context.reserved_rows = token_count - context.window_start + self.max_draft_count
        max_rows = self._max_rows if context.cache else self._max_rows * _ADMISSION_SHARE
        if sum(item.reserved_rows for item in contexts) > max_rows:
            context.cache, context.reserved_rows = None, 0
            return False
        context.cache = context.cache or self._stage.create_cache(())
        return True

    def process_tokens(self, context: DraftContext, count: int) -> None:
        self._run_pass([context], [context.list_pending_ids(count)])

    def compute_logits(self, contexts: Sequence[DraftContext], later_ids: Sequence[Sequence[int]]) -> Iterator[Logits]:
        """Process each context's pending tokens and `later_ids`. Yield the logits from its last pending token on."""
        chunks = [
            [*item.list_pending_ids(item.pending_count), *ids] for item, ids in zip(contexts, later_ids, strict=True)
        ]
        activations, size, end, parts = self._run_pass(contexts, chunks), self._activation_bytes, 0, []
        for chunk, token_ids in zip(chunks, later_ids, strict=True):
            end += len(chunk) * size
            parts.append(activations[end - (1 + len(token_ids)) * size : end])
        padding = np.full(max(0, self._vocab_size - self._draft_vocab_size), _ABSENT_LOGIT, np.float32)
        for logits in self._stage.compute_logits(parts):
            yield np.concatenate([logits, padding]) if len(padding) else logits[: self._vocab_size]

    def _run_pass(self, contexts: Sequence[DraftContext], chunks: Sequence[Sequence[int]]) -> memoryview:
        token_ids = [token_id if token_id < self._draft_vocab_size else 0 for chunk in chunks for token_id in chunk]
        activations = self._stage.embed_tokens(token_ids)
        self._stage.forward([item.cache for item in contexts if item.cache], list(map(len, chunks)), activations)
        return activations
