"""The synthetic model of one simulated process, whose forward passes can be observed and can fail."""

import functools
from collections.abc import Callable, Sequence

from stagewire.config import ModelConfig
from stagewire.model.interface import KvCache, StageModel
from stagewire.model.synthetic import SyntheticBackend, SyntheticCache, SyntheticStage

# A prompt that starts with `FIRST_FAILING_TOKEN_ID + K` makes `forward` raise on stage K of every pipeline.
FIRST_FAILING_TOKEN_ID = 2**30 + 2**20  # Above every id of the synthetic tokenizer.


class SimulatedBackend(SyntheticBackend):
    def __init__(self, config: ModelConfig) -> None:
        super().__init__(config)
        self.is_failing = False  # While true, every forward pass raises.
        self.handle_pass: Callable[[int, SyntheticCache], None] | None = None  # Receives the stage index.

    def load_stage(self, stage_index: int) -> StageModel:
        return self._add_drafts(_SimulatedStage(self._config, stage_index, self), stage_index)


class _SimulatedStage(SyntheticStage):
    def __init__(self, config: ModelConfig, stage_index: int, backend: SimulatedBackend) -> None:
        super().__init__(config, stage_index)
        self._stage_index = stage_index
        self._backend = backend
        self._failing_row = _compute_failing_row(config, stage_index)

    def forward(self, caches: Sequence[KvCache], position_counts: Sequence[int], activations: memoryview) -> None:
        """It raises after the transform, so `caches` and `activations` have already been modified."""
        super().forward(caches, position_counts, activations)
        for cache in caches:
            assert isinstance(cache, SyntheticCache)
            if self._backend.handle_pass:
                self._backend.handle_pass(self._stage_index, cache)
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
