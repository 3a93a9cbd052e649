"""What quotas need from the entry service, which is in a higher layer."""

from collections.abc import Awaitable, Callable, Sequence
from typing import Protocol, TypeVar

from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.tenancy.attached_clients import AttachedClients
from stagewire.entry.token_range import ClientTokens


class ActiveRequest(Protocol):
    @property
    def record(self) -> RequestRecord: ...

    @property
    def token_ids(self) -> list[int]: ...

    @property
    def outcome(self) -> Outcome | None: ...


RecordBuilder = Callable[[], Awaitable[RequestRecord]]
RequestT = TypeVar("RequestT", bound=ActiveRequest, covariant=True)


class RequestService(Protocol[RequestT]):
    attached_clients: AttachedClients

    async def submit_request(
        self,
        record: RequestRecord,
        *,
        is_idempotent: bool,
        check_quota: Callable[[RequestRecord], None],
        requires_client: bool,
    ) -> RequestT: ...

    async def resume_request(
        self,
        request_id: str,
        owner: str,
        last_event_id: int | None,
        digest: str | None,
        rebuild_record: RecordBuilder | None,
        client_tokens: ClientTokens | None,
        *,
        requires_client: bool,
    ) -> RequestT: ...

    def subscribe_finished(self, callback: Callable[[ActiveRequest], None]) -> None: ...

    def list_active_states(self) -> Sequence[RequestT]: ...

    def is_recently_orphaned(self, request_id: str) -> bool: ...

    def abandon_request(self, request_id: str, message: str) -> None: ...
