"""One occupation of a stage's device, and the calls of the model that it makes."""

from concurrent.futures import Future
from typing import cast

import msgspec

from stagewire.model.interface import (
    BLOCK_POSITIONS,
    DraftVerifier,
    KvBlock,
    KvCache,
    Sample,
    SamplingState,
    StageModel,
)
from stagewire.pipeline.execution.sequence import LateSample, Sequence
from stagewire.pipeline.messages import Token
from stagewire.pipeline.stage_messages import Batch

# One object for each id of the vocabulary, so that a list of ids takes 8 bytes for each instead of 40.
_TOKEN_OBJECTS: dict[int, int] = {}


class LoadedModel(msgspec.Struct):
    model: StageModel
    is_first: bool
    is_last: bool
    activation_bytes: int
    verifies_drafts: bool = False

    def __post_init__(self) -> None:
        self.verifies_drafts = isinstance(self.model, DraftVerifier)


class StateUpdate(msgspec.Struct, gc=False):
    """The KV state that a pass added to a sequence. It is stored only if the pass's output passes the fence."""

    sequence: Sequence
    blocks: list[KvBlock]
    rows: bytes
    row_count: int


class WorkItem(msgspec.Struct, eq=False, gc=False):
    """A micro-batch on one stage. `sequences` corresponds to the segments of `batch`."""

    batch: Batch
    sequences: list[Sequence]
    payload: memoryview | None  # None on the first stage, until it embeds the tokens.
    token_count: int
    position_count: int
    context_count: int
    queued_at: float = 0.0
    updates: list[StateUpdate] | None = None
    tokens: list[Token] | None = None
    error: Exception | None = None
    late_samples: tuple[tuple[Sequence, LateSample], ...] = ()
    has_drafts: bool = False  # Some segment has `DraftTokens`.


class ForwardPass(msgspec.Struct, eq=False, gc=False):
    """Several prompt chunks run in one pass, so that their outputs are sent while the device decodes again."""

    loaded: LoadedModel
    items: list[WorkItem]
    token_count: int
    position_count: int
    context_count: int
    reads_rows: bool = False
    queued_at: float = 0.0  # When its last micro-batch arrived.
    started_at: float = 0.0  # The device may correct it.
    ended_at: float = 0.0

    def compute_outputs(self) -> None:
        """Run the model. This may be on the device's thread."""
        failed: set[Sequence] = set()
        for work in self.items:
            try:
                if failed and not failed.isdisjoint(work.sequences):
                    raise RuntimeError("an earlier chunk of the sequence failed")
                self._compute_work(work)
            except Exception as error:
                work.error = error
                failed.update(work.sequences)

    def _compute_work(self, work: WorkItem) -> None:
        loaded, sequences, segments = self.loaded, work.sequences, work.batch.segments
        model, caches, counts, may_update = loaded.model, [], [], self.reads_rows or work.has_drafts
        for index, (_, position, count, _) in enumerate(segments):
            sequence = sequences[index]
            caches.append(_restore_cache(model, sequence) if sequence.cache is None else sequence.cache)
            counts.append(count)
            may_update |= position % BLOCK_POSITIONS + count >= BLOCK_POSITIONS
        if work.has_drafts:
            for sequence, cache, segment in zip(sequences, caches, segments, strict=True):
                if segment[1] in sequence.draft_positions:
                    cast(DraftVerifier, model).truncate_cache(cache, segment[1])
        if (payload := work.payload) is None:
            token_ids: list[int] = []
            for sequence, (_, position, count, tokens) in zip(sequences, segments, strict=True):
                if isinstance(tokens, int):
                    token_ids += sequence.chain.token_ids[position : position + count]
                else:
                    token_ids += tokens
            payload = work.payload = model.embed_tokens(token_ids)
        model.forward(caches, counts, payload)
        if may_update:
            self._read_updates(work)
        if loaded.is_last:
            self._sample_tokens(work, payload)

    def _read_updates(self, work: WorkItem) -> None:
        for sequence, (_, start, count, tokens) in zip(work.sequences, work.batch.segments, strict=True):
            end = start + count
            if not isinstance(tokens, int):  # Only the positions that this segment commits may be read (I6).
                earlier, sequence.draft_positions = sequence.draft_positions, range(start + 1, end)
                start, end = earlier.start if earlier else start, start + 1
            if self.reads_rows or start // BLOCK_POSITIONS < end // BLOCK_POSITIONS:
                work.updates = work.updates or []
                work.updates.append(self._read_state(sequence, start, end))

    def _read_state(self, sequence: Sequence, start: int, end: int) -> StateUpdate:
        cache = sequence.cache
        assert cache is not None
        blocks = [cache.read_block(index) for index in range(start // BLOCK_POSITIONS, end // BLOCK_POSITIONS)]
        first_row = max(sequence.read_position, end - end % BLOCK_POSITIONS)
        if not self.reads_rows or end < sequence.input_count or first_row == end:
            return StateUpdate(sequence, blocks, b"", 0)
        sequence.read_position = end
        return StateUpdate(sequence, blocks, cache.read_rows(first_row, end), end - first_row)

    def _sample_tokens(self, work: WorkItem, payload: memoryview) -> None:
        size, offset = self.loaded.activation_bytes, 0
        sequences, states, activations, draft_ids = [], [], [], []
        for sequence, (_, position, count, tokens) in zip(work.sequences, work.batch.segments, strict=True):
            offset += count * size
            if position + count >= sequence.input_count:
                if (state := sequence.sampling_state) is None:
                    spec, token_ids = sequence.spec, sequence.chain.token_ids[: position + count]
                    shared_ids = list(map(_TOKEN_OBJECTS.setdefault, token_ids, token_ids))
                    state = sequence.sampling_state = SamplingState(spec.sampling, shared_ids, spec.prompt_count)
                sequences.append(sequence)
                states.append(state)
                draft_ids.append(() if isinstance(tokens, int) else tokens[1:])
                activations.append(payload[offset - (1 + len(draft_ids[-1])) * size : offset])
        work.tokens, model = [], self.loaded.model
        if not states:
            return
        samples = (
            cast(DraftVerifier, model).verify_drafts(states, activations, draft_ids)
            if any(draft_ids)
            else model.sample_tokens(states, activations)
        )
        for sequence, sample in zip(sequences, samples, strict=True):
            if isinstance(sample, Future):
                work.late_samples += ((sequence, sample),)
            else:
                record_samples(sequence, sample, work.tokens)


def record_samples(sequence: Sequence, samples: Sample | list[Sample], tokens: list[Token]) -> None:
    """Append `samples` to the sequence's sampling state, and to `tokens`."""
    state = sequence.sampling_state
    assert state is not None
    for sample in samples if isinstance(samples, list) else (samples,):
        tokens.append((sequence.spec.attempt_id, state.token_index, sample.token_id, sample.logprobs))
        if sample.token_id is not None:
            state.token_ids.append(sample.token_id)


def _restore_cache(model: StageModel, sequence: Sequence) -> KvCache:
    chain = sequence.chain
    sequence.cache = model.create_cache([block.data for block in chain.blocks], b"".join(chain.rows))
    return sequence.cache
