"""Pings seeds and dead peers for as long as the node runs, so that separated parts of a cluster merge again."""

from collections.abc import Sequence
from functools import partial

from stagewire.membership.anti_entropy import AntiEntropy
from stagewire.membership.channel import Channel
from stagewire.membership.messages import Ack
from stagewire.membership.records import RELAY_ROLE, MemberRecord, MemberStatus
from stagewire.membership.table import MemberTable
from stagewire.transport.interface import Address, Environment, NodeId

MAX_DEAD_PEER_COUNT = 256
MAX_SEED_PING_COUNT = 8
MAX_LEARNED_SEED_COUNT = 32
SEED_DIAL_DELAY_S = 3.0  # For which a member tries a silent seed with datagrams alone.


class Discovery:
    def __init__(
        self,
        environment: Environment,
        seeds: Sequence[Address],
        seed_role: str,
        table: MemberTable,
        channel: Channel,
        anti_entropy: AntiEntropy,
    ) -> None:
        self._environment = environment
        self._table = table
        self._channel = channel
        self._anti_entropy = anti_entropy
        self.configured_seeds = list(seeds)
        self.other_role_seeds: set[Address] = set()  # The configured seeds whose last node did not have `seed_role`.
        self._seeds = [address for address in dict.fromkeys(seeds) if address != environment.network.address]
        self._seed_ids: dict[
            Address, NodeId
        ] = {}  # The node that last answered at each seed address, if possible a peer.
        self._seed_role = seed_role
        self._learned_seeds: dict[Address, NodeId] = {}  # The last member at each address. Oldest first.
        self._seed_alive_times = dict.fromkeys(self._seeds, environment.clock.now())
        self._dead_peers: dict[NodeId, Address] = {}  # Oldest first. Entries outlive the tombstones.
        table.subscribe(self._handle_change)

    def list_other_seeds(self) -> list[Address]:
        """Return the configured seeds, except those that are this node."""
        return [each for each in self._seeds if self._seed_ids.get(each) != self._environment.node_id]

    def has_answered(self, address: Address) -> bool:
        """Return whether a seed has answered a ping, but has never become a member."""
        return address in self._seed_ids and self._seed_ids[address] not in self._table.records

    def list_unanswered_seeds(self) -> list[Address]:
        """Return the configured seeds that have answered no ping of this process."""
        return [address for address in self._seeds if address not in self._seed_ids]

    def get_seed_silence_s(self) -> float:
        """Return the time since any configured seed was alive. This node may be one."""
        if len(self._seeds) < len(set(self.configured_seeds)) or any(map(self._is_seed_alive, self._seeds)):
            return 0.0
        now = self._environment.clock.now()
        return now - max(self._seed_alive_times.values(), default=now)

    def list_learned_seeds(self) -> list[Address]:
        return [address for address, node_id in self._learned_seeds.items() if self._table.get_live_peer(node_id)]

    def add_learned_seeds(self, addresses: Sequence[Address]) -> None:
        """Add the result of an earlier process's `list_learned_seeds`."""
        self._learned_seeds = dict.fromkeys(addresses[:MAX_LEARNED_SEED_COUNT], "") | self._learned_seeds

    def ping_seeds(self) -> None:
        """Ping the seeds that are not known members, and the others rarely: a DNS name can move to another node."""
        random, now = self._environment.random, self._environment.clock.now()
        self._seed_alive_times |= dict.fromkeys(filter(self._is_seed_alive, self._seeds), now)
        should_ping_all = not self._anti_entropy.has_synced or random.random() * len(self._table.live_ids) < 1
        addresses = [address for address in self._seeds if should_ping_all or not self._is_seed_alive(address)]
        fallback_seeds = self._list_fallback_seeds()
        for group in (addresses, fallback_seeds):
            for address in random.sample(group, min(len(group), MAX_SEED_PING_COUNT)):
                self._ping_seed(address)
        silent_seeds = [
            each for each in self.list_other_seeds() if now - self._seed_alive_times[each] > SEED_DIAL_DELAY_S
        ]
        if (silent_seeds := silent_seeds + fallback_seeds) and self._anti_entropy.has_synced and self._is_dial_due():
            self._ping_seed(random.choice(silent_seeds), uses_link=True)

    def ping_dead_peer(self) -> None:
        """Ping one dead peer, preferably a recent one. The ping names it, so a recycled address joins nothing."""
        if self._dead_peers:
            index = int(len(self._dead_peers) * self._environment.random.random() ** 3)
            node_id, address = list(self._dead_peers.items())[-1 - index]
            callback = partial(self._sync_with_sender, address)
            self._channel.send_ping(address, node_id, callback)
            if self._is_dial_due():
                self._channel.send_ping(address, node_id, callback, uses_link=True)

    def handle_wrong_recipient(self, expected_id: NodeId, address: Address) -> None:
        self._dead_peers.pop(expected_id, None)
        if address in self._seeds or address in self._list_fallback_seeds():
            self._ping_seed(address)

    def _is_dial_due(self) -> bool:
        """A filter may drop only UDP. About one node of the cluster tries TCP in each round, whatever their number."""
        return self._environment.random.random() * len(self._table.live_ids) < 1

    def _list_fallback_seeds(self) -> list[Address]:
        """Return where learned seeds have stopped, unless a seed and a member with `seed_role` are both alive."""
        if self._list_seed_role_members() and any(map(self._is_seed_alive, self._seeds)):
            return []
        addresses = [address for address, node_id in self._learned_seeds.items() if node_id not in self._table.live_ids]
        return [address for address in addresses if address not in self._seeds]

    def _record_seed_ack(self, address: Address, sender_id: NodeId) -> None:
        if sender_id == self._environment.node_id:
            self._seed_ids.setdefault(address, sender_id)
        else:
            self._seed_ids[address] = sender_id
        if record := self._table.records.get(self._seed_ids[address]):
            self._record_seed_role(address, record)

    def _record_seed_role(self, address: Address, record: MemberRecord) -> None:
        if record.role == self._seed_role:
            self.other_role_seeds.discard(address)
        else:
            self.other_role_seeds.add(address)

    def _is_seed_alive(self, address: Address) -> bool:
        record = self._table.records.get(self._seed_ids.get(address, ""))
        return record is not None and record.status is MemberStatus.ALIVE

    def _ping_seed(self, address: Address, uses_link: bool = False) -> None:
        self._channel.ping_seed(address, partial(self._handle_seed_ack, address), uses_link)

    def _handle_seed_ack(self, address: Address, sender_id: NodeId, sender_address: Address, ack: Ack) -> None:
        if address in self._seeds:
            self._record_seed_ack(address, sender_id)
        is_joined = self._anti_entropy.has_synced and self._table.get_live_peer(sender_id)
        if sender_id != self._environment.node_id and not is_joined:
            self._sync_with_sender(sender_address, sender_id, ack)

    def _sync_with_sender(self, address: Address, sender_id: NodeId, _ack: Ack) -> None:
        self._anti_entropy.start_sync(address, sender_id)

    def _list_seed_role_members(self) -> list[MemberRecord]:
        return [record for record in self._table.records_by_role.get(self._seed_role, {}).values() if record.is_live]

    def _learn_seed(self, record: MemberRecord) -> None:
        if record.routes.accepts_connections:
            seeds = self._learned_seeds
            seeds.pop(record.address, None)
            seeds[record.address] = record.node_id
            if len(seeds) > MAX_LEARNED_SEED_COUNT:  # The oldest that has stopped.
                del seeds[min(seeds, key=lambda address: self._table.get_live_peer(seeds[address]) is not None)]

    def _handle_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new is None:
            return
        self._dead_peers.pop(new.node_id, None)
        is_learned = self._learned_seeds.get(new.address) == new.node_id
        if is_learned or (new.is_live and new.role in (self._seed_role, RELAY_ROLE)):
            self._learn_seed(new)
        if new.routes.relay_ids and not any(each.routes.accepts_connections for each in self._list_seed_role_members()):
            for node_id in new.routes.relay_ids:  # They may be stages.
                if (relay := self._table.records.get(node_id)) and relay.is_live:
                    self._learn_seed(relay)
        for address in self._seeds:
            if address == new.address or self._seed_ids.get(address) == new.node_id:
                self._seed_alive_times[address] = self._environment.clock.now()
                self._record_seed_role(address, new)
        if new.status is MemberStatus.DEAD:
            self._dead_peers[new.node_id] = new.address
            if len(self._dead_peers) > MAX_DEAD_PEER_COUNT:
                del self._dead_peers[next(iter(self._dead_peers))]
