"""The open sequences of a stage: finds their stored prefixes, seals their blocks and chooses where copies go."""

from array import array
from collections.abc import Callable
from functools import partial

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.draft_counters import DraftCounters
from stagewire.pipeline.execution.forward_pass import StateUpdate
from stagewire.pipeline.execution.sequence import Sequence
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.kv_cache.block_fetcher import MAX_ANSWER_TIME_S, MAX_FETCH_SILENCE_S, BlockFetcher
from stagewire.pipeline.kv_cache.block_finder import BlockFinder
from stagewire.pipeline.kv_cache.block_manager import RETENTION_S, BlockManager, compute_root_key
from stagewire.pipeline.kv_cache.block_receiver import BlockReceiver, split_rows
from stagewire.pipeline.kv_cache.block_sender import BlockSender, TransferKind
from stagewire.pipeline.kv_cache.budget import MemoryBudget
from stagewire.pipeline.kv_cache.conversations import ConversationKeeper
from stagewire.pipeline.kv_cache.disk_tier import DiskTier
from stagewire.pipeline.kv_cache.peers import SEARCH_PEER_COUNT, rank_peers
from stagewire.pipeline.kv_cache.standby_copies import StandbyCopies
from stagewire.pipeline.kv_usage import KvUsage
from stagewire.pipeline.links.bulk import BulkLinks
from stagewire.pipeline.messages import NO_NODE_ID, FindTokens, Location, is_costly_replay
from stagewire.pipeline.names import STAGE_ACTOR_ID
from stagewire.pipeline.stage_messages import FetchProgress, OpenSequence, SequenceOpened, SetCopyTargets, StoreBlocks
from stagewire.pipeline.token_archive import TokenArchive
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.transport.event_log import RateLimitedLog
from stagewire.transport.interface import NodeId

CHECK_INTERVAL_S = 1.0


class SequenceTable:
    def __init__(self, context: StageContext, links: BulkLinks) -> None:
        self.sequences: dict[str, Sequence] = {}
        self.budget = MemoryBudget(context.config, context.backend, context.host, context.membership)
        self.manager = BlockManager(context.environment.clock, self.budget.compute_capacity(0))
        self.disk = DiskTier(context, self.manager, self.budget)
        self.finder = BlockFinder(context, self.manager, self.disk)
        self.sender = BlockSender(context, self.manager, self.disk, links)
        self.conversations = ConversationKeeper(context, self.manager, self.disk, self.finder, self.sender)
        self.copies = StandbyCopies(context, links, self.finder, self.sender)
        self.archive = TokenArchive(context.environment.clock)
        self.draft_counters = DraftCounters()
        self.usage = KvUsage()  # At the latest check.
        self._receiver = BlockReceiver(context.backend, self.manager)
        self._fetcher = BlockFetcher(context, self.manager, self.finder)
        self._context = context
        self._log = RateLimitedLog(context.environment)
        context.actor.call_every(CHECK_INTERVAL_S, self._check_stores)

    def open_sequence(self, sender: ActorAddress, message: OpenSequence) -> None:
        """Pin the longest prefix that this stage has or can fetch, and report its length to the first stage."""
        wiring, spec = self._context.fence.check_epoch(message), message.spec
        if wiring is None:
            return
        root_key = compute_root_key(self._context.backend.fingerprint, wiring.stage, spec.cache_namespace)
        chain = BlockChain(spec.request_id, root_key, array("I", spec.packed_token_ids))
        chain.cache_lifetime_s = min(spec.cache_lifetime_s, RETENTION_S) if spec.is_private else spec.cache_lifetime_s
        end_position = spec.input_count - 1  # The last position is never reused: its output is needed.
        keys = chain.compute_keys(end_position, self.conversations.find_keys(chain, end_position))
        source_ids = self._select_peers(wiring, spec.block_sources)
        chain.stage_index, chain.source_ids = wiring.stage, set(source_ids)
        sequence = self.sequences[spec.attempt_id] = Sequence(spec, spec.input_count, chain)
        sequence.active_at, sequence.position_time_s = self._context.environment.clock.now(), message.position_time_s
        self.copies.add_chain(chain)
        chain.blocks += self.manager.pin_prefix(keys, chain.request_id)
        self.copies.set_targets(chain, self._select_peers(wiring, spec.copy_targets))
        source_ids = [node_id for node_id in source_ids if not self._is_dead(node_id)]
        if len(chain.blocks) < len(keys) and keys[len(chain.blocks)] in self.manager.spilled_blocks:
            source_ids.insert(0, self._context.environment.node_id)
        handle_end = partial(self._search_blocks, wiring, message, sequence, keys, source_ids)
        self._start_fetch(wiring, message, chain, keys, source_ids, handle_end, MAX_FETCH_SILENCE_S)

    def start_sequence(self, sequence: Sequence, position: int) -> None:
        """Continue at `position`, or at the last position before it for which this stage has the state."""
        chain, (block_count, row_count) = sequence.chain, divmod(position, BLOCK_POSITIONS)
        self._fetcher.cancel_fetch(chain)
        del chain.rows[row_count if block_count == len(chain.blocks) else 0 :]
        self.manager.unpin_blocks(chain.blocks[block_count:], chain.request_id, chain.cache_lifetime_s)
        del chain.blocks[block_count:]
        sequence.next_position = sequence.read_position = len(chain.blocks) * BLOCK_POSITIONS + len(chain.rows)
        self.copies.start_copies(chain)

    def store_update(self, update: StateUpdate) -> None:
        """Store the state whose last position has just passed the fence."""
        chain = update.sequence.chain
        if update.blocks:
            keys = chain.compute_keys((len(chain.blocks) + len(update.blocks)) * BLOCK_POSITIONS)
            for key, data in zip(keys, update.blocks, strict=False):
                block = self.manager.pin_block(key, data)
                update.sequence.duplicate_count += block.data is not data
                block.origin = block.origin or chain.origin
                chain.blocks.append(block)
            chain.rows.clear()
        if update.row_count:
            chain.rows += split_rows(update.rows, update.row_count)
        self.copies.schedule_copies(chain)

    def store_blocks(self, sender: ActorAddress, message: StoreBlocks, payload: memoryview | None) -> None:
        pin_fetched = partial(self._fetcher.handle_blocks, sender)
        try:
            is_intact = self._receiver.store_blocks(message, payload or memoryview(b""), pin_fetched)
        except Exception as error:  # Only the copy is lost (S7).
            self._log.count_event("model_failed", error=type(error).__name__)
            is_intact = False
        self._fetcher.end_fetches(message.ended_fetch_ids)
        if not is_intact:
            self._fetcher.handle_loss(sender)
        for conversation in message.moved_conversations:
            self.conversations.remove_earlier_turns(conversation)
        for conversation in message.copied_conversations:
            self.conversations.accept_copy(sender, conversation)

    def set_copy_targets(self, sender: ActorAddress, message: SetCopyTargets) -> None:
        wiring, sequence = self._context.fence.check_epoch(message), self.sequences.get(message.attempt_id)
        if wiring is not None and sequence is not None:
            sequence.spec.copy_targets = message.copy_targets
            self.copies.set_targets(sequence.chain, self._select_peers(wiring, message.copy_targets))

    def handle_loss(self, address: ActorAddress) -> None:
        self.sender.handle_loss(address.node_id)
        self.copies.handle_loss(address)
        self.conversations.handle_loss(address)
        self.finder.handle_loss(address)
        self._fetcher.handle_loss(address)

    def remove_sequence(self, attempt_id: str, *, is_finished: bool = False) -> Sequence | None:
        if sequence := self.sequences.pop(attempt_id, None):
            chain, sequence.is_closed = sequence.chain, True
            self._fetcher.cancel_fetch(chain)
            standby_id = self.copies.get_first_target(chain)
            self.copies.remove_chain(chain, is_finished=is_finished)
            # A stage that was paused or cut off learns late that the request has ended.
            idle_s = self._context.environment.clock.now() - sequence.active_at
            self.manager.duplicate_count -= sequence.duplicate_count
            self.manager.unpin_blocks(chain.blocks, chain.request_id, chain.cache_lifetime_s - idle_s)
            if is_finished:
                spec, position_count = sequence.spec, len(chain.blocks) * BLOCK_POSITIONS
                self.manager.release_request(chain.request_id, is_expendable=spec.is_private)
                if not spec.is_private and is_costly_replay(position_count, sequence.position_time_s):
                    self.conversations.add_chain(chain, spec.prompt_count, idle_s, standby_id)
            self.archive.add_attempt(sequence)
        return sequence

    def find_tokens(self, entry: ActorAddress, query: FindTokens) -> None:
        if answer := self.archive.find_tokens(query, self.sequences.values()):
            self._context.actor.send(entry, answer)

    def get_statistics(self) -> dict[str, float]:
        manager, sent_bytes, block_bytes = self.manager, self.sender.sent_bytes, self.budget.block_bytes
        sequences = self.sequences.values()
        reserved_count = sum(item.spec.count_reserved_blocks(len(item.chain.token_ids)) for item in sequences)
        conversation_count, uncopied_count = self.conversations.count_conversations()
        return {
            "kv_cache_usage_perc": min(1.0, reserved_count / manager.capacity),
            "kv_blocks_stored": len(manager.blocks),
            "kv_blocks_pinned": manager.pinned_count,
            "kv_blocks_above_budget": max(0, manager.buffer_count - manager.capacity),
            "kv_budget_bytes": manager.capacity * block_bytes,
            "kv_memory_bytes": manager.buffer_count * block_bytes,
            "kv_disk_bytes": self.disk.stored_bytes,
            "kv_disk_written_bytes_total": self.disk.written_bytes,
            "kv_disk_read_bytes_total": self.disk.read_bytes,
            "kv_disk_errors_total": self.disk.error_count,
            "kv_copied_bytes_total": sent_bytes[TransferKind.STANDBY_COPY],
            "kv_restored_bytes_total": sent_bytes[TransferKind.IDLE_COPY],
            "kv_fetched_bytes_total": sent_bytes[TransferKind.FETCH],
            "kv_conversations": conversation_count,
            "kv_conversations_without_copy": uncopied_count,
            **self.draft_counters.get_statistics(),
        }

    def has_movable_sequences(self) -> bool:
        """Return whether any sequence has, or may yet get, a standby in another pipeline."""
        own_id = self._context.environment.node_id
        return any(
            not any(own_id in location for location in sequence.spec.copy_targets)
            for sequence in self.sequences.values()
        )

    def _check_stores(self) -> None:
        self.archive.evict_outputs()
        self.manager.expire_blocks()
        overhead_count = self._count_overhead_bytes() // self.budget.block_bytes
        capacity = self.budget.compute_capacity(self.manager.buffer_count + overhead_count)
        self.manager.set_capacity(capacity, overhead_count)
        self.disk.check_space()
        self.conversations.check_holdings(capacity * self.budget.block_bytes)
        counts = capacity, self.manager.buffer_count
        budget_bytes, memory_bytes = (count * self.budget.block_bytes for count in counts)
        uncopied_count = self.conversations.count_conversations()[1]
        self.usage = KvUsage(budget_bytes, memory_bytes, self.disk.stored_bytes, uncopied_count)

    def _count_overhead_bytes(self) -> int:
        row_bytes = self._context.backend.kv_bytes_per_token
        sequence_bytes = sum(sequence.count_overhead_bytes(row_bytes) for sequence in self.sequences.values())
        return sequence_bytes + self.manager.count_retention_bytes() + self.conversations.count_bytes()

    def _start_fetch(
        self,
        wiring: Wiring,
        message: OpenSequence,
        chain: BlockChain,
        keys: list[bytes],
        source_ids: list[NodeId],
        handle_end: Callable[[], None],
        max_answer_time_s: float,
    ) -> None:
        sources = [ActorAddress(node_id, STAGE_ACTOR_ID) for node_id in source_ids]
        for source in sources:
            self._context.actor.monitor(source)
        callbacks = partial(self._report_progress, wiring, message.spec.attempt_id, chain), handle_end
        times = message.position_time_s, message.ring_time_s
        self._fetcher.start_fetch(chain, keys[len(chain.blocks) :], sources, *times, *callbacks, max_answer_time_s)

    def _search_blocks(
        self, wiring: Wiring, message: OpenSequence, sequence: Sequence, keys: list[bytes], asked_ids: list[NodeId]
    ) -> None:
        """No entry node learns of a restored copy, so a costly miss also asks the stages that could have one."""
        spec, chain, peer_ids = sequence.spec, sequence.chain, []
        missing_count = spec.stored_count - len(chain.blocks) * BLOCK_POSITIONS
        if not spec.is_private and is_costly_replay(missing_count, message.position_time_s):
            peers = rank_peers(self._context.membership, chain.root_key, wiring.stage)[:SEARCH_PEER_COUNT]
            peer_ids = [peer.node_id for peer in peers if peer.node_id not in asked_ids]
        handle_end = partial(self._report_open, wiring, sequence)
        self._start_fetch(wiring, message, chain, keys, peer_ids, handle_end, MAX_ANSWER_TIME_S)

    def _select_peers(self, wiring: Wiring, locations: list[Location]) -> list[NodeId]:
        peer_ids = dict.fromkeys(location[wiring.stage] for location in locations)
        return [node_id for node_id in peer_ids if node_id not in (NO_NODE_ID, self._context.environment.node_id)]

    def _is_dead(self, node_id: NodeId) -> bool:
        record = self._context.membership.get_member(node_id)
        return record is not None and not record.is_live

    def _report_progress(self, wiring: Wiring, attempt_id: str, chain: BlockChain, remaining_s: float) -> None:
        progress = FetchProgress(wiring.pipeline, wiring.epoch, attempt_id, remaining_s, len(chain.blocks))
        self._context.actor.send(wiring.members[0], progress)

    def _report_open(self, wiring: Wiring, sequence: Sequence) -> None:
        chain, attempt_id = sequence.chain, sequence.spec.attempt_id
        max_row_count = min(sequence.input_count - 1 - len(chain.blocks) * BLOCK_POSITIONS, BLOCK_POSITIONS - 1)
        token_ids = chain.pack_unsealed_token_ids(max_row_count)
        chain.rows += self.manager.find_rows(chain.request_id, chain.last_key, token_ids)
        opened = SequenceOpened(wiring.pipeline, wiring.epoch, attempt_id, len(chain.blocks), len(chain.rows))
        opened.inherited_count = chain.count_inherited_blocks()
        self._context.actor.send(wiring.members[0], opened)
