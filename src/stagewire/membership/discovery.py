"""Pings seeds and dead peers for as long as the node runs, so that separated parts of a cluster merge again."""

from collections.abc import Sequence
from functools import partial

from stagewire.membership.anti_entropy import AntiEntropy
from stagewire.membership.channel import Channel
from stagewire.membership.messages import Ack
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.membership.table import MemberTable
from stagewire.transport.interface import Address, Environment, NodeId

MAX_DEAD_PEER_COUNT = 256
MAX_SEED_PING_COUNT = 8
MAX_LEARNED_SEED_COUNT = 32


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
        self._learned_seeds: dict[Address, NodeId] = {}  # The last member with `seed_role` at each. Oldest first.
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
        for group in (addresses, self._list_fallback_seeds()):
            for address in random.sample(group, min(len(group), MAX_SEED_PING_COUNT)):
                self._ping_seed(address)

    def ping_dead_peer(self) -> None:
        """Ping one dead peer, preferably a recent one. The ping names it, so a recycled address joins nothing."""
        if self._dead_peers:
            index = int(len(self._dead_peers) * self._environment.random.random() ** 3)
            node_id, address = list(self._dead_peers.items())[-1 - index]
            self._channel.send_ping(address, node_id, partial(self._sync_with_sender, address))

    def handle_wrong_recipient(self, expected_id: NodeId, address: Address) -> None:
        self._dead_peers.pop(expected_id, None)
        if address in self._seeds or address in self._list_fallback_seeds():
            self._ping_seed(address)

    def _list_fallback_seeds(self) -> list[Address]:
        """Return where members with `seed_role` have stopped, unless a seed and such a member are both alive."""
        addresses = [address for address, node_id in self._learned_seeds.items() if node_id not in self._table.live_ids]
        if len(addresses) < len(self._learned_seeds) and any(map(self._is_seed_alive, self._seeds)):
            return []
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

    def _ping_seed(self, address: Address) -> None:
        self._channel.ping_seed(address, partial(self._handle_seed_ack, address))

    def _handle_seed_ack(self, address: Address, sender_id: NodeId, sender_address: Address, ack: Ack) -> None:
        if address in self._seeds:
            self._record_seed_ack(address, sender_id)
        is_joined = self._anti_entropy.has_synced and self._table.get_live_peer(sender_id)
        if sender_id != self._environment.node_id and not is_joined:
            self._sync_with_sender(sender_address, sender_id, ack)

    def _sync_with_sender(self, address: Address, sender_id: NodeId, _ack: Ack) -> None:
        self._anti_entropy.start_sync(address, sender_id)

    def _handle_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new is None:
            return
        self._dead_peers.pop(new.node_id, None)
        is_seed = new.role == self._seed_role and new.routes.accepts_connections
        if is_seed and (new.is_live or self._learned_seeds.get(new.address) == new.node_id):
            self._learned_seeds.pop(new.address, None)
            self._learned_seeds[new.address] = new.node_id
            if len(self._learned_seeds) > MAX_LEARNED_SEED_COUNT:  # The oldest that has stopped.
                seeds = self._learned_seeds
                del seeds[min(seeds, key=lambda address: seeds[address] in self._table.live_ids)]
        for address in self._seeds:
            if address == new.address or self._seed_ids.get(address) == new.node_id:
                self._seed_alive_times[address] = self._environment.clock.now()
                self._record_seed_role(address, new)
        if new.status is MemberStatus.DEAD:
            self._dead_peers[new.node_id] = new.address
            if len(self._dead_peers) > MAX_DEAD_PEER_COUNT:
                del self._dead_peers[next(iter(self._dead_peers))]
