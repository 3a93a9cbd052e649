"""The stores that may hold an accepted request."""

import enum
from collections.abc import Iterable, Mapping

from stagewire.entry.request_log.copies import StoreId, StoreSet

MAX_INACTIVE_COUNT = 1024


class StoreState(enum.IntEnum):
    ACTIVE = 0
    LOST = 1  # Its copies were repaired, but it may be alive and accept requests across a partition.
    RETIRED = 2


def get_store_state(version: int) -> StoreState:
    return StoreState(version % len(StoreState))


class Roster:
    """Maps each store to a version, whose remainder modulo 3 is its `StoreState`. The higher version wins."""

    def __init__(self) -> None:
        self.versions: dict[StoreId, int] = {}
        self.active_stores: StoreSet = ()
        self.lost_stores: StoreSet = ()

    def add_store(self, store_id: StoreId) -> None:
        """Add a store that is not known yet. A known store keeps its state."""
        self._raise_version(store_id, 0)

    def set_state(self, store_id: StoreId, state: StoreState) -> None:
        version = self.versions.get(store_id, 0)
        self._raise_version(store_id, version + (state - version) % len(StoreState))

    def merge_versions(self, versions: Mapping[StoreId, int]) -> None:
        for store_id, version in versions.items():
            self._raise_version(store_id, version)

    def get_versions(self, extra_stores: Iterable[StoreId] = ()) -> dict[StoreId, int]:
        """Return the versions of the active stores, the lost stores and `extra_stores`."""
        store_ids = (*self.active_stores, *self.lost_stores, *extra_stores)
        return {store_id: self.versions[store_id] for store_id in store_ids if store_id in self.versions}

    def _raise_version(self, store_id: StoreId, version: int) -> None:
        if version <= self.versions.get(store_id, -1):
            return
        self.versions.pop(store_id, None)  # The dictionary is in order of change.
        self.versions[store_id] = version
        inactive_stores = self._list_stores(StoreState.RETIRED) + self._list_stores(StoreState.LOST)
        if len(inactive_stores) > MAX_INACTIVE_COUNT:
            del self.versions[inactive_stores[0]]
        self.active_stores = tuple(sorted(self._list_stores(StoreState.ACTIVE)))
        self.lost_stores = tuple(sorted(self._list_stores(StoreState.LOST)))

    def _list_stores(self, state: StoreState) -> list[StoreId]:
        return [store_id for store_id, version in self.versions.items() if get_store_state(version) is state]
