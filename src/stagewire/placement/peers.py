"""What a stage node reads about other nodes in its membership view, and which of them it tells about a change."""

import math
from collections import Counter
from collections.abc import Iterable, Iterator

from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE, STAGE_ROLE, StageName, parse_stage_name
from stagewire.placement.advertisement import Advertisement, parse_advertisement
from stagewire.registry import Registry
from stagewire.transport.interface import NodeId

# Of an entry node that leaves, and knows no unfinished request. The value is the duration of its handover in seconds.
# It may not know the requests of entry nodes that stopped during that time.
IDLE_TAG = "idle"
CONCURRENT_CLAIM_WINDOW_S = 2.0  # Gossip has spread an older claim.
DEPARTURE_SKEW_S = 0.5  # Between the times at which two nodes learn that a third has left.


class PeerDirectory:
    def __init__(self, membership: Membership, registry: Registry, model_digest: str, stage_count: int) -> None:
        self._membership = membership
        self._registry = registry
        self._model_digest = model_digest
        self._stage_count = stage_count
        self._recent_holders: dict[int, tuple[NodeId, float]] = {}  # By stage index, with the time of the change.
        self._seen_roles: set[str] = set()  # Of other nodes, with any model.
        self._has_stopped_holder = False  # No `IDLE_TAG` covers the requests of a stopped entry node of this model.
        self._holder_stopped_at = -math.inf
        membership.subscribe(self._handle_member_change)

    @property
    def may_have_requests(self) -> bool:
        """Whether stopped entry nodes may hold requests. They may all have stopped before this node joined."""
        return self._has_stopped_holder or bool(self._seen_roles and ENTRY_ROLE not in self._seen_roles)

    def get_holder_advertisement(self, name: StageName) -> Advertisement | None:
        holder = self._registry.resolve_name(str(name))
        record = self._membership.get_member(holder.node_id) if holder else None
        return parse_advertisement(record.tags) if record else None

    def find_majority_digest(self, name: StageName) -> str:
        """Return the commonest model digest of `name`'s pipeline if this node held `name`. This node wins a tie."""
        others = (self.get_holder_advertisement(other) for other in self._list_names(name) if other != name)
        digests = [self._model_digest, *(other.model_digest for other in others if other)]
        return max(digests, key=digests.count)

    def list_successors(self, name: StageName) -> dict[NodeId, Advertisement]:
        """Return the nodes that claim `name` when it is vacant, and those that will once they have moved and loaded."""
        stages = _list_stages(self._membership, self._model_digest)
        return {node_id: peer for node_id, (peer, _) in stages.items() if peer.intended_name == name}

    def find_neighbor(self, name: StageName) -> NodeId | None:
        """Return the holder of the stage before `name` in the ring, which must connect to a successor of `name`."""
        previous = StageName(name.pipeline, (name.stage - 1) % self._stage_count)
        holder = self._registry.resolve_name(str(previous)) if previous != name else None
        return holder.node_id if holder else None

    def list_loaded_successors(self, name: StageName) -> dict[NodeId, Advertisement]:
        """Return the nodes that would claim `name` at once if it were vacant."""
        return {
            node_id: peer
            for node_id, (peer, held_name) in _list_stages(self._membership, self._model_digest).items()
            if held_name is None and peer.intended_name == name and peer.loaded_stage == name.stage
        }

    def has_spare(self, name: StageName) -> bool:
        """Return whether a node outside `name`'s pipeline could serve `name`."""
        return any(
            (held_name is None or held_name.pipeline != name.pipeline)
            and peer.intended_name in (None, name)
            and peer.required_stage in (None, name.stage)
            for peer, held_name in self._iterate_stages()
        )

    def list_other_pipelines(self, name: StageName) -> dict[int, list[NodeId]]:
        """Return the members of each other whole pipeline of this model, unless one of them is about to leave."""
        pipelines: dict[int, dict[int, NodeId]] = {}
        for node_id, (peer, other) in _list_stages(self._membership, self._model_digest).items():
            if other and other.pipeline != name.pipeline and not peer.is_leaving:
                pipelines.setdefault(other.pipeline, {})[other.stage] = node_id
        return {number: sorted(ids.values()) for number, ids in pipelines.items() if len(ids) == self._stage_count}

    def has_whole_pipeline(self) -> bool:
        """Return whether other nodes hold every name of a pipeline of this model."""
        return has_whole_pipeline((name for _, name in self._iterate_stages()), self._stage_count)

    def list_entries(self) -> dict[NodeId, Advertisement]:
        """Return the live entry nodes that serve this node's model."""
        return {
            record.node_id: entry
            for record in self._membership.get_members()
            if record.role == ENTRY_ROLE and record.is_live and (entry := parse_advertisement(record.tags))
            if self._model_digest in (entry.model_digest, entry.previous_model_digest)
        }

    def announce_record(self, name: StageName | None, notify_ids: Iterable[NodeId]) -> None:
        """Push the local record to the entry nodes, and to those that hold or await a name in `name`'s pipeline."""
        names = self._list_names(name) if name else []
        node_ids = [holder.node_id for other in names if (holder := self._registry.resolve_name(str(other)))]
        for record in self._membership.get_members():
            if not record.is_live:
                continue
            peer = parse_advertisement(record.tags) if not record.claims else None
            if record.role == ENTRY_ROLE or (peer and peer.intended_name in names):
                node_ids.append(record.node_id)
        self._membership.push_local_record(dict.fromkeys([*notify_ids, *node_ids]))

    def relay_concurrent_claims(self, stage_index: int, holder_id: NodeId) -> None:
        """Send the pipeline's new holders each other's records. Nodes that join together cannot notify each other."""
        now = self._membership.environment.clock.now()
        for other_id, changed_at in self._recent_holders.values():
            if other_id != holder_id and now - changed_at < CONCURRENT_CLAIM_WINDOW_S:
                for owner_id, recipient_id in ((holder_id, other_id), (other_id, holder_id)):
                    if record := self._membership.get_member(owner_id):
                        self._membership.push_record(record, [recipient_id])
        self._recent_holders[stage_index] = holder_id, now

    def _handle_member_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new is None or new.node_id == self._membership.environment.node_id:
            return
        self._seen_roles.add(new.role)
        if new.role != ENTRY_ROLE or new.is_live or (old is not None and not old.is_live):
            return
        entry = parse_advertisement(new.tags)
        if entry and self._model_digest in (entry.model_digest, entry.previous_model_digest):
            now = self._membership.environment.clock.now()
            if IDLE_TAG not in new.tags:
                self._has_stopped_holder, self._holder_stopped_at = True, now
            elif now - self._holder_stopped_at >= float(new.tags[IDLE_TAG]) + DEPARTURE_SKEW_S:
                self._has_stopped_holder = False

    def _list_names(self, name: StageName) -> list[StageName]:
        return [StageName(name.pipeline, stage) for stage in range(self._stage_count)]

    def _iterate_stages(self) -> Iterator[tuple[Advertisement, StageName | None]]:
        return iterate_stages(self._membership, self._model_digest)


def iterate_stages(membership: Membership, model_digest: str) -> Iterator[tuple[Advertisement, StageName | None]]:
    """Yield the advertisement and the claimed name of each other working stage node with `model_digest`."""
    yield from _list_stages(membership, model_digest).values()


def _list_stages(membership: Membership, model_digest: str) -> dict[NodeId, tuple[Advertisement, StageName | None]]:
    stages, local_id = {}, membership.environment.node_id
    for record in membership.get_members():
        if record.role == STAGE_ROLE and record.status is MemberStatus.ALIVE and record.node_id != local_id:
            peer = parse_advertisement(record.tags)
            if peer and peer.model_digest == model_digest and peer.is_working:
                stages[record.node_id] = peer, parse_stage_name(record.claims[0].name) if record.claims else None
    return stages


def has_whole_pipeline(names: Iterable[StageName | None], stage_count: int) -> bool:
    return stage_count in Counter(name.pipeline for name in set(names) if name).values()
