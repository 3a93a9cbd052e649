"""The API calls that stream or await a request on this node, from their arrival and so before any lookup."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from stagewire.entry.records import RequestRecord


class AttachedClients:
    """Any caller can name any request id, so a call counts only for a request of its owner."""

    def __init__(self) -> None:
        self._owners: dict[str, list[str]] = {}  # By request id, with one element for each call.

    @contextmanager
    def attach_client(self, request_id: str, owner: str) -> Iterator[None]:
        owners = self._owners.setdefault(request_id, [])
        owners.append(owner)
        try:
            yield
        finally:
            owners.remove(owner)
            if not owners:
                del self._owners[request_id]

    def get_owners(self, request_id: str) -> Sequence[str]:
        return self._owners.get(request_id, ())

    def has_client(self, record: RequestRecord) -> bool:
        return any(map(record.belongs_to, self.get_owners(record.request_id)))
