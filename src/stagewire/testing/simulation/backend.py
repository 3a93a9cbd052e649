"""The synthetic model of one simulated process, whose forward passes can be observed and can fail."""

import functools
from collections.abc import Callable, Sequence
from typing import Protocol

from stagewire.config import ModelConfig
from stagewire.model.interface import BLOCK_POSITIONS, KvBlock, KvCache, StageModel
from stagewire.model.synthetic import SyntheticBackend, SyntheticCache, SyntheticStage

# A prompt that starts with `FIRST_FAILING_TOKEN_ID + K` makes `forward` raise on stage K of every pipeline.
FIRST_FAILING_TOKEN_ID = 2**30 + 2**20  # Above every id of the synthetic tokenizer.


class ModelObserver(Protocol):
    def check_pass(self, stage_index: int, cache: SyntheticCache, position_count: int) -> None: ...

    def check_read(self, stage_index: int, cache: SyntheticCache, row_count: int) -> None:
        """The runtime has read rows that end at `row_count`."""

    def check_truncation(self, row_count: int, shared_count: int) -> None:
        """The runtime has provided or read the first `shared_count` rows."""


class SimulatedBackend(SyntheticBackend):
    def __init__(self, config: ModelConfig) -> None:
        super().__init__(config)
        self.is_failing = False  # While true, every forward pass raises.
        self.handle_pass: Callable[[int, SyntheticCache], None] | None = None  # Receives the stage index.
        self.observer: ModelObserver | None = None

    def load_stage(self, stage_index: int) -> StageModel:
        return self._add_drafts(_SimulatedStage(self._config, stage_index, self), stage_index)


class _ObservedCache(SyntheticCache):
    def __init__(self, blocks: Sequence[KvBlock], stage_index: int, observer: ModelObserver) -> None:
        super().__init__(blocks)
        self.shared_count = 0
        self._stage_index = stage_index
        self._observer = observer

    def read_block(self, block_index: int) -> KvBlock:
        self._record_read((block_index + 1) * BLOCK_POSITIONS)
        return super().read_block(block_index)

    def read_rows(self, start: int, stop: int) -> bytes:
        self._record_read(stop)
        return super().read_rows(start, stop)

    def truncate_rows(self, row_count: int) -> None:
        self._observer.check_truncation(row_count, self.shared_count)
        super().truncate_rows(row_count)

    def _record_read(self, row_count: int) -> None:
        self.shared_count = max(self.shared_count, row_count)
        self._observer.check_read(self._stage_index, self, row_count)


class _SimulatedStage(SyntheticStage):
    def __init__(self, config: ModelConfig, stage_index: int, backend: SimulatedBackend) -> None:
        super().__init__(config, stage_index)
        self._stage_index = stage_index
        self._backend = backend
        self._failing_row = _compute_failing_row(config, stage_index)

    def create_cache(self, blocks: Sequence[KvBlock], rows: bytes = b"") -> SyntheticCache:
        if self._backend.observer is None:
            return super().create_cache(blocks, rows)
        cache = _ObservedCache(blocks, self._stage_index, self._backend.observer)
        cache.append_rows(rows, self._row_bytes)
        cache.shared_count = cache.row_count
        return cache

    def forward(self, caches: Sequence[KvCache], position_counts: Sequence[int], activations: memoryview) -> None:
        """It raises after the transform, so `caches` and `activations` have already been modified."""
        super().forward(caches, position_counts, activations)
        for cache, position_count in zip(caches, position_counts, strict=True):
            assert isinstance(cache, SyntheticCache)
            if self._backend.handle_pass:
                self._backend.handle_pass(self._stage_index, cache)
            if self._backend.observer is not None:
                self._backend.observer.check_pass(self._stage_index, cache, position_count)
            if _read_first_row(cache, len(self._failing_row)) == self._failing_row:
                raise RuntimeError("injected failure of one request")
        if self._backend.is_failing:
            raise RuntimeError("injected failure of the stage")


def _read_first_row(cache: SyntheticCache, row_bytes: int) -> bytes:
    return bytes(memoryview(cache.blocks[0])[:row_bytes]) if cache.blocks else cache.open_rows[0]


@functools.lru_cache(maxsize=1024)
def _compute_failing_row(config: ModelConfig, stage_index: int) -> bytes:
    stages = [SyntheticStage(config, index) for index in range(stage_index + 1)]
    activation = stages[0].embed_tokens([FIRST_FAILING_TOKEN_ID + stage_index])
    for stage in stages:
        stage.forward([cache := stage.create_cache(())], [1], activation)
    return cache.open_rows[0]
