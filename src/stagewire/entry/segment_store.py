"""Keeps the token ids of long prompts, in segments, so that the next turn tokenizes only its new text.

Each cache namespace has a home among the entry nodes of a site, so a turn may arrive at any of them. A key is a hash of
the namespace, the model and the segment's text. A lost or silent home costs only a full tokenization.
"""

import math
from collections import OrderedDict
from dataclasses import dataclass, field

from xxhash import xxh3_64_intdigest

from stagewire.actor import Actor, ActorAddress, ActorSystem, CallError, Message
from stagewire.entry.request_log.large_calls import FETCH_LANE
from stagewire.membership import MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE

SEGMENT_STORE_ACTOR_ID = "segment_store"
BUDGET_BYTES = 256 * 2**20  # About 550 conversations of 110,000 tokens.
SEGMENT_OVERHEAD_BYTES = 256
EXPIRY_INTERVAL_S = 1.0


class FindSegments(Message, tag="find_segments"):
    namespace: str
    keys: list[bytes]


class SegmentsFound(Message, tag="segments_found"):
    segments: dict[bytes, bytes]  # The packed token ids, by key.


class StoreSegments(Message, tag="store_segments"):
    namespace: str
    segments: dict[bytes, bytes | None]  # None only extends the lifetime of a stored segment.
    lifetime_s: float


class EraseSegments(Message, tag="erase_segments"):
    namespace: str


@dataclass(slots=True)
class _Namespace:
    segments: dict[bytes, tuple[bytes, float]] = field(default_factory=dict)  # With their expiry, oldest use first.
    next_expiry_at: float = math.inf  # No segment expires earlier.


class SegmentStore(Actor):
    message_types = (FindSegments, StoreSegments, EraseSegments)

    def __init__(self, system: ActorSystem, budget_bytes: int = BUDGET_BYTES) -> None:
        super().__init__(system, SEGMENT_STORE_ACTOR_ID)
        self.stored_bytes = 0
        self._budget_bytes = budget_bytes
        self._clock = system.environment.clock
        self._namespaces: OrderedDict[str, _Namespace] = OrderedDict()  # Least recently used first.
        self.call_every(EXPIRY_INTERVAL_S, self._expire_segments)

    async def find_segments(self, namespace: str, keys: list[bytes], timeout_s: float) -> dict[bytes, bytes]:
        query = FindSegments(namespace, keys)
        if (home := self._choose_home(namespace)) == self.address:
            return (await self.handle_call(home, query)).segments
        try:
            return (await self.call(home, query, SegmentsFound, timeout_s, FETCH_LANE)).segments
        except CallError:
            return {}

    def store_segments(self, namespace: str, segments: dict[bytes, bytes | None], lifetime_s: float) -> None:
        self.send(self._choose_home(namespace), StoreSegments(namespace, segments, lifetime_s), lane=FETCH_LANE)

    def erase_namespace(self, namespace: str) -> None:
        """No request gets `namespace` again, so a node that misses this keeps only unreachable ids."""
        for member in self.system.membership.get_members():
            if member.role == ENTRY_ROLE and member.is_live:
                self.send(ActorAddress(member.node_id, SEGMENT_STORE_ACTOR_ID), EraseSegments(namespace))

    async def handle_call(self, sender: ActorAddress, message: FindSegments) -> SegmentsFound:
        segments, now = self._namespaces.get(message.namespace, _Namespace()).segments, self._clock.now()
        return SegmentsFound({key: item[0] for key in message.keys if (item := segments.get(key)) and now < item[1]})

    def receive(self, sender: ActorAddress, message: StoreSegments | EraseSegments, payload: memoryview | None) -> None:
        if isinstance(message, StoreSegments):
            self._add_segments(message)
        elif namespace := self._namespaces.get(message.namespace):
            self._remove_segments(message.namespace, list(namespace.segments))

    def _choose_home(self, namespace: str) -> ActorAddress:
        membership = self.system.membership
        site, node_ids = membership.local_record.site, [self.address.node_id]
        node_ids += (
            member.node_id
            for member in membership.get_members()
            if member.role == ENTRY_ROLE and member.site == site and member.status is MemberStatus.ALIVE
        )
        node_id = max(node_ids, key=lambda node_id: xxh3_64_intdigest(f"{namespace} {node_id}".encode()))
        return ActorAddress(node_id, SEGMENT_STORE_ACTOR_ID)

    def _add_segments(self, message: StoreSegments) -> None:
        namespace = self._namespaces.setdefault(message.namespace, _Namespace())
        self._namespaces.move_to_end(message.namespace)
        expires_at = self._clock.now() + message.lifetime_s
        namespace.next_expiry_at = min(namespace.next_expiry_at, expires_at)
        for key, packed_ids in message.segments.items():
            if stored := namespace.segments.pop(key, None):
                namespace.segments[key] = stored[0], max(stored[1], expires_at)
            elif packed_ids is not None:
                namespace.segments[key] = packed_ids, expires_at
                self.stored_bytes += len(packed_ids) + SEGMENT_OVERHEAD_BYTES
        while self.stored_bytes > self._budget_bytes:
            name, oldest = next(iter(self._namespaces.items()))
            self._remove_segments(name, list(oldest.segments)[: len(oldest.segments) // 2 + 1])

    def _expire_segments(self) -> None:
        now = self._clock.now()
        for name, namespace in [item for item in self._namespaces.items() if item[1].next_expiry_at <= now]:
            self._remove_segments(name, [key for key, item in namespace.segments.items() if item[1] <= now])
            namespace.next_expiry_at = min((item[1] for item in namespace.segments.values()), default=math.inf)

    def _remove_segments(self, name: str, keys: list[bytes]) -> None:
        segments = self._namespaces[name].segments
        self.stored_bytes -= sum(len(segments.pop(key)[0]) + SEGMENT_OVERHEAD_BYTES for key in keys)
        if not segments:
            del self._namespaces[name]
