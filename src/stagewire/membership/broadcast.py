"""Update dissemination: a node forwards each update that is new to it once, to its recent contacts."""

from collections import Counter

import msgspec

from stagewire.membership.channel import Channel
from stagewire.membership.contacts import RecentContacts
from stagewire.membership.messages import Gossip, Update, encode_update
from stagewire.membership.settings import MembershipSettings
from stagewire.transport.interface import MAX_DATAGRAM_PAYLOAD_BYTES, Environment, NodeId, Timer

MAX_BATCH_BYTES = MAX_DATAGRAM_PAYLOAD_BYTES - 32  # The remainder holds the recipient id and the array headers.


class BroadcastQueue:
    """Holds the newest update per member. Size and send rate are bounded, and anti-entropy repairs what is dropped."""

    def __init__(
        self,
        environment: Environment,
        settings: MembershipSettings,
        channel: Channel,
        contacts: RecentContacts,
        counters: Counter[str],
    ) -> None:
        self._environment = environment
        self._settings = settings
        self._channel = channel
        self._contacts = contacts
        self._counters = counters
        self._updates: dict[NodeId, msgspec.Raw] = {}  # In send order.
        self._timer: Timer | None = None
        self._next_send_time = environment.clock.now()

    def __len__(self) -> int:
        return len(self._updates)

    def add_update(self, member_id: NodeId, update: Update) -> None:
        if member_id == self._environment.node_id:  # No other node can originate this update, so it goes first.
            self._updates.pop(member_id, None)
            self._updates = {member_id: encode_update(update), **self._updates}
        elif member_id in self._updates or len(self._updates) < self._settings.max_queued_update_count:
            self._updates[member_id] = encode_update(update)
        else:
            self._counters["dropped_updates"] += 1
        self._schedule_send()

    def stop(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _schedule_send(self) -> None:
        if self._updates and self._timer is None:
            clock = self._environment.clock
            self._timer = clock.call_later(max(0.0, self._next_send_time - clock.now()), self._send_batches)

    def _send_batches(self) -> None:
        self._timer = None
        self._next_send_time = self._environment.clock.now() + self._settings.gossip_interval_s
        peers = self._contacts.select_peers(self._settings.gossip_fanout)
        for _ in range(self._settings.max_gossip_batches_per_interval):
            if batch := self._take_batch():
                for peer in peers:
                    self._channel.send_message(peer.address, peer.node_id, Gossip(batch))
        self._schedule_send()

    def _take_batch(self) -> list[msgspec.Raw]:
        member_ids: list[NodeId] = []
        batch_bytes = 0
        for member_id, update in self._updates.items():
            batch_bytes += len(update)
            if batch_bytes > MAX_BATCH_BYTES and member_ids:
                break
            member_ids.append(member_id)
        return [self._updates.pop(member_id) for member_id in member_ids]
