"""The operations that an entry node offers to its API: submit, resume, find, cancel and delete."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext, suppress
from weakref import WeakValueDictionary

from msgspec.structs import replace

from stagewire import VERSION_TAG
from stagewire.actor import ActorSystem
from stagewire.config import Config
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import (
    EntryError,
    OverloadedError,
    RequestErasedError,
    RequestNotFoundError,
    UnavailableError,
)
from stagewire.entry.records import RequestRecord, encode_record, load_record
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, KeyLookup, Location, StoredRequest
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.entry.requests.driver import Driver, Phase
from stagewire.entry.requests.finish_reporter import FinishedRequest
from stagewire.entry.requests.progress_query import ProgressQuery
from stagewire.entry.requests.request_actor import RequestActor
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.requests.state_factory import StateFactory
from stagewire.entry.requests.time_slice import TimeSlice
from stagewire.entry.scheduler import Dispatcher, ServedModel, is_model_changing
from stagewire.entry.tenancy.attached_clients import AttachedClients
from stagewire.entry.tenancy.request_service import RecordBuilder
from stagewire.membership import MemberRecord, MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE

# A client that has its prompt waits this long for a sign of a majority, plus `RequestContext.estimate_delay_s`.
MAJORITY_TIMEOUT_S = 0.15
MAJORITY_POLL_COUNT = 8  # A busy event loop reads its sockets at least this often before the timeout.


class EntryService:
    def __init__(
        self, system: ActorSystem, dispatcher: Dispatcher, models: Sequence[ServedModel], disk: Disk, config: Config
    ) -> None:
        self.log = RequestLog(system, disk, config.entry.retention_s)
        self._state_factory = StateFactory(models)
        self.actor = RequestActor(system, self.log, dispatcher, self._state_factory, config)
        self.attached_clients = AttachedClients()
        self.drain_delay_reason: str | None = None  # What `stagewire drain` waits for.
        self._table = self.actor.driver_table
        self._drivers = self._table.drivers
        self._dispatcher = dispatcher
        self._membership = system.membership
        self._retention_s = config.entry.retention_s
        self._finished_states: WeakValueDictionary[str, RequestState] = WeakValueDictionary()
        self._takeover_slice = TimeSlice(system.environment.clock)
        self._accepted_count = 0

    @property
    def store_id(self) -> str:
        return self.log.store_id

    async def start(self) -> None:
        await self.log.start()
        self.actor.start()

    def subscribe_finished(self, callback: Callable[[FinishedRequest], None]) -> None:
        """`callback` runs on one entry node for each decided request."""
        self._table.finish_reporter.subscribers.append(callback)

    def list_active_states(self) -> list[RequestState]:
        """Return the requests that this node drives."""
        return [driver.state for driver in self._drivers.values()]

    def is_recently_orphaned(self, request_id: str) -> bool:
        return (driver := self._drivers.get(request_id)) is not None and driver.is_recently_orphaned

    def abandon_request(self, request_id: str, message: str) -> None:
        """As `Driver.abandon_request`, if this node drives `request_id`."""
        if driver := self._drivers.get(request_id):
            driver.abandon_request(message)

    async def submit_request(
        self,
        record: RequestRecord,
        *,
        is_idempotent: bool,
        check_quota: Callable[[RequestRecord], None] = lambda record: None,
        requires_client: bool = False,
    ) -> RequestState:
        """Return once a majority has fsynced the request. An idempotent one that exists is resumed instead.

        `record.request_id` is the key, to which the result's id adds the group.
        `check_quota` gets the final record before it takes any capacity, and refuses it by raising `OverloadedError`.
        `requires_client` is as in `resume_request`.
        """
        self._check_serving()
        try:
            location = await self.log.locate_request(record.request_id, is_idempotent=is_idempotent)
        except UnavailableError as error:
            error.may_exist = is_idempotent
            raise
        request_id, owner = location.request_id, record.principal
        stored = self._table.observe_request(location.existing)
        if stored is None:
            record = replace(record, request_id=request_id, min_retention_s=self._retention_s)
            stored = await self._accept_request(record, location, is_idempotent, check_quota)
        try:
            if (driver := self._drivers.get(request_id)) and driver.phase is Phase.RECORDED:
                return self._attach_client(driver, owner, None)
            with self.actor.queries.start_query(request_id, owner) as query:
                return await self._resume_stored(request_id, stored, query, owner, None, None, requires_client)
        except UnavailableError as error:
            error.may_exist = True
            raise

    async def _accept_request(
        self,
        record: RequestRecord,
        location: Location,
        is_idempotent: bool,
        check_quota: Callable[[RequestRecord], None],
    ) -> StoredRequest:
        """Return the recorded request. Its stream starts during the write, but no client sees a token before."""
        try:
            if record.request_id not in self._drivers:
                check_quota(record)
                await self._reserve_capacity(record)
            self._check_serving()
        except EntryError as error:
            error.may_exist = location.may_exist
            raise
        driver = None
        if record.request_id not in self._drivers:  # Otherwise a concurrent retry runs it.
            state = self._state_factory.create_state(record)
            driver = self._table.start_driver(record, state, Checkpoint(), Phase.ACCEPTING)
        try:
            with driver.expect_client() if driver else nullcontext():
                stored = await self.log.create_request(location, encode_record(record))
        except BaseException as error:
            if isinstance(error, UnavailableError):
                error.may_exist = True
            if driver and isinstance(error, UnavailableError) and not is_idempotent:  # No retry can resume it.
                driver.withdraw_request(error)
            elif driver:
                driver.release_request()
            raise
        self._accepted_count += stored.is_created_here
        if driver and stored.is_created_here and stored.status == "running":
            driver.confirm_request(stored)
        elif driver:
            driver.release_request()
        self._table.observe_request(stored)
        return stored

    async def _reserve_capacity(self, record: RequestRecord) -> None:
        try:
            await self._dispatcher.reserve_capacity(record, len(self.log.stores.responsive_peers) + 1)
        except OverloadedError as error:
            if self.log.has_majority(record.request_id):
                raise
            message = "this entry node has lost contact with the others, so it cannot accept the request"
            raise UnavailableError("insufficient_entry_nodes", message) from error  # To it, the stages only seem busy.

    async def resume_request(
        self,
        request_id: str,
        owner: str,
        last_event_id: int | None = None,
        digest: str | None = None,
        rebuild_record: RecordBuilder | None = None,
        *,
        requires_client: bool = False,
    ) -> RequestState:
        """Return the request's live state. If it is unfinished, this node takes it over at once.

        `request_id` may be a key. `digest` names the record that the client's tokens belong to.
        `rebuild_record` returns that record from the client's prompt. With it, the resume needs no majority.
        If `requires_client`, a takeover needs a call in `attached_clients`, because a call outlives its connection.
        """
        self._check_serving()
        stored = None
        if parse_request_id(request_id)[1] is None:
            if last_event_id is not None or digest is not None:
                stored = await self._find_streamed_request(request_id, digest)
            elif (stored := await self._table.read_request(request_id)) is None:
                raise _create_not_found_error(request_id)
            request_id = stored.request_id
        with self.actor.queries.start_query(request_id, owner) as query:
            if stored is None and rebuild_record is None:
                stored = await self._table.read_request(request_id)
            elif stored is None and rebuild_record is not None:
                context = self.actor.context
                timeout_s = MAJORITY_TIMEOUT_S + context.estimate_delay_s(context.list_followers(request_id))
                deadline = context.clock.now() + timeout_s
                result = await self._read_or_rebuild(request_id, query, rebuild_record, timeout_s)
                if isinstance(result, RequestRecord):
                    _check_request(result, owner, digest)
                    await query.wait_for_replies(deadline)
                    return await self._take_over(result, None, query, owner, last_event_id, requires_client)
                stored = result
            return await self._resume_stored(request_id, stored, query, owner, last_event_id, digest, requires_client)

    async def _find_streamed_request(self, key: str, digest: str | None) -> StoredRequest:
        """A shard with two groups may have accepted `key` twice, with another model or prompt."""
        lookup = await self._look_up_key(key)
        records = [(stored, load_record(stored.content.record)) for stored in lookup.requests if stored.content.record]
        if len(records) < len(lookup.requests):
            return next(stored for stored in lookup.requests if stored.status == "erased")
        remedy = "send the stream's X-Request-Digest header"
        if not records:
            message = lookup.error_message or f"no known group has request {key!r}; {remedy}"
            raise UnavailableError("insufficient_entry_nodes", message)
        if digest is not None:
            return next((stored for stored, record in records if record.compute_digest() == digest), records[0][0])
        message = f"cannot tell which model and prompt the client's tokens came from; {remedy}"
        if len({record.compute_digest() for _, record in records}) > 1:
            raise UnavailableError("request_conflict", message)
        if self._may_content_differ(records[0][1]) and (lookup.error_message or self._may_have_unknown_group()):
            raise UnavailableError("insufficient_entry_nodes", f"too few entry nodes answer, so this one {message}")
        return records[0][0]

    def _may_content_differ(self, record: RequestRecord) -> bool:
        """Return whether one body may give another record. Releases differ in their grammars and prompts."""
        entries = self._list_entry_records()
        versions = {entry.tags.get(VERSION_TAG) for entry in entries} - {None}
        return not record.has_random_id and (record.has_date or len(versions) > 1 or is_model_changing(entries))

    def _may_have_unknown_group(self) -> bool:
        """Return whether enough entry nodes are silent to have created a group."""
        stores = self.log.stores
        addresses = {entry.address for entry in self._list_entry_records() if entry.status is not MemberStatus.LEFT}
        addresses -= {peer.address for peer in (stores.local_peer, *stores.responsive_peers.values())}
        return len(addresses) >= MIN_STORE_COUNT

    def _list_entry_records(self) -> list[MemberRecord]:
        return [member for member in self._membership.get_members() if member.role == ENTRY_ROLE]

    async def _read_or_rebuild(
        self, request_id: str, query: ProgressQuery, rebuild_record: RecordBuilder, timeout_s: float
    ) -> StoredRequest | RequestRecord | None:
        """Return the result of a majority read, or the record if the group shows no majority in time."""

        async def read_request() -> StoredRequest | UnavailableError | None:
            try:
                return await self._table.read_request(request_id)
            except UnavailableError as error:
                return error

        read = self.actor.spawn_task(read_request())
        for _ in range(MAJORITY_POLL_COUNT):
            if not read.done() and not self._lacks_majority(request_id):
                await asyncio.wait([read], timeout=None if query.has_majority else timeout_s / MAJORITY_POLL_COUNT)
        record = None
        if not read.done() or isinstance(read.result(), UnavailableError):
            record = await self._find_local_record(request_id) or await rebuild_record()
        result = read.result() if read.done() else record
        return record if isinstance(result, UnavailableError) else result

    def _lacks_majority(self, request_id: str) -> bool:
        """Return whether most members are known to be unreachable, so that no wait is useful."""
        member_count, responsive_count = self.log.count_members(request_id), len(self.log.list_members(request_id))
        return member_count > 0 and 2 * responsive_count <= member_count and not self.log.stores.is_discovering

    async def _find_local_record(self, request_id: str) -> RequestRecord | None:
        if driver := self._drivers.get(request_id):
            return driver.record
        stored = await self.log.read_local_request(request_id)
        record = load_record(stored.content.record) if stored and stored.content.record else None
        return record if record and record.prompt_ids else None  # A proposed outcome has replaced the prompt.

    async def _resume_stored(
        self,
        request_id: str,
        stored: StoredRequest | None,
        query: ProgressQuery,
        owner: str,
        last_event_id: int | None,
        digest: str | None,
        requires_client: bool,
    ) -> RequestState:
        stored, record = _open_request(request_id, stored, owner, digest)
        stored = _check_stored(request_id, await self.actor.fail_if_invalid(stored, record))
        if stored.status != "running":
            return self._create_final_state(stored, record)
        if request_id not in self._drivers:
            await query.wait_for_replies()
        return await self._take_over(record, stored, query, owner, last_event_id, requires_client)

    async def _take_over(
        self,
        record: RequestRecord,
        stored: StoredRequest | None,
        query: ProgressQuery,
        owner: str,
        last_event_id: int | None,
        requires_client: bool,
    ) -> RequestState:
        await self._takeover_slice.wait_for_turn()  # One reply can wake many resumes.
        self._check_serving()
        self._state_factory.check_model(record)
        if (driver := self._drivers.get(record.request_id)) and driver.phase is Phase.ACCEPTING:
            driver.release_request()  # Its record may not be the one that was chosen.
        if (driver := self._drivers.get(record.request_id)) is None:
            if requires_client and not self.attached_clients.has_client(record):  # A member takes over an orphan (S8).
                message = f"the client of request {record.request_id!r} has disconnected"
                raise UnavailableError("client_disconnected", message)
            known = query.merge_replies(record.compute_digest())
            if stored is not None and self.actor.canceller.is_cancelling(record.request_id, known):
                decided = await self.actor.canceller.cancel_request(stored, record)
                return self._create_final_state(*_open_request(record.request_id, decided, owner))
            driver = self.actor.take_over_request(record, stored, known, "resume")
        return self._attach_client(driver, owner, last_event_id)

    def _attach_client(self, driver: Driver, owner: str, last_event_id: int | None) -> RequestState:
        state = driver.state
        _check_request(state.record, owner, None)
        self._state_factory.check_model(state.record)
        if last_event_id is not None:
            state.client_token_count = max(state.client_token_count, last_event_id + 1)
        with driver.expect_client():
            return state

    async def has_request(self, key: str) -> bool:
        """Return whether `submit_request` would resume an idempotent `key`."""
        return any(stored.status != "erased" for stored in (await self._look_up_key(key)).requests)

    async def _look_up_key(self, key: str) -> KeyLookup:
        lookup = await self.log.look_up_key(key)
        for stored in lookup.requests:
            self._table.observe_request(stored)
        return lookup

    async def find_request(self, request_id: str, owner: str) -> RequestState:
        """Return a snapshot of the request, which never has a provisional outcome."""
        client_owner = owner if owner in self.attached_clients.get_owners(request_id) else ""  # A resume may follow.
        with self.actor.queries.start_query(request_id, client_owner) as query:
            stored, record = _open_request(request_id, await self._table.read_request(request_id), owner)
            stored = _check_stored(request_id, await self.actor.fail_if_invalid(stored, record))
            if stored.status != "running":
                return self._create_final_state(stored, record)
            self._state_factory.check_model(record)
            state = self._state_factory.create_state(record)
            if stored.request_id == request_id:
                await query.wait_for_replies()
                known = query.merge_replies(state.digest)
            else:
                known = await self.actor.queries.query_progress(stored.request_id, state.digest)
        state.append_tokens(known.tokens.token_ids, known.tokens.logprobs)
        orphan_status = "queued" if self._dispatcher.has_ready_pipeline() else "paused"
        reports = sorted(known.live_reports, key=lambda report: report.driver.is_stalled)
        state.status = reports[0].driver.status if reports else orphan_status
        state.pipeline, state.cached_token_count = known.checkpoint.pipeline, known.checkpoint.cached_token_count or 0
        state.recorded_on = list(stored.recorded_on)
        return state

    async def cancel_request(self, request_id: str, owner: str) -> RequestState:
        """Return once the request has a decided outcome. One that has already ended keeps its outcome."""
        stored, record = _open_request(request_id, await self._table.read_request(request_id), owner)
        await self._end_other_runs(stored, record, self._end_request)
        return self._create_final_state(*_open_request(request_id, await self._end_request(stored, record), owner))

    async def delete_request(
        self, request_id: str, owner: str, prepare_erasure: Callable[[RequestRecord], Awaitable[None]] | None = None
    ) -> None:
        """Cancel the request and erase its content. Return once a majority has fsynced the tombstone."""

        async def erase_request(stored: StoredRequest, record: RequestRecord) -> None:
            if (decided := await self._end_request(stored, record)) is not None:
                if prepare_erasure is not None:
                    await prepare_erasure(record)
                if decided.status != "erased":
                    await self.log.erase_request(decided)

        stored, record = _open_request(request_id, await self._table.read_request(request_id), owner)
        await self._end_other_runs(stored, record, erase_request)
        await erase_request(stored, record)

    async def _end_request(self, stored: StoredRequest, record: RequestRecord) -> StoredRequest | None:
        return await self.actor.canceller.cancel_request(stored, record) if stored.status == "running" else stored

    async def _end_other_runs(
        self,
        stored: StoredRequest,
        record: RequestRecord,
        end_run: Callable[[StoredRequest, RequestRecord], Awaitable[object]],
    ) -> None:
        """Apply `end_run` to the requests with the same idempotency key in the shard's other groups that answer."""
        if record.has_random_id:
            return
        for other in (await self._look_up_key(parse_request_id(stored.request_id)[0])).requests:
            if other.request_id != stored.request_id and other.status != "erased":
                with suppress(UnavailableError):
                    await end_run(other, load_record(other.content.record))

    def check_health(self) -> str | None:
        """Return why this node should receive no prompts, or None."""
        if self.actor.is_draining:
            return "draining"
        return self.log.check_health() or (None if self._dispatcher.has_ready_pipeline() else "no_pipeline_ready")

    def list_missing_addresses(self) -> list[str]:
        """Return the addresses of the stores without which some requests get 503."""
        return sorted({address for group in self.log.list_blocked_groups() for address in group.missing_addresses})

    def get_statistics(self) -> dict[str, float]:
        return (
            self.log.get_statistics()
            | self._table.get_statistics()
            | {
                "requests_accepted_total": self._accepted_count,
                "requests_taken_over_total": self.actor.takeover_count,
                "requests_followed": len(self.actor.follower_table.followers),
                "request_log_groups_blocked": len(self.log.list_blocked_groups()),
            }
        )

    def _create_final_state(self, stored: StoredRequest, record: RequestRecord) -> RequestState:
        content, factory = stored.content, self._state_factory
        assert content.outcome is not None
        if content.outcome.status == "completed":  # An error can be reported without the text.
            factory.check_model(record)
        state = self._finished_states.get(stored.request_id)  # Many clients may read one long answer.
        if state is None or state.outcome != content.outcome:
            state = self._finished_states[stored.request_id] = factory.create_state(record)
            if factory.can_decode(record):
                state.append_tokens(content.token_ids, content.logprobs)
            state.undecoded_count = len(content.token_ids) - len(state.token_ids)
            state.set_outcome(content.outcome)
        state.recorded_on = list(stored.recorded_on)
        return state

    def _check_serving(self) -> None:
        if self.actor.is_draining:
            raise UnavailableError("draining", "this entry node is shutting down; use another entry node")


def _open_request(
    request_id: str, stored: StoredRequest | None, owner: str, digest: str | None = None
) -> tuple[StoredRequest, RequestRecord]:
    """Return `stored` and its record, if `owner` may see them."""
    stored = _check_stored(request_id, stored)
    record = load_record(stored.content.record)
    _check_request(record, owner, digest)
    return stored, record


def _check_stored(request_id: str, stored: StoredRequest | None) -> StoredRequest:
    if stored is None:
        raise _create_not_found_error(request_id)
    if stored.status == "erased":
        raise RequestErasedError("request_not_found", f"the request {request_id!r} has been erased")
    return stored


def _check_request(record: RequestRecord, owner: str, digest: str | None) -> None:
    if not record.belongs_to(owner):
        raise _create_not_found_error(record.request_id)
    if digest is not None and digest != record.compute_digest():
        raise UnavailableError("request_conflict", "this entry node has another model or prompt for that id")


def _create_not_found_error(request_id: str) -> RequestNotFoundError:
    return RequestNotFoundError("request_not_found", f"no request has the id {request_id!r}")
