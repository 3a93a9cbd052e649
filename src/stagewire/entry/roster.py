"""The stores that may hold an accepted request."""

from collections.abc import Iterable, Mapping

from stagewire.entry.copies import StoreId, StoreSet

MAX_RETIRED_COUNT = 1024


class Roster:
    """Maps each store to a version, which is even while it is active and odd once it is retired. The higher wins."""

    def __init__(self) -> None:
        self.versions: dict[StoreId, int] = {}
        self.active_stores: StoreSet = ()

    def add_store(self, store_id: StoreId) -> None:
        """Add a store that is not known yet. A retired store stays retired."""
        self._raise_version(store_id, 0)

    def activate_store(self, store_id: StoreId) -> None:
        self._raise_version(store_id, (self.versions.get(store_id, 0) + 1) & ~1)

    def retire_store(self, store_id: StoreId) -> None:
        self._raise_version(store_id, self.versions.get(store_id, 0) | 1)

    def merge_versions(self, versions: Mapping[StoreId, int]) -> None:
        for store_id, version in versions.items():
            self._raise_version(store_id, version)

    def get_versions(self, extra_stores: Iterable[StoreId] = ()) -> dict[StoreId, int]:
        """Return the versions of the active stores and of `extra_stores`."""
        store_ids = (*self.active_stores, *extra_stores)
        return {store_id: self.versions[store_id] for store_id in store_ids if store_id in self.versions}

    def _raise_version(self, store_id: StoreId, version: int) -> None:
        if version <= self.versions.get(store_id, -1):
            return
        self.versions.pop(store_id, None)  # The dictionary is in order of change.
        self.versions[store_id] = version
        self.active_stores = tuple(sorted(key for key, value in self.versions.items() if value % 2 == 0))
        if len(self.versions) - len(self.active_stores) > MAX_RETIRED_COUNT:
            del self.versions[next(key for key, value in self.versions.items() if value % 2)]
