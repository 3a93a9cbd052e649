"""The unfinished requests that this node holds and does not drive, and the rules for taking them over."""

import math
import zlib
from collections.abc import Container, Iterable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.request_log.copies import (
    Proposal,
    RequestCopy,
    StoreSet,
    compact_logprobs,
    expand_logprobs,
    has_token_mismatch,
    merge_store_sets,
)
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import Progress
from stagewire.entry.request_log.stores import MAX_STALL_ALLOWANCE_S
from stagewire.entry.requests.driver import Driver
from stagewire.entry.stall_timer import StallTimer
from stagewire.transport.interface import NodeId

SILENT_DRIVER_TIMEOUT_S = 2.0
LOST_DRIVER_TIMEOUT_S = 0.75  # Less up to one tick. It lets the client resume first, so that the request moves once.
STALLED_DRIVER_TIMEOUT_S = 3.0  # The driver's node receives no token, and this node is not stalled.
RANK_DELAY_S = 1.0  # Between the timeouts of successive holders.


class StoredProgress(msgspec.Struct, array_like=True, gc=False):
    """An unfinished request's progress on disk. It shortens the recovery after all of its holders stop."""

    token_ids: list[int]
    recorded_on: StoreSet
    stalled_s: float
    logprobs: list[bytes] = []
    content_hash: int = 0
    delivered_count: int = 0
    completion: Proposal | None = None


@dataclass(slots=True, eq=False)
class Replica:
    request_id: str
    holders: StoreSet
    stall_timer: StallTimer
    recorded_on: StoreSet = ()
    content_hash: int = 0  # Of the record that `token_ids` belong to, or 0 if that is unknown.
    token_ids: list[int] = field(default_factory=list)
    logprobs: list[bytes] = field(default_factory=list)  # One element for each token.
    checkpoint: Checkpoint = field(default_factory=Checkpoint)  # As received. `get_checkpoint` has the current timer.
    completion: Proposal | None = None  # A client may have received it, although no quorum has recorded it.
    is_undecided: bool = False  # No two stores could record its outcome.
    is_new: bool = False  # Created for a request that was being accepted, whose driver reports within a tick.
    driver_id: NodeId | None = None
    is_driver_lost: bool = False  # It reset its connection, or released the request.
    fingerprint: str = ""  # Empty until a driver that has the model reports it.
    is_stalled: bool = False
    has_client: bool = False
    client_times: dict[NodeId, float] = field(default_factory=dict)  # When each driver last reported a client.
    has_mismatch: bool = False
    is_takeover_pending: bool = False
    progress_at: float = -math.inf
    silence_s: float = 0.0
    avoidable_stall_s: float = 0.0

    def list_client_nodes(self, now: float) -> list[NodeId]:
        return [node_id for node_id, time in self.client_times.items() if now - time < SILENT_DRIVER_TIMEOUT_S]

    def get_advancing_driver(self, now: float) -> NodeId | None:
        is_recent = now - self.progress_at < SILENT_DRIVER_TIMEOUT_S
        return self.driver_id if is_recent and not (self.is_stalled or self.is_driver_lost) else None

    def get_checkpoint(self) -> Checkpoint:
        return replace(self.checkpoint, stalled_s=self.stall_timer.stalled_s)

    def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        self.checkpoint = checkpoint
        self.stall_timer.restore(checkpoint)


class ReplicaTable:
    def __init__(self, context: LogContext, stall_timeout_s: float) -> None:
        self.replicas: dict[str, Replica] = {}
        self._context = context
        self._isolation_timeout_s = min(MAX_STALL_ALLOWANCE_S, stall_timeout_s / 3)
        self._has_saved_checkpoints = True

    async def load_replicas(self, driven_ids: Container[str]) -> None:
        checkpoints = self._context.log.pop_metadata("checkpoints", dict[str, StoredProgress])
        for request_id, holders in await self._context.log.list_unfinished_requests():
            if request_id in self.replicas or request_id in driven_ids:
                continue
            replica = self._merge_stores(request_id, holders, ())
            if stored := checkpoints.get(request_id):
                replica.token_ids, replica.recorded_on = stored.token_ids, stored.recorded_on
                replica.logprobs = expand_logprobs(stored.logprobs, len(stored.token_ids))
                replica.content_hash, replica.completion = stored.content_hash, stored.completion
                replica.set_checkpoint(Checkpoint(stalled_s=stored.stalled_s, delivered_count=stored.delivered_count))

    async def save_checkpoints(self, drivers: Iterable[Driver]) -> None:
        checkpoints = {
            replica.request_id: StoredProgress(
                replica.token_ids,
                replica.recorded_on,
                replica.stall_timer.stalled_s,
                compact_logprobs(replica.logprobs),
                replica.content_hash,
                replica.checkpoint.delivered_count,
                replica.completion,
            )
            for replica in (*self.replicas.values(), *map(self._create_replica, drivers))
        }
        if checkpoints or self._has_saved_checkpoints:
            await self._context.log.write_metadata("checkpoints", checkpoints)
            self._has_saved_checkpoints = bool(checkpoints)

    def add_released_request(self, driver: Driver) -> None:
        replica = self.replicas[driver.request_id] = self._create_replica(driver)
        replica.is_undecided = driver.outcome is not None

    def handle_copy(self, copy: RequestCopy) -> None:
        if copy.outcome is not None:
            self.replicas.pop(copy.request_id, None)
        else:
            is_new = copy.request_id not in self.replicas and not copy.is_accepted
            self._merge_stores(copy.request_id, copy.holders, copy.recorded_on).is_new |= is_new

    def find_newer_progress(self, node_id: NodeId, progress: Progress) -> Progress | None:
        """Return what a driver that is or was stalled lacks of the progress of another, which it may not reach."""
        replica, index = self.replicas.get(progress.request_id), progress.start_index + len(progress.token_ids)
        if (
            replica is None
            or progress.driver is None
            or replica.get_advancing_driver(self._context.clock.now()) in (None, node_id)
            or not (progress.driver.is_stalled or replica.stall_timer.is_exceeded_by(progress.checkpoint))
            or progress.content_hash != replica.content_hash
            or index > len(replica.token_ids)
        ):
            return None
        token_ids, logprobs = replica.token_ids[index:], compact_logprobs(replica.logprobs[index:])
        age_s = self._context.clock.now() - replica.progress_at  # That driver may have died since.
        checkpoint = replace(replica.checkpoint, stalled_s=replica.checkpoint.stalled_s + age_s)
        return Progress(replica.request_id, index, token_ids, checkpoint, None, logprobs, replica.content_hash)

    def handle_progress(self, node_id: NodeId, progress: Progress) -> bool:
        """Append a driver's tokens. Return False if earlier tokens are missing."""
        replica = self.replicas.get(progress.request_id)
        if driver := progress.driver:
            replica = self._merge_stores(progress.request_id, driver.holders, driver.recorded_on)
            replica.is_stalled, replica.has_client = driver.is_stalled, driver.has_client
            replica.fingerprint = driver.fingerprint or replica.fingerprint
            if driver.has_client:
                replica.client_times[node_id] = self._context.clock.now()
        elif replica is None:
            return True
        else:
            replica.is_stalled = False
        if not replica.is_stalled:
            replica.avoidable_stall_s = 0.0
        replica.driver_id, replica.is_driver_lost, replica.silence_s = node_id, False, 0.0
        replica.progress_at = self._context.clock.now()
        replica.set_checkpoint(progress.checkpoint)
        replica.content_hash = replica.content_hash or progress.content_hash
        overlap_count = len(replica.token_ids) - progress.start_index
        if progress.content_hash != replica.content_hash or has_token_mismatch(
            replica.token_ids, progress.token_ids, progress.start_index
        ):
            replica.has_mismatch = True
        elif overlap_count >= 0:
            replica.token_ids += progress.token_ids[overlap_count:]
            replica.logprobs += expand_logprobs(progress.logprobs, len(progress.token_ids))[overlap_count:]
            replica.completion = replica.completion or progress.proposal
        return overlap_count >= 0

    def handle_driver_loss(self, node_id: NodeId, request_ids: Iterable[str]) -> None:
        for replica in filter(None, map(self.replicas.get, request_ids)):
            if replica.driver_id == node_id:
                replica.is_driver_lost = True
                replica.silence_s = max(replica.silence_s, SILENT_DRIVER_TIMEOUT_S - LOST_DRIVER_TIMEOUT_S)

    def count_undriven_requests(self, fingerprint: str) -> int:
        """Count the requests without a driver that may need a pipeline of the model with `fingerprint`."""
        return sum(
            (replica.driver_id is None and not replica.is_new)
            or replica.is_driver_lost
            or replica.silence_s > SILENT_DRIVER_TIMEOUT_S
            for replica in self.replicas.values()
            if replica.fingerprint in ("", fingerprint) and not replica.is_undecided
        )

    def find_orphans(self, elapsed_s: float, advancing_models: set[str]) -> list[Replica]:
        """Advance the timers by `elapsed_s`, and return the requests that this node should take over."""
        for replica in self.replicas.values():
            can_advance = replica.fingerprint in advancing_models if replica.fingerprint else bool(advancing_models)
            is_cut_off = self._context.stores.is_isolated and not can_advance
            replica.stall_timer.record_interval(elapsed_s, replica.checkpoint.is_stalled or is_cut_off)
            replica.silence_s += elapsed_s
            if replica.is_stalled:
                replica.avoidable_stall_s = replica.avoidable_stall_s + elapsed_s if can_advance else 0.0
        return [each for each in self.replicas.values() if not each.is_takeover_pending and self.is_orphan(each)]

    def is_orphan(self, replica: Replica) -> bool:
        if replica.has_mismatch:
            return True
        overdue_s = max(
            replica.silence_s - SILENT_DRIVER_TIMEOUT_S, replica.avoidable_stall_s - STALLED_DRIVER_TIMEOUT_S
        )
        return overdue_s > 0 and overdue_s > self._get_allowance_s(replica) + self._get_rank(replica) * RANK_DELAY_S

    def _get_allowance_s(self, replica: Replica) -> float:
        """Return how much longer to wait because the driver may only be slow, or this node may be cut off."""
        stores = self._context.stores
        if replica.is_driver_lost:
            return 0.0
        allowance_s = stores.get_stall_allowance_s(None if replica.driver_id is None else [replica.driver_id])
        return max(allowance_s, self._isolation_timeout_s - SILENT_DRIVER_TIMEOUT_S if stores.is_isolated else 0.0)

    def _merge_stores(self, request_id: str, holders: StoreSet, recorded_on: StoreSet) -> Replica:
        replica = self.replicas.get(request_id)
        if replica is None:
            replica = self.replicas[request_id] = Replica(request_id, holders, self._create_timer(Checkpoint()))
        replica.holders = merge_store_sets(replica.holders, holders)
        replica.recorded_on = merge_store_sets(replica.recorded_on, recorded_on)
        return replica

    def _create_replica(self, driver: Driver) -> Replica:
        state, checkpoint = driver.state, driver.update_state()
        return Replica(
            driver.request_id,
            driver.holders,
            self._create_timer(checkpoint),
            driver.recorded_on,
            driver.content_hash,
            list(state.token_ids),
            list(state.logprobs),
            checkpoint,
            driver.get_completion(),
        )

    def _create_timer(self, checkpoint: Checkpoint) -> StallTimer:
        return StallTimer(self._context.clock, math.inf, checkpoint)  # Only a driver ends a request.

    def _get_rank(self, replica: Replica) -> int:
        """Order the holders differently for each request, which spreads a lost node's requests over them."""
        local_store = self._context.log.store_id
        peers = filter(None, map(self._context.stores.responsive_peers.get, replica.holders))
        candidates = merge_store_sets(
            (local_store,),
            (
                peer.store_id
                for peer in peers
                if peer.address.node_id != replica.driver_id and not peer.status.is_draining
            ),
        )
        return (candidates.index(local_store) + zlib.crc32(replica.request_id.encode())) % len(candidates)
