"""What the drivers and followers of one entry node share."""

from collections.abc import Callable

from stagewire.actor import Actor, ActorAddress, Message
from stagewire.entry.request_log.ids import get_shard, parse_request_id
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.requests.messages import REQUEST_ACTOR_ID, Progress, split_batch
from stagewire.entry.token_range import MAX_MESSAGE_BYTES
from stagewire.membership import MemberStatus
from stagewire.transport.interface import NodeId

TICK_INTERVAL_S = 0.25


class RequestContext:
    def __init__(self, actor: Actor, log: RequestLog) -> None:
        self.actor = actor
        self.log = log
        self.node_id = actor.address.node_id
        self.clock = actor.system.environment.clock
        self.get_stall_allowance_s = log.stores.get_stall_allowance_s
        self._ticked_at = self.clock.now()
        self._running_time = 0.0  # At the last tick.

    def get_running_time(self) -> float:
        """Return the seconds for which this process has run. Its own suspension is no silence of a peer."""
        return self._running_time + min(self.clock.now() - self._ticked_at, 2 * TICK_INTERVAL_S)

    def record_tick(self) -> float:
        """Return the running time since the last call."""
        previous_time, self._running_time = self._running_time, self.get_running_time()
        self._ticked_at = self.clock.now()
        return self._running_time - previous_time

    def list_members(self, request_id: str) -> list[NodeId]:
        return [peer.node_id for peer in self.log.list_members(request_id)]

    def list_followers(self, request_id: str) -> list[NodeId]:
        """Return the members that answer. If they are no majority, add the nodes that a new group would have.

        Those may reach a majority, or be where the client resumes next.
        """
        node_ids = self.list_members(request_id)
        if len(node_ids) >= self.get_majority_size(request_id):
            return node_ids
        stores = self.log.stores
        members = stores.choose_members(get_shard(parse_request_id(request_id)[0]))
        peers = filter(None, (stores.get_peer(member.store_id) for member in members))
        return list(dict.fromkeys([*node_ids, *(peer.node_id for peer in peers)]))

    def get_majority_size(self, request_id: str) -> int:
        return self.log.count_members(request_id) // 2 + 1

    def can_take_over(self, node_id: NodeId) -> bool:
        member, peer = self.actor.system.membership.get_member(node_id), self.log.stores.peers.get(node_id)
        return bool(member and peer and member.status is MemberStatus.ALIVE and not peer.is_draining)

    def get_round_trip_s(self, node_id: NodeId) -> float:
        return peer.round_trip_s if (peer := self.log.stores.peers.get(node_id)) else 0.0

    def estimate_delay_s(self, node_ids: list[NodeId]) -> float:
        """Return what distance and slowness may add to one exchange with `node_ids`, with a margin."""
        return 2 * max(map(self.get_round_trip_s, node_ids), default=0.0) + self.get_stall_allowance_s(node_ids)

    def send_message(self, node_id: NodeId, message: Message) -> None:
        self.actor.send(ActorAddress(node_id, REQUEST_ACTOR_ID), message)

    def send_progress(
        self, node_id: NodeId, items: list[Progress], create_message: Callable[[list[Progress]], Message]
    ) -> None:
        if sum([progress.tokens.count_bytes() for progress in items]) <= MAX_MESSAGE_BYTES:
            self.send_message(node_id, create_message(items))
            return
        parts = (part for progress in items for part in progress.split_progress())
        for batch in split_batch(parts, lambda progress: progress.tokens):
            self.send_message(node_id, create_message(batch))
