"""The open sequences of a stage: finds their cached prefixes, seals their blocks and chooses where copies go."""

import itertools

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.block_manager import BlockManager, compute_block_key, compute_capacities, compute_root_key
from stagewire.pipeline.block_transfer import BlockTransfer
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.fence import Wiring
from stagewire.pipeline.messages import (
    TOKEN_ID_BYTES,
    CloseSequence,
    FetchAdvanced,
    OpenSequence,
    SequenceOpened,
    SetCopyTargets,
    pack_token_ids,
)
from stagewire.pipeline.sequence import Sequence

MIN_FETCH_BLOCKS = 3  # Fewer missing blocks are replayed.
FETCH_TIMEOUT_S = 10.0  # For each reply. A KV row is no larger than an activation, so a replay would not be faster.
COPY_RETRY_DELAY_S = 0.2


class SequenceTable:
    def __init__(self, context: StageContext) -> None:
        self.sequences: dict[str, Sequence] = {}
        self.manager = BlockManager(context.environment.clock, *compute_capacities(context.config, context.backend))
        self.transfer = BlockTransfer(context, self.manager)
        self._context = context

    def open_sequence(self, sender: ActorAddress, message: OpenSequence) -> None:
        """Pin the longest prefix that this stage has or can fetch, and report its length to the first stage."""
        wiring, spec = self._context.fence.check_epoch(message), message.spec
        if wiring is None:
            return
        root_key = compute_root_key(self._context.backend.fingerprint, wiring.stage, spec.cache_namespace)
        step = BLOCK_POSITIONS * TOKEN_ID_BYTES
        # The last position is never reused, because its output is needed.
        chunks = (spec.packed_token_ids[end - step : end] for end in range(step, len(spec.packed_token_ids), step))
        keys = list(itertools.accumulate(chunks, compute_block_key, initial=root_key))[1:]
        now = self._context.environment.clock.now()
        sequence = Sequence(spec, spec.input_count, root_key, self.manager.pin_prefix(keys), now)
        self.sequences[spec.attempt_id] = sequence
        self.manager.reserve_blocks(spec.max_block_count)
        sequence.copy_target = self._select_peer(wiring, spec.copy_targets)
        missing_keys = keys[len(sequence.blocks) :]
        if len(missing_keys) >= MIN_FETCH_BLOCKS and (source := self._select_peer(wiring, spec.fetch_sources)):
            self._context.actor.spawn_task(self._fetch_prefix(wiring, sequence, source, missing_keys))
        else:
            self._report_opened(wiring, sequence)

    def start_sequence(self, sequence: Sequence, block_count: int) -> None:
        """Continue after at most `block_count` of the pinned blocks."""
        self.manager.unpin_blocks(sequence.blocks[block_count:], sequence.spec.request_id)
        sequence.blocks = sequence.blocks[:block_count]
        sequence.copied_count = min(sequence.copied_count, block_count)
        sequence.next_position, sequence.is_started = len(sequence.blocks) * BLOCK_POSITIONS, True
        if sequence.blocks:
            self.transfer.schedule_copy(sequence)

    def seal_block(self, sequence: Sequence) -> None:
        """Store the block whose last position has just passed the fence."""
        assert sequence.cache is not None
        previous_key = sequence.blocks[-1].key if sequence.blocks else sequence.root_key
        key = compute_block_key(previous_key, pack_token_ids(sequence.unsealed_token_ids[:BLOCK_POSITIONS]))
        del sequence.unsealed_token_ids[:BLOCK_POSITIONS]
        sequence.blocks.append(self.manager.pin_block(key, sequence.cache.read_block(len(sequence.blocks))))
        self.transfer.schedule_copy(sequence)

    def set_copy_targets(self, sender: ActorAddress, message: SetCopyTargets) -> None:
        wiring, sequence = self._context.fence.check_epoch(message), self.sequences.get(message.attempt_id)
        if wiring is None or sequence is None:
            return
        sequence.spec.copy_targets = message.copy_targets
        if (target := self._select_peer(wiring, message.copy_targets)) != sequence.copy_target:
            self.transfer.cancel_copy(sequence, releases_copies=True)
            sequence.copy_target = target
            self._restart_copy(sequence)

    def handle_loss(self, address: ActorAddress) -> None:
        """Copy everything again later: a lost block would make all later copies useless."""
        for sequence in self.sequences.values():
            if sequence.copy_target == address:
                self._context.actor.call_later(COPY_RETRY_DELAY_S, self._restart_copy, sequence, address)

    def close_sequence(self, sender: ActorAddress, message: CloseSequence) -> None:
        self.remove_sequence(message.attempt_id, is_finished=message.is_finished)

    def remove_sequence(self, attempt_id: str, *, is_finished: bool = False) -> None:
        if sequence := self.sequences.pop(attempt_id, None):
            sequence.is_closed = True
            self.transfer.cancel_copy(sequence, releases_copies=is_finished)
            self.manager.cancel_reservation(sequence.spec.max_block_count)
            self.manager.unpin_blocks(sequence.blocks, sequence.spec.request_id)
            if is_finished:
                self.manager.release_request(sequence.spec.request_id)

    def has_movable_sequences(self) -> bool:
        """Return whether any sequence has, or may yet get, a standby pipeline."""
        return any(sequence.spec.copy_targets != [] for sequence in self.sequences.values())

    def _restart_copy(self, sequence: Sequence, expected_target: ActorAddress | None = None) -> None:
        if not sequence.is_closed and expected_target in (None, sequence.copy_target):
            sequence.copied_count = 0
            if sequence.is_started:
                self.transfer.schedule_copy(sequence)

    def _select_peer(self, wiring: Wiring, stages: list[ActorAddress] | None) -> ActorAddress | None:
        if stages is None:
            return None
        peer = stages[wiring.stage] if stages else wiring.successor
        if peer == self._context.actor.address:
            return None
        self._context.actor.monitor(peer)
        return peer

    async def _fetch_prefix(self, wiring: Wiring, sequence: Sequence, source: ActorAddress, keys: list[bytes]) -> None:
        async for blocks in self.transfer.fetch_blocks(source, keys, FETCH_TIMEOUT_S):
            if sequence.is_closed:
                self.manager.retain_blocks(sequence.spec.request_id, blocks)
                return
            sequence.blocks += [self.manager.pin_block(key, data) for key, data in blocks]
            if source == sequence.copy_target:
                sequence.copied_count = len(sequence.blocks)
            advanced = FetchAdvanced(wiring.pipeline, wiring.epoch, sequence.spec.attempt_id)
            self._context.actor.send(wiring.members[0], advanced)
        self._report_opened(wiring, sequence)

    def _report_opened(self, wiring: Wiring, sequence: Sequence) -> None:
        opened = SequenceOpened(wiring.pipeline, wiring.epoch, sequence.spec.attempt_id, len(sequence.blocks))
        self._context.actor.send(wiring.members[0], opened)
