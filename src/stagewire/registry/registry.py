"""An index of the claims in the membership view. It sends no messages of its own."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable, Mapping
from typing import NamedTuple

import msgspec

from stagewire.actor import ActorAddress
from stagewire.membership import Membership
from stagewire.membership.records import Claim, MemberRecord
from stagewire.transport.interface import NodeId

MAX_REMEMBERED_NAMES = 65536


class _HighWaterMark(NamedTuple):
    generation: int
    epoch: int


_NEVER_CLAIMED = _HighWaterMark(generation=-1, epoch=0)


class Registry:
    """A name resolves to the highest (generation, epoch, node id) among the claims of live members."""

    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._environment = membership.environment
        self._claims: dict[str, dict[NodeId, tuple[Claim, MemberRecord]]] = {}
        self._indexed_claims: dict[NodeId, tuple[Claim, ...]] = {}
        self._holders: dict[str, ActorAddress] = {}
        self._high_water_marks: OrderedDict[str, _HighWaterMark] = OrderedDict()
        self._subscribers: list[Callable[[str], None]] = []
        for record in membership.get_members():
            self._index_member(record.node_id)
        membership.subscribe(self._handle_member_change)

    def resolve_name(self, name: str) -> ActorAddress | None:
        return self._holders.get(name)

    def get_names(self) -> Mapping[str, ActorAddress]:
        """Return a live view of the names that have a holder."""
        return self._holders

    def get_local_claims(self) -> tuple[Claim, ...]:
        return self._membership.local_record.claims

    def get_claimant_records(self, name: str) -> list[MemberRecord]:
        """Return the records that claim `name`, including those of members that died recently."""
        claims = self._claims.get(name, {})
        return [record for node_id, (_, record) in claims.items() if self._membership.is_shareable(node_id)]

    def get_highest_epoch(self, name: str) -> int:
        """Return the highest epoch in any claim seen for `name`, including withdrawn ones."""
        return self._high_water_marks.get(name, _NEVER_CLAIMED).epoch

    def claim_name(self, name: str, actor_id: str) -> bool:
        """Return whether the local actor now holds `name`. Before the first sync, no name can be claimed."""
        if name not in self._holders and self._membership.is_synced:
            predecessor = self._high_water_marks.get(name, _NEVER_CLAIMED)
            # A predecessor seen at generation 0 may already have committed, and so be at generation 1.
            generation = 0 if predecessor is _NEVER_CLAIMED else max(predecessor.generation, 1) + 1
            self._replace_local_claim(name, Claim(name, actor_id, generation, predecessor.epoch))
        return self._holders.get(name) == ActorAddress(self._environment.node_id, actor_id)

    def withdraw_claim(self, name: str) -> None:
        self._replace_local_claim(name, None)

    def record_commit(self, name: str, epoch: int) -> None:
        """Raise the local claim's epoch, and its generation from 0, so that it outranks a joiner's claim."""
        if claim := self._get_local_claim(name):
            claim = msgspec.structs.replace(claim, generation=max(claim.generation, 1), epoch=max(claim.epoch, epoch))
            self._replace_local_claim(name, claim)

    def subscribe(self, callback: Callable[[str], None]) -> None:
        """Call `callback(name)` synchronously whenever the holder of a name changes."""
        self._subscribers = [*self._subscribers, callback]

    def unsubscribe(self, callback: Callable[[str], None]) -> None:
        self._subscribers = [subscriber for subscriber in self._subscribers if subscriber != callback]

    async def wait_for_name(self, name: str) -> ActorAddress:
        changed = asyncio.Event()

        def handle_change(changed_name: str) -> None:
            if changed_name == name:
                changed.set()

        self.subscribe(handle_change)
        try:
            while (address := self.resolve_name(name)) is None:
                changed.clear()
                await changed.wait()
            return address
        finally:
            self.unsubscribe(handle_change)

    def get_statistics(self) -> dict[str, float]:
        return {"registry_names": len(self._holders)}

    def _get_local_claim(self, name: str) -> Claim | None:
        return next((claim for claim in self.get_local_claims() if claim.name == name), None)

    def _replace_local_claim(self, name: str, claim: Claim | None) -> None:
        if claim != self._get_local_claim(name):
            others = tuple(other for other in self.get_local_claims() if other.name != name)
            self._membership.update_local_record(claims=others if claim is None else (*others, claim))

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if record := new or old:
            self._index_member(record.node_id)

    def _index_member(self, node_id: NodeId) -> None:
        # Notifications can nest, so the current record is read instead of the notified one.
        record = self._membership.get_member(node_id)
        names = dict.fromkeys(claim.name for claim in self._indexed_claims.pop(node_id, ()))
        for name in names:
            del self._claims[name][node_id]
        if record is not None and record.claims:
            self._indexed_claims[node_id] = record.claims
            for claim in record.claims:
                names[claim.name] = None
                self._claims.setdefault(claim.name, {})[node_id] = claim, record
                self._raise_high_water_mark(claim)
        changed_names = [name for name in names if self._update_holder(name)]
        for name in changed_names:
            for callback in self._subscribers:
                callback(name)

    def _raise_high_water_mark(self, claim: Claim) -> None:
        generation, epoch = self._high_water_marks.pop(claim.name, _NEVER_CLAIMED)
        self._high_water_marks[claim.name] = _HighWaterMark(max(generation, claim.generation), max(epoch, claim.epoch))
        if len(self._high_water_marks) > MAX_REMEMBERED_NAMES:
            self._high_water_marks.popitem(last=False)

    def _update_holder(self, name: str) -> bool:
        """Resolve `name` again, and return whether its holder changed."""
        claims = self._claims[name]
        ranks = [
            (claim.generation, claim.epoch, record.node_id, claim.actor_id)
            for claim, record in claims.values()
            if record.is_live
        ]
        if not claims:
            del self._claims[name]
        if not ranks:
            return self._holders.pop(name, None) is not None
        holder = ActorAddress(*max(ranks)[2:])
        if self._environment.node_id in claims and holder.node_id != self._environment.node_id:
            # Deferred, because a later record of the same merge may declare the winner dead.
            self._environment.clock.call_soon(self._withdraw_losing_claim, name)
        if holder == self._holders.get(name):
            return False
        self._holders[name] = holder
        return True

    def _withdraw_losing_claim(self, name: str) -> None:
        holder = self._holders.get(name)
        if holder is not None and holder.node_id != self._environment.node_id and self._get_local_claim(name):
            self._environment.log.write_event("claim_lost", name=name, holder_id=holder.node_id)
            self.withdraw_claim(name)
