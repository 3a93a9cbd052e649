"""The open sequences of a stage: finds their cached prefixes, seals their blocks and chooses where copies go."""

import itertools
import math

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.execution.sequence import Sequence
from stagewire.pipeline.kv_cache.block_fetcher import BlockFetcher
from stagewire.pipeline.kv_cache.block_manager import (
    BlockManager,
    compute_block_key,
    compute_capacities,
    compute_root_key,
)
from stagewire.pipeline.kv_cache.block_messages import StoreBlocks
from stagewire.pipeline.kv_cache.block_receiver import BlockReceiver
from stagewire.pipeline.kv_cache.block_transfer import BlockTransfer, Transfer
from stagewire.pipeline.messages import (
    TOKEN_ID_BYTES,
    CloseSequence,
    OpenSequence,
    SequenceOpened,
    SetCopyTargets,
    pack_token_ids,
)
from stagewire.pipeline.wiring.fence import Wiring

MIN_FETCH_BLOCKS = 3  # Fewer missing blocks are replayed.
COPY_RETRY_DELAY_S = 0.2
MAX_RECOVERY_S = 0.5


class SequenceTable:
    def __init__(self, context: StageContext) -> None:
        self.sequences: dict[str, Sequence] = {}
        self.manager = BlockManager(context.environment.clock, *compute_capacities(context.config, context.backend))
        self.transfer = BlockTransfer(context, self.manager, self._is_recovering)
        self._receiver = BlockReceiver(context.backend, self.manager)
        self._fetcher = BlockFetcher(context, self.manager, self._report_opened)
        self._context = context
        self._resumed_at = -math.inf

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
        blocks = self.manager.pin_prefix(keys)
        sequence = Sequence(spec, spec.input_count, root_key, blocks, now, Transfer(spec.request_id, blocks))
        self.sequences[spec.attempt_id] = sequence
        if spec.is_resumed:
            self._resumed_at = now
        self.manager.reserve_blocks(spec.max_block_count)
        self._set_copy_target(sequence, self._select_peer(wiring, spec.copy_targets))
        missing_keys = keys[len(sequence.blocks) :]
        if len(missing_keys) >= MIN_FETCH_BLOCKS and (source := self._select_peer(wiring, spec.fetch_sources)):
            self._fetcher.start_fetch(wiring, sequence, source, missing_keys)
        else:
            self._report_opened(wiring, sequence)

    def start_sequence(self, sequence: Sequence, block_count: int) -> None:
        """Continue after at most `block_count` of the pinned blocks."""
        blocks, request_id = sequence.blocks, sequence.spec.request_id
        if blocks and blocks[-1].request_id == request_id and (source := blocks[-1].source):
            sequence.copy.former_holders[source] = min(len(blocks), block_count)
        self.manager.unpin_blocks(blocks[block_count:], request_id)
        del blocks[block_count:]
        sequence.next_position, sequence.is_started = len(blocks) * BLOCK_POSITIONS, True
        self._start_copy(sequence)

    def store_blocks(self, sender: ActorAddress, message: StoreBlocks, payload: memoryview | None) -> None:
        is_intact = self._receiver.store_blocks(sender, message, payload or memoryview(b""))
        self._fetcher.pin_arrived_blocks()
        if not is_intact:
            self._fetcher.end_fetches(sender)

    def seal_block(self, sequence: Sequence) -> None:
        """Store the block whose last position has just passed the fence."""
        assert sequence.cache is not None
        previous_key = sequence.blocks[-1].key if sequence.blocks else sequence.root_key
        key = compute_block_key(previous_key, pack_token_ids(sequence.unsealed_token_ids[:BLOCK_POSITIONS]))
        del sequence.unsealed_token_ids[:BLOCK_POSITIONS]
        sequence.blocks.append(self.manager.pin_block(key, sequence.cache.read_block(len(sequence.blocks))))
        self.transfer.schedule_copy(sequence.copy)

    def set_copy_targets(self, sender: ActorAddress, message: SetCopyTargets) -> None:
        wiring, sequence = self._context.fence.check_epoch(message), self.sequences.get(message.attempt_id)
        if wiring is None or sequence is None:
            return
        sequence.spec.copy_targets = message.copy_targets
        self._set_copy_target(sequence, self._select_peer(wiring, message.copy_targets))

    def handle_loss(self, address: ActorAddress) -> None:
        """Copy everything again later: a lost block would make all later copies useless."""
        self._fetcher.end_fetches(address)
        for sequence in self.sequences.values():
            if address in sequence.copy.former_holders:
                sequence.copy.former_holders[address] = 0
            if sequence.copy.target == address:
                sequence.copy.sent_count = 0
                self.transfer.cancel_copy(sequence.copy)
                self._context.actor.call_later(COPY_RETRY_DELAY_S, self._start_copy, sequence)

    def close_sequence(self, sender: ActorAddress, message: CloseSequence) -> None:
        self.remove_sequence(message.attempt_id, is_finished=message.is_finished)

    def remove_sequence(self, attempt_id: str, *, is_finished: bool = False) -> None:
        if sequence := self.sequences.pop(attempt_id, None):
            sequence.is_closed = True
            self._fetcher.cancel_fetch(sequence)
            self.transfer.cancel_copy(sequence.copy)
            self.manager.cancel_reservation(sequence.spec.max_block_count)
            self.manager.unpin_blocks(sequence.blocks, sequence.spec.request_id)
            if is_finished:
                self.manager.release_request(sequence.spec.request_id)
                self._set_copy_target(sequence, None)
                self.transfer.release_former_holders(sequence.copy)
            sequence.copy.target = None  # Otherwise a pending release could remove the next attempt's copies.

    def has_movable_sequences(self) -> bool:
        """Return whether any sequence has, or may yet get, a standby pipeline."""
        return any(sequence.spec.copy_targets != [] for sequence in self.sequences.values())

    def _is_recovering(self) -> bool:
        """Return whether a stream that has just been interrupted awaits its replay."""
        oldest_time = self._context.environment.clock.now() - MAX_RECOVERY_S
        return self._resumed_at > oldest_time and any(
            sequence.opened_at > oldest_time
            and max(sequence.next_position, sequence.spec.prompt_count) < sequence.input_count
            for sequence in self.sequences.values()
        )

    def _set_copy_target(self, sequence: Sequence, target: ActorAddress | None) -> None:
        copy = sequence.copy
        if target == copy.target:
            return
        self.transfer.cancel_copy(copy)
        if copy.target is not None and copy.blocks:
            copy.former_holders[copy.target] = copy.sent_count
        copy.target, copy.sent_count = target, 0
        if target is not None:
            self.transfer.open_lanes(target.node_id)
        self._start_copy(sequence)

    def _start_copy(self, sequence: Sequence) -> None:
        copy = sequence.copy
        if copy.target is not None and sequence.is_started and not sequence.is_closed:
            copy.sent_count = copy.former_holders.pop(copy.target, copy.sent_count)
            self.transfer.schedule_copy(copy)

    def _select_peer(self, wiring: Wiring, stages: list[ActorAddress] | None) -> ActorAddress | None:
        if stages is None:
            return None
        peer = stages[wiring.stage] if stages else wiring.successor
        if peer == self._context.actor.address:
            return None
        self._context.actor.monitor(peer)
        return peer

    def _report_opened(self, wiring: Wiring, sequence: Sequence) -> None:
        opened = SequenceOpened(wiring.pipeline, wiring.epoch, sequence.spec.attempt_id, len(sequence.blocks))
        self._context.actor.send(wiring.members[0], opened)
