"""Keeps the blocks of each idle conversation on two stages, for as long as it is likely to continue (S7).

A stage that remains the only holder makes another copy. It needs no pipeline and no entry node for that.
"""

import itertools
import math
from collections import Counter, deque
from dataclasses import dataclass, field
from functools import partial

from msgspec.structs import replace

from stagewire.actor import ActorAddress
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.kv_cache.block_finder import BlockFinder
from stagewire.pipeline.kv_cache.block_manager import BlockManager
from stagewire.pipeline.kv_cache.block_sender import BlockSender, Transfer, TransferKind
from stagewire.pipeline.kv_cache.budget import list_pool_ids
from stagewire.pipeline.kv_cache.disk_tier import DiskTier
from stagewire.pipeline.kv_cache.peers import COPY_PEER_COUNT, rank_peers, serves_stage
from stagewire.pipeline.messages import REWRITTEN_BLOCKS
from stagewire.pipeline.names import STAGE_ACTOR_ID
from stagewire.pipeline.stage_messages import Conversation, ConversationHeld
from stagewire.transport.interface import NodeId

CONTINUATION_TIME_S = 900.0  # After a longer pause the blocks stay cached, but a lost copy is not restored.
MAX_COMPARED_COUNT = 8  # Of one namespace's conversations. More digests would cost as much as the keys that they save.
MAX_REMOTE_WAIT_S = 10.0  # For a copy to another site. Then one within the site is better than none.
MAX_WRITE_WAIT_S = 5.0  # For the disk, before a copy is answered. A slower one must not delay all other copies.
WRITE_POLL_INTERVAL_S = 0.05
HOLDING_OVERHEAD_BYTES = 1024
KEY_REFERENCE_BYTES = 8  # The keys themselves belong to the blocks.
MAX_BUDGET_SHARE = 1 / 8  # For all holdings. Only conversations with a long common prefix reach it.


@dataclass(slots=True, eq=False)
class _Copy:
    target: NodeId
    is_remote: bool | None  # Whether a restoration crosses sites. None if it only completes a standby's copy.
    transfer: Transfer | None = None


@dataclass(slots=True, eq=False)
class _Holding:
    conversation: Conversation
    copied_at: float  # When it was last known to have a copy.
    holder_id: NodeId | None = None  # The other stage that has all of its blocks.
    copy: _Copy | None = None
    failed_ids: set[NodeId] = field(default_factory=set)
    is_refused: bool = False  # A stage had no room for it. Copying it again would only evict another.
    missing_count: float = math.inf  # After its last incomplete copy. It is repeated while that number falls.

    @property
    def byte_count(self) -> int:
        return HOLDING_OVERHEAD_BYTES + KEY_REFERENCE_BYTES * len(self.conversation.keys)


class ConversationKeeper:
    def __init__(
        self, context: StageContext, manager: BlockManager, disk: DiskTier, finder: BlockFinder, sender: BlockSender
    ) -> None:
        self._actor = context.actor
        self._clock = context.environment.clock
        self._membership = context.membership
        self._manager = manager
        self._disk = disk
        self._finder = finder
        self._sender = sender
        self._holdings: dict[bytes, _Holding] = {}  # By the last key that the next turn is sure to have.
        self._is_leaving = False
        self._leaving_ids: set[NodeId] = set()  # Of live peers that drain.

    def count_conversations(self) -> tuple[int, int]:
        """Return their number, and that of those without a copy."""
        return len(self._holdings), sum(holding.holder_id is None for holding in self._holdings.values())

    def count_bytes(self) -> int:
        return sum(holding.byte_count for holding in self._holdings.values())

    def list_uncopied_requests(self) -> list[str]:
        """Return the ids of the finished requests whose standbys are still receiving their blocks."""
        holdings = (item for item in self._holdings.values() if item.copy and item.copy.is_remote is None)
        return [holding.conversation.request_id for holding in holdings]

    def find_keys(self, chain: BlockChain, end_position: int) -> list[bytes]:
        """Return the keys that `chain` has in common with an earlier turn, up to `end_position`."""
        conversations = (holding.conversation for holding in reversed(self._holdings.values()))
        candidates = (item for item in conversations if item.root_key == chain.root_key)
        for item in itertools.islice(candidates, MAX_COMPARED_COUNT):
            count = item.stable_count
            if count * BLOCK_POSITIONS <= end_position and chain.compute_digest(count) == item.stable_digest:
                return item.keys[:count]
        return []

    def start_handover(self) -> None:
        """Have each other holder confirm that it stays. It then restores the copy that this stage takes away."""
        self._is_leaving = True
        for holding in self._holdings.values():
            target, holding.holder_id, holding.copied_at = holding.holder_id, None, -math.inf
            if target is not None and holding.copy is None and self._is_alive(target):
                self._start_copy(holding, _Copy(target, None))

    def continue_handover(self) -> bool:
        """Return whether a conversation is still being copied. Each other one has a holder, or no stage can take it."""
        self._restore_copies()
        return any(holding.copy for holding in self._holdings.values())

    def add_chain(self, chain: BlockChain, prompt_count: int, idle_s: float, standby_id: NodeId | None) -> None:
        """Keep the blocks of a request that finished `idle_s` ago, with their copy on its standby."""
        ended_at, keys = self._clock.now() - idle_s, [block.key for block in chain.blocks]
        stable_count = max(1, min(len(keys), prompt_count // BLOCK_POSITIONS - REWRITTEN_BLOCKS))
        conversation = Conversation(
            chain.request_id,
            chain.root_key,
            chain.stage_index,
            keys,
            stable_count,
            ended_at + chain.cache_lifetime_s,
            ended_at + min(chain.cache_lifetime_s, CONTINUATION_TIME_S),
            stable_digest=chain.compute_digest(stable_count),
        )
        former_ids = {*self.remove_earlier_turns(conversation), *chain.source_ids} - {standby_id}
        holding = self._holdings[keys[stable_count - 1]] = _Holding(conversation, ended_at)
        for node_id in sorted(filter(self._is_alive, former_ids)):
            self._sender.schedule_transfer(self._create_transfer(conversation, node_id, TransferKind.NOTICE))
        if standby_id is not None and self._is_alive(standby_id):
            self._sender.cancel_release(standby_id, chain.request_id)
            self._start_copy(holding, _Copy(standby_id, None))

    def accept_copy(self, sender: ActorAddress, conversation: Conversation) -> None:
        """Call it after the last of its blocks has arrived."""
        manager, keys, request_id = self._manager, conversation.keys, conversation.request_id
        stable_key = keys[conversation.stable_count - 1]
        if conversation.is_sender_leaving:
            self._leaving_ids.add(sender.node_id)
        if self._is_leaving:
            manager.release_request(request_id)
            self._actor.send(sender, ConversationHeld(stable_key, request_id, False, True))
            return
        self.remove_earlier_turns(conversation)
        lifetime_s = conversation.expires_at - self._clock.now()
        if is_held := manager.retain_prefix(keys, request_id, lifetime_s, uses_disk=True) == len(keys):
            keys[:] = (block.key for block in filter(None, map(manager.get_block, keys)))  # Frees the decoded ones.
            holder_id = None if conversation.is_sender_leaving else sender.node_id
            self._holdings[stable_key] = _Holding(conversation, self._clock.now(), holder_id)
        manager.release_request(request_id)
        answer = ConversationHeld(stable_key, request_id, is_held)
        missing_count = 0 if is_held else sum(manager.get_block(key) is None for key in keys)
        if self._disk.has_room(missing_count):  # The link was faster than the disk.
            answer.missing_count = missing_count
        self._answer_copy(sender, answer, keys, self._clock.now() + MAX_WRITE_WAIT_S)

    def remove_earlier_turns(self, conversation: Conversation) -> list[NodeId]:
        """Return their other holders."""
        holdings = [self._holdings.pop(key) for key in conversation.keys if key in self._holdings]
        for holding in holdings:
            self._abandon_copy(holding)
        return [holding.holder_id for holding in holdings if holding.holder_id is not None]

    def handle_answer(self, sender: ActorAddress, answer: ConversationHeld) -> None:
        if answer.is_sender_leaving:
            self._leaving_ids.add(sender.node_id)
        holding = self._holdings.get(answer.stable_key)
        if holding is None or holding.conversation.request_id != answer.request_id:
            return
        if sender.node_id != (holding.holder_id if holding.copy is None else holding.copy.target):
            return
        has_advanced = 0 < answer.missing_count < holding.missing_count
        holding.missing_count = answer.missing_count or math.inf
        holding.holder_id, holding.copy = sender.node_id if answer.is_held else None, None
        holding.is_refused = not (answer.is_held or answer.is_sender_leaving or has_advanced)
        self._restore_copies()

    def handle_loss(self, address: ActorAddress) -> None:
        for holding in self._holdings.values():
            if holding.copy is not None and holding.copy.target == address.node_id:
                self._cancel_copy(holding)

    def check_holdings(self, budget_bytes: int) -> None:
        excess_keys = self._select_excess_holdings(MAX_BUDGET_SHARE * budget_bytes)
        now, self._leaving_ids = self._clock.now(), set(filter(self._is_alive, self._leaving_ids))
        for stable_key, holding in list(self._holdings.items()):
            conversation, holder_id = holding.conversation, holding.holder_id
            is_evicted = stable_key in excess_keys or not all(
                map(self._manager.get_block, (conversation.keys[0], stable_key))
            )
            if is_evicted or now >= conversation.kept_until:
                self._abandon_copy(self._holdings.pop(stable_key))
                if is_evicted and holder_id is not None and self._is_alive(holder_id):
                    answer = ConversationHeld(stable_key, conversation.request_id, False)
                    self._actor.send(ActorAddress(holder_id, STAGE_ACTOR_ID), answer)
            elif holding.copy is not None and not self._is_alive(holding.copy.target):
                self._cancel_copy(holding)
            elif holder_id is not None and not ((record := self._membership.get_member(holder_id)) and record.is_live):
                holding.holder_id, holding.copied_at = None, now
        self._restore_copies()

    def _select_excess_holdings(self, max_bytes: float) -> set[bytes]:
        """Return the stable keys of the oldest holdings of the namespaces that take the most memory."""
        if (excess_bytes := self.count_bytes() - max_bytes) <= 0:
            return set()
        namespace_bytes: Counter[bytes] = Counter()
        ranks = []  # The bytes of each holding and of the newer ones of its namespace.
        for stable_key, holding in reversed(self._holdings.items()):
            namespace_bytes[holding.conversation.root_key] += holding.byte_count
            ranks.append((namespace_bytes[holding.conversation.root_key], stable_key))
        ranks.sort()
        excess_keys = set()
        while excess_bytes > 0:
            excess_keys.add(stable_key := ranks.pop()[1])
            excess_bytes -= self._holdings[stable_key].byte_count
        return excess_keys

    def _answer_copy(self, sender: ActorAddress, answer: ConversationHeld, keys: list[bytes], deadline: float) -> None:
        """The answer starts the sender's next copy, which would evict the blocks that still await the disk."""
        is_pending = self._manager.is_releasing or (self._disk.is_writing and self._manager.has_unwritten_blocks(keys))
        if is_pending and self._clock.now() < deadline:
            self._actor.call_later(WRITE_POLL_INTERVAL_S, self._answer_copy, sender, answer, keys, deadline)
        else:
            self._actor.send(sender, answer)

    def _restore_copies(self) -> None:
        """Run one copy to another site at a time, and one within the site for what the links leave waiting.

        Among the blocks of one stage, the longest conversation has the costliest replay.
        """
        holdings = self._holdings.values()
        waiting = [item for item in holdings if not (item.holder_id or item.copy or item.is_refused)]
        waiting.sort(key=lambda holding: len(holding.conversation.keys))
        running = {item.copy.is_remote for item in holdings if item.copy}
        if waiting and True not in running and (target := self._choose_target(waiting[-1], is_remote=True)):
            self._start_copy(waiting.pop(), _Copy(target, True))
            running.add(True)
        if True in running:
            waiting = [item for item in waiting if self._clock.now() - item.copied_at > MAX_REMOTE_WAIT_S]
        if waiting and False not in running and (target := self._choose_target(waiting[-1], is_remote=False)):
            self._start_copy(waiting.pop(), _Copy(target, False))

    def _choose_target(self, holding: _Holding, *, is_remote: bool) -> NodeId | None:
        """Prefer another machine, and then a stage that could run the next turn."""
        conversation, local = holding.conversation, self._membership.local_record
        peers = rank_peers(self._membership, conversation.root_key, conversation.stage_index)
        peers = [peer for peer in peers if peer.node_id not in self._leaving_ids][:COPY_PEER_COUNT]
        if all(peer.node_id in holding.failed_ids for peer in peers):
            holding.failed_ids.clear()

        def get_rank(peer: MemberRecord) -> tuple[bool, bool]:
            shares_machine = not set(list_pool_ids(local)).isdisjoint(list_pool_ids(peer))
            return shares_machine, not serves_stage(peer, conversation.stage_index)

        peers = [peer for peer in peers if peer.node_id not in holding.failed_ids]
        peers = [peer for peer in peers if (peer.site != local.site) == is_remote]
        return min(peers, key=get_rank).node_id if peers else None

    def _start_copy(self, holding: _Holding, copy: _Copy) -> None:
        conversation, address, holding.copy = holding.conversation, ActorAddress(copy.target, STAGE_ACTOR_ID), copy
        self._actor.monitor(address)
        handle_count = partial(self._send_blocks, holding, copy)
        self._finder.find_blocks(address, conversation.request_id, conversation.keys, handle_count)

    def _send_blocks(self, holding: _Holding, copy: _Copy, stored_count: int) -> None:
        if holding.copy is copy:
            if (offset_s := self._finder.clock_offsets.get(copy.target)) is None:  # The target died before its answer.
                self._cancel_copy(holding)
                return
            conversation = replace(holding.conversation.shift_times(offset_s), is_sender_leaving=self._is_leaving)
            transfer = copy.transfer = self._create_transfer(conversation, copy.target, TransferKind.IDLE_COPY)
            transfer.previous_key = conversation.keys[stored_count - 1] if stored_count else b""
            transfer.unread_keys = deque(conversation.keys[stored_count:])
            self._sender.schedule_transfer(transfer)

    def _create_transfer(self, conversation: Conversation, target: NodeId, kind: TransferKind) -> Transfer:
        return Transfer(conversation.request_id, [], target, kind=kind, conversation=conversation)

    def _abandon_copy(self, holding: _Holding) -> None:
        """The target would otherwise retain the blocks as those of a running request, for `RETENTION_S`."""
        if holding.copy is not None and self._is_alive(holding.copy.target):
            self._sender.release_request(holding.copy.target, holding.conversation.request_id)
        self._cancel_copy(holding)

    def _cancel_copy(self, holding: _Holding) -> None:
        if (copy := holding.copy) is not None:
            holding.copy = None
            holding.failed_ids.add(copy.target)
            if copy.transfer is not None:
                self._sender.cancel_transfer(copy.transfer)

    def _is_alive(self, node_id: NodeId) -> bool:
        record = self._membership.get_member(node_id)
        return record is not None and record.status == MemberStatus.ALIVE
