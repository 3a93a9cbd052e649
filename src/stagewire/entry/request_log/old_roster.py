"""Which stores may still have old rows. Every store saves this state, and the stores merge theirs in any order."""

from collections import Counter
from collections.abc import Callable, Collection

import msgspec

from stagewire.entry.request_log.interface import MIN_STORE_COUNT, StoreId
from stagewire.entry.request_log.view_table import ViewTable
from stagewire.entry.request_log.views import TimedView, View, compute_hash

STATE_COUNT = 3  # The remainder of a version is 0 for an active store, 1 for a lost one and 2 for a retired one.
ACTIVE, LOST, RETIRED = 0, 1, 2

Claim = tuple[StoreId, int]  # A store reports that it has old rows. The number is random.


class RosterState(msgspec.Struct, frozen=True, omit_defaults=True):
    """It is part of the storage format."""

    versions: dict[StoreId, int] = {}  # From the rosters of the old formats.
    addresses: dict[StoreId, str] = {}  # Where the old formats last saw each store. Format 1 saved none.
    started_stores: dict[StoreId, str] = {}  # They have opened old data, at these addresses.
    last_stores: frozenset[StoreId] = frozenset()  # All others had handed their requests over to one of these.
    finished_stores: frozenset[StoreId] = frozenset()
    forgotten_stores: frozenset[StoreId] = frozenset()
    views: tuple[View, ...] = ()  # For each shard, an early view of the group that imports its requests.
    emptied_stores: frozenset[StoreId] = frozenset()  # Damage has cost them their old rows. They count as missing.
    # A store can have old rows again, after a rollback or a restore. Its open claim overrides the three sets above.
    claims: frozenset[Claim] = frozenset()
    closed_claims: frozenset[Claim] = frozenset()
    finish_times: dict[StoreId, float] = {}  # Unix seconds. Release 0.5.0 saved none.

    @property
    def claiming_stores(self) -> set[StoreId]:
        return {store_id for store_id, _ in self.claims - self.closed_claims}

    @property
    def restored_stores(self) -> set[StoreId]:
        """They have had old rows again after finishing their import."""
        claim_counts = Counter(store_id for store_id, _ in self.claims)
        return {each for each in self.finished_stores if claim_counts[each] > 1 or each in self.claiming_stores}

    @property
    def excluded_stores(self) -> frozenset[StoreId]:
        """No import waits for them."""
        return (self.finished_stores | self.forgotten_stores) - self.claiming_stores

    def select_claims(self, store_ids: Collection[StoreId]) -> frozenset[Claim]:
        return frozenset(claim for claim in self.claims if claim[0] in store_ids)


class OldRoster:
    def __init__(self, views: ViewTable) -> None:
        self.state = RosterState()
        self.digest = 0  # It stays 0 in a cluster that never had old data.
        self.shared_state = self.state  # The latest that a peer is known to have.
        self.required_stores: set[StoreId] = set()  # An import needs the copies of all but one of them.
        self.pending_stores: set[StoreId] = set()  # These too must answer before an id counts as absent.
        self.active_stores: set[StoreId] = set()  # Those of `required_stores` that had not left the old cluster.
        self.emptied_stores: frozenset[StoreId] = frozenset()
        self._forgotten_stores: frozenset[StoreId] = frozenset()  # They would be required otherwise.
        self._last_stores: frozenset[StoreId] = frozenset()
        self.handle_change: Callable[[], None] = lambda: None
        self._views = views

    def get_address(self, store_id: StoreId) -> str:
        return self.state.started_stores.get(store_id) or self.state.addresses.get(store_id) or store_id

    def get_differing_state(self, peer_digest: int) -> RosterState | None:
        if peer_digest == self.digest:
            self.shared_state = self.state
        return self.state if self.digest not in (0, peer_digest) else None

    def merge_state(self, other: RosterState) -> None:
        own = self.state
        state = RosterState(
            dict(sorted([*own.versions.items(), *other.versions.items()])),
            dict(sorted([*own.addresses.items(), *other.addresses.items()])),
            dict(sorted([*own.started_stores.items(), *other.started_stores.items()])),
            own.last_stores | other.last_stores,
            own.finished_stores | other.finished_stores,
            own.forgotten_stores | other.forgotten_stores,
            min(filter(None, (own.views, other.views)), key=compute_hash, default=()),  # They differ after `forget`.
            own.emptied_stores | other.emptied_stores,
            own.claims | other.claims,
            own.closed_claims | other.closed_claims,
            dict(sorted([*own.finish_times.items(), *other.finish_times.items()])),
        )
        if state == own:
            return
        self.state = state
        self.digest = compute_hash(msgspec.msgpack.encode(state, order="deterministic"))
        if state.views != own.views:
            self._views.learn_views(TimedView(view, view.floor_s) for view in state.views)
        active_stores, excluded_stores = list_stores(state.versions, ACTIVE), state.excluded_stores
        holding_stores = active_stores | state.started_stores.keys()
        self.required_stores, self.active_stores = holding_stores - excluded_stores, active_stores - excluded_stores
        self.emptied_stores = state.emptied_stores - state.claiming_stores
        self._forgotten_stores = (excluded_stores - state.finished_stores) & holding_stores
        self._last_stores = state.last_stores | (active_stores if len(active_stores) == 1 else set())
        self.pending_stores = set(self.required_stores)
        if len(lost_stores := list_stores(state.versions, LOST)) >= MIN_STORE_COUNT:  # They could accept requests.
            self.pending_stores |= lost_stores - excluded_stores
        self.handle_change()

    def is_conclusive(self, silent_stores: set[StoreId]) -> bool:
        """Return whether the other stores have every write that was acknowledged, which took two fsyncs.

        `forget` accepts the loss of the writes that only forgotten stores had, but not of those on a silent one.
        """
        if not (silent_stores := silent_stores & self.required_stores):
            return True
        missing_count = len(silent_stores | self._forgotten_stores)
        return missing_count < MIN_STORE_COUNT and silent_stores.isdisjoint(self._last_stores)


def list_stores(versions: dict[StoreId, int], store_state: int) -> set[StoreId]:
    return {store_id for store_id, version in versions.items() if version % STATE_COUNT == store_state}
