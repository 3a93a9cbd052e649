"""Copies a stage's weights from a node that has loaded them, so that not every node downloads them."""

import asyncio
import contextlib
import enum
from collections import deque
from collections.abc import Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

from stagewire.actor import Actor, ActorAddress, ActorSystem, CallError, Message
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.model.weight_sharing import PART_BYTES, WeightReceiver, WeightSharer
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.links.bulk import count_lanes
from stagewire.pipeline.links.window import MAX_WINDOW_BYTES, DelayWindow
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.placement.advertisement import Advertisement, compute_model_digest, parse_advertisement
from stagewire.transport.interface import NodeId

WEIGHT_ACTOR_ID = "weights"
WEIGHT_LANES = range(8, 16)
# With a limit, the nodes that have the weights multiply in each round. Without one, all share the first node's link.
MAX_RECEIVER_COUNT = 2
# For each stage and site. The others wait for them. With two, one slow download delays no other node.
MAX_DOWNLOADER_COUNT = 2
PART_TIMEOUT_S = 10.0
RECEIVER_TIMEOUT_S = 1.0  # After this long without a request, a node no longer counts as a receiver.
DOWNLOADER_TIMEOUT_S = 60.0  # Nodes stop waiting for one whose advertised progress stays the same for this long.
GOSSIP_DELAY_S = 2.0  # Until nodes that began to load together know of each other.
POLL_INTERVAL_S = 0.25
QUEUE_DELAY_S = NOTICEABLE_DELAY_S / 20  # That the parts may add to the sender's link, which carries tokens too.
CHECKSUM_PEER_COUNT = 16
_Result = TypeVar("_Result")
_DEPENDENT_PHASES = ("waiting", "fetching")


class PartStatus(enum.IntEnum):
    SENT = 0
    BUSY = 1
    UNAVAILABLE = 2


class FetchWeightPart(Message, tag="fetch_weight_part"):
    key: str
    part_index: int


class FetchChecksums(Message, tag="fetch_checksums"):
    file_name: str


class WeightPart(Message, tag="weight_part"):
    status: PartStatus
    data: bytes = b""


class WeightExchange(Actor):
    """The `WeightPeers` of a stage node. A peer that fails, or sends a wrong part, is not asked again in that load."""

    message_types = (FetchWeightPart, FetchChecksums)

    def __init__(self, system: ActorSystem, sharer: WeightSharer, fingerprint: str) -> None:
        super().__init__(system, WEIGHT_ACTOR_ID)
        self._sharer = sharer
        self._model_digest = compute_model_digest(fingerprint)
        self._membership = system.membership
        self._environment = system.environment
        self._loop = asyncio.get_running_loop()
        self._request_times: dict[NodeId, float] = {}  # Of each receiver's latest request.
        sharer.connect_peers(self)

    def fetch_weights(self, stage_index: int, receiver: WeightReceiver, *, is_site_only: bool) -> Future[None]:
        return self._submit_task(self.fetch_from_peers(stage_index, receiver, is_site_only))

    def fetch_checksums(self, stage_index: int, file_name: str) -> Future[bytes | None]:
        return self._submit_task(self.find_checksums(stage_index, file_name))

    def _submit_task(self, coroutine: Coroutine[Any, Any, _Result]) -> Future[_Result]:
        async def run_task() -> _Result:
            return await self.spawn_task(coroutine)

        return asyncio.run_coroutine_threadsafe(run_task(), self._loop)

    async def handle_call(self, sender: ActorAddress, message: FetchWeightPart | FetchChecksums) -> WeightPart:
        if isinstance(message, FetchChecksums):
            checksums = self._sharer.get_checksums(message.file_name)
            return WeightPart(PartStatus.SENT, checksums) if checksums else WeightPart(PartStatus.UNAVAILABLE)
        if (part := self._sharer.get_weight_part(message.key, message.part_index)) is None:
            return WeightPart(PartStatus.UNAVAILABLE)
        now = self._environment.clock.now()
        times = {node_id: time for node_id, time in self._request_times.items() if now - time < RECEIVER_TIMEOUT_S}
        if len(times) >= MAX_RECEIVER_COUNT and sender.node_id not in times:
            return WeightPart(PartStatus.BUSY)
        self._request_times = times | {sender.node_id: now}
        return WeightPart(PartStatus.SENT, bytes(part))

    async def find_checksums(self, stage_index: int, file_name: str) -> bytes | None:
        """A file of which a stage needs only a part has also been read by an adjacent stage, so those come first."""
        peers = [
            (abs(peer.loaded_stage - stage_index), self._environment.random.random(), record.node_id)
            for record, peer in self._list_peers(is_site_only=False)
            if peer.loaded_stage is not None
        ]
        for *_, node_id in sorted(peers)[:CHECKSUM_PEER_COUNT]:
            with contextlib.suppress(CallError):
                address, request = ActorAddress(node_id, WEIGHT_ACTOR_ID), FetchChecksums(file_name)
                if data := (await self.call(address, request, WeightPart, PART_TIMEOUT_S, WEIGHT_LANES[0])).data:
                    return data
        return None

    async def fetch_from_peers(self, stage_index: int, receiver: WeightReceiver, is_site_only: bool) -> None:
        await self._membership.wait_until_synced()
        clock, failed_ids = self._environment.clock, set[NodeId]()
        progress_times: dict[tuple[NodeId, str | None], float] = {}
        informed_at = clock.now() + GOSSIP_DELAY_S
        while receiver.list_missing_parts():
            peers = [item for item in self._list_peers(is_site_only) if item[0].node_id not in failed_ids]
            holders = [record for record, peer in peers if peer.loaded_stage == stage_index]
            for record in self._rank_holders(holders):
                status = await self._fetch_from_peer(record, stage_index, receiver)
                if status is PartStatus.SENT:
                    return
                if status is PartStatus.UNAVAILABLE:
                    failed_ids.add(record.node_id)
            if not holders:
                preceding_count = self._count_preceding_loads(peers, stage_index, progress_times)
                if not is_site_only or (preceding_count < MAX_DOWNLOADER_COUNT and clock.now() >= informed_at):
                    return
            await asyncio.sleep(POLL_INTERVAL_S)

    def _list_peers(self, is_site_only: bool) -> list[tuple[MemberRecord, Advertisement]]:
        local = self._membership.local_record
        return [
            (record, peer)
            for record in self._membership.get_members()
            if record.role == STAGE_ROLE and record.status is MemberStatus.ALIVE and record.node_id != local.node_id
            if record.site == local.site or not is_site_only
            if (peer := parse_advertisement(record.tags)) and peer.model_digest == self._model_digest
        ]

    def _rank_holders(self, holders: list[MemberRecord]) -> list[MemberRecord]:
        """The nearest come first, and among them the spares, which serve no stream that the copy could delay."""

        def compute_rank(record: MemberRecord) -> tuple[bool, int, bool, float]:
            distance = count_lanes(self._membership.get_round_trip_s(record.node_id) or 0.0)
            is_remote = record.site != self._membership.local_record.site
            return is_remote, distance, bool(record.claims), self._environment.random.random()

        return sorted(holders, key=compute_rank)

    def _count_preceding_loads(
        self,
        peers: list[tuple[MemberRecord, Advertisement]],
        stage_index: int,
        progress_times: dict[tuple[NodeId, str | None], float],
    ) -> int:
        """Count the loads of `stage_index` that advance, and those that need a peer and have a lower node id."""
        now, count = self._environment.clock.now(), 0
        for record, peer in peers:
            if peer.loading_stage != stage_index or peer.failure:
                continue
            if (peer.load_progress or "waiting").startswith(_DEPENDENT_PHASES):
                count += record.node_id < self.address.node_id
            else:
                count += (
                    now - progress_times.setdefault((record.node_id, peer.load_progress), now) < DOWNLOADER_TIMEOUT_S
                )
        return count

    async def _fetch_from_peer(self, record: MemberRecord, stage_index: int, receiver: WeightReceiver) -> PartStatus:
        started_at, status, reason = self._environment.clock.now(), PartStatus.SENT, "it has no such weights"
        try:
            while status is PartStatus.SENT and (part_indexes := receiver.list_missing_parts()):
                status = await self._fetch_parts(record.node_id, part_indexes, receiver)
        except (CallError, ValueError) as error:
            status, reason = PartStatus.UNAVAILABLE, str(error)
        write_event, fields = self._environment.log.write_event, {"stage": stage_index, "peer_id": record.node_id}
        if status is PartStatus.SENT:
            write_event("weights_fetched", **fields, duration_s=round(self._environment.clock.now() - started_at, 1))
        elif status is PartStatus.UNAVAILABLE:
            write_event("weight_fetch_failed", **fields, detail=reason)
        return status

    async def _fetch_parts(self, node_id: NodeId, part_indexes: list[int], receiver: WeightReceiver) -> PartStatus:
        clock, address, window = self._environment.clock, ActorAddress(node_id, WEIGHT_ACTOR_ID), DelayWindow()
        window.set_round_trip(round_trip_s := self._membership.get_round_trip_s(node_id) or 0.0, MAX_WINDOW_BYTES)
        lanes, pending = WEIGHT_LANES[: count_lanes(round_trip_s)], deque(part_indexes)
        calls: deque[tuple[int, asyncio.Task[WeightPart]]] = deque()
        try:
            while pending or calls:
                while pending and window.has_room:
                    request = FetchWeightPart(receiver.key, part_index := pending.popleft())
                    window.record_frame(part_index, PART_BYTES, clock.now(), is_tracked=True)
                    call = self.call(address, request, WeightPart, PART_TIMEOUT_S, lanes[part_index % len(lanes)])
                    calls.append((part_index, asyncio.create_task(call)))
                part_index, reply = calls[0][0], await calls[0][1]
                calls.popleft()
                if reply.status is not PartStatus.SENT:
                    return reply.status
                window.record_acknowledgement(part_index, QUEUE_DELAY_S, clock.now())
                if not receiver.store_part(part_index, reply.data):
                    raise ValueError(f"part {part_index} differs from its checksum")
        finally:
            for _, task in calls:
                task.cancel()
            await asyncio.gather(*(task for _, task in calls), return_exceptions=True)
        return PartStatus.SENT
