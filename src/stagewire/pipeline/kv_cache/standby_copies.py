"""Keeps a copy of each open sequence's blocks on its standbys, and releases the copies that it no longer needs."""

from dataclasses import dataclass, field
from functools import partial

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.kv_cache.block_finder import BlockFinder
from stagewire.pipeline.kv_cache.block_sender import BlockSender, Transfer
from stagewire.pipeline.links.bulk import BulkLinks
from stagewire.transport.interface import NodeId

MAX_TRAILING_BLOCKS = 2  # A copy that lacks no more than these counts as complete.
RETRY_DELAY_S = 0.2
RECONNECT_TIMEOUT_S = 4.0  # After a loss. It covers a handshake and a question over two relayed links.
RELEASE_DELAY_S = 1.0  # Until the entry node knows that the copies are complete, it recovers from the former ones.


@dataclass(slots=True)
class _Copies:
    former_ids: set[NodeId] = field(default_factory=set)  # These stages may retain blocks of the request.
    transfers: dict[NodeId, Transfer | None] = field(default_factory=dict)  # None until the target's state is known.
    is_started: bool = False


class StandbyCopies:
    def __init__(self, context: StageContext, links: BulkLinks, finder: BlockFinder, sender: BlockSender) -> None:
        self._actor = context.actor
        self._links = links
        self._finder = finder
        self._sender = sender
        self._copies: dict[BlockChain, _Copies] = {}
        self._unreleased: dict[BlockChain, float] = {}  # For how long the copies of each have been complete.
        self._is_release_scheduled = False
        self._membership, self._clock = context.membership, context.environment.clock
        self._lost_at: dict[NodeId, float] = {}  # Of the targets that have answered nothing since then.

    def add_chain(self, chain: BlockChain) -> None:
        self._copies[chain] = _Copies()

    def get_first_target(self, chain: BlockChain) -> NodeId | None:
        return next(iter(self._copies[chain].transfers), None)

    def start_copies(self, chain: BlockChain) -> None:
        """Call it once the first position of the attempt is known. Until then, `chain` may lose blocks."""
        copies = self._copies[chain]
        copies.is_started = True
        copies.former_ids |= chain.source_ids
        self.set_targets(chain, list(copies.transfers))

    def set_targets(self, chain: BlockChain, target_ids: list[NodeId]) -> None:
        copies = self._copies[chain]
        former, copies.transfers = copies.transfers, {target: copies.transfers.get(target) for target in target_ids}
        for target, transfer in former.items():
            if target not in target_ids:
                copies.former_ids.add(target)
                if transfer is not None:
                    self._sender.cancel_transfer(transfer)
        for target in target_ids:
            self._links.get_link(target)
            self._sender.cancel_release(target, chain.request_id)
            self._query_target(chain, target)
        if copies.former_ids and target_ids:
            self._unreleased[chain] = 0.0
            self._schedule_release()

    def schedule_copies(self, chain: BlockChain) -> None:
        """Only the first standby follows an input closely. Each has all of its blocks soon after the last one."""
        has_further_block = len(chain.token_ids) >= (len(chain.blocks) + 1) * BLOCK_POSITIONS
        is_deferrable = False
        for transfer in self._copies[chain].transfers.values():
            if transfer is not None:
                transfer.is_deferrable, is_deferrable = is_deferrable, has_further_block
                self._sender.schedule_transfer(transfer)

    def remove_chain(self, chain: BlockChain, *, is_finished: bool) -> None:
        self.set_targets(chain, [])
        self._unreleased.pop(chain, None)
        copies = self._copies.pop(chain)
        former_ids = copies.former_ids if copies.is_started else copies.former_ids | chain.source_ids
        for node_id in sorted(former_ids) if is_finished else ():
            self._sender.release_request(node_id, chain.request_id)

    def list_uncopied_requests(self) -> list[str]:
        """Return the ids of the requests of which a standby lacks too many blocks for a short replay."""
        return [chain.request_id for chain, copies in self._copies.items() if not _is_complete(copies)]

    def list_unreachable_targets(self) -> list[NodeId]:
        """Return the present and former targets that are alive, but to which this stage cannot connect."""
        lost_before = self._clock.now() - RECONNECT_TIMEOUT_S
        return [node_id for node_id, lost_at in self._lost_at.items() if lost_at < lost_before]

    def handle_loss(self, address: ActorAddress) -> None:
        node_id = address.node_id
        if node_id not in self._lost_at and any(node_id in copies.transfers for copies in self._copies.values()):
            self._lost_at[node_id] = self._clock.now()
            self._actor.call_later(RETRY_DELAY_S, self._probe_target, address)
        for chain, copies in self._copies.items():
            if copies.transfers.get(address.node_id) is not None:
                copies.transfers[address.node_id] = None
                self._actor.call_later(RETRY_DELAY_S, self._query_target, chain, address.node_id)

    def _probe_target(self, address: ActorAddress) -> None:
        def handle_count(_: int) -> None:
            if address.node_id in self._finder.clock_offsets:  # A loss also yields a count.
                del self._lost_at[address.node_id]
            else:
                self._actor.call_later(RECONNECT_TIMEOUT_S / 2, self._probe_target, address)

        if (record := self._membership.get_member(address.node_id)) and record.is_live:
            self._finder.find_blocks(address, "", [], handle_count)
        else:
            del self._lost_at[address.node_id]

    def _query_target(self, chain: BlockChain, target: NodeId) -> None:
        copies = self._copies.get(chain)
        if copies is None or not copies.is_started or copies.transfers.get(target, False) is not None:
            return
        if chain.blocks:
            address, keys = self._links.get_link(target).address, [block.key for block in chain.blocks]
            self._finder.find_blocks(address, chain.request_id, keys, partial(self._start_transfer, chain, target))
        else:
            self._start_transfer(chain, target, 0)

    def _start_transfer(self, chain: BlockChain, target: NodeId, stored_count: int) -> None:
        copies = self._copies.get(chain)
        if copies is not None and copies.transfers.get(target, False) is None:
            row_source = chain if target == next(iter(copies.transfers)) else None
            transfer = Transfer(chain.request_id, chain.blocks, target, row_source=row_source, sent_count=stored_count)
            transfer.cache_lifetime_s = chain.cache_lifetime_s
            copies.transfers[target] = transfer
            if transfer.unsent_count > MAX_TRAILING_BLOCKS:  # A trickle of single blocks has not confirmed the rate.
                self._links.get_link(target).window.restart_slowly()
            self._sender.schedule_transfer(transfer)

    def _schedule_release(self) -> None:
        if not self._is_release_scheduled and self._unreleased:
            self._is_release_scheduled = True
            self._actor.call_later(RETRY_DELAY_S, self._release_former_copies)

    def _release_former_copies(self) -> None:
        self._is_release_scheduled = False
        for chain, complete_s in list(self._unreleased.items()):
            copies = self._copies[chain]
            self._unreleased[chain] = complete_s + RETRY_DELAY_S if _is_complete(copies) else 0.0
            if self._unreleased[chain] > RELEASE_DELAY_S:
                del self._unreleased[chain]
                for node_id in sorted(copies.former_ids - copies.transfers.keys()):
                    self._sender.release_request(node_id, chain.request_id)
                copies.former_ids.clear()
        self._schedule_release()


def _is_complete(copies: _Copies) -> bool:
    transfers = copies.transfers.values()
    return all(transfer is not None and transfer.unsent_count <= MAX_TRAILING_BLOCKS for transfer in transfers)
