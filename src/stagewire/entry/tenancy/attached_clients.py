"""The API calls that stream or await a request on this node, from their arrival and so before any lookup."""

from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.ids import parse_request_id


class AttachedClients:
    """Any caller can name any request id, so a call counts only for a request of its owner."""

    def __init__(self) -> None:
        self._owners: dict[str, list[str]] = {}  # By key, because a POST does not know its group yet.

    @contextmanager
    def attach_client(self, request_id: str, owner: str) -> Iterator[None]:
        key = parse_request_id(request_id)[0]
        owners = self._owners.setdefault(key, [])
        owners.append(owner)
        try:
            yield
        finally:
            owners.remove(owner)
            if not owners:
                del self._owners[key]

    def get_owners(self, request_id: str) -> Sequence[str]:
        return self._owners.get(parse_request_id(request_id)[0], ())

    def has_client(self, record: RequestRecord) -> bool:
        return any(map(record.belongs_to, self.get_owners(record.request_id)))
