"""The operations that an entry node offers to its API: submit, resume, find, cancel and delete."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import nullcontext, suppress

from msgspec.structs import replace

from stagewire.actor import ActorSystem
from stagewire.config import Config
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.demand import DemandMeter
from stagewire.entry.errors import (
    EntryError,
    OutageError,
    OverloadedError,
    UnavailableError,
)
from stagewire.entry.records import RequestRecord, encode_record, load_record
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, Location, StoredRequest
from stagewire.entry.request_log.request_log import GroupSearch, RequestLog
from stagewire.entry.requests.access import check_stored, open_request
from stagewire.entry.requests.driver import Phase
from stagewire.entry.requests.finish_reporter import FinishedRequest
from stagewire.entry.requests.key_search import Acceptance, KeySearch, create_majority_error
from stagewire.entry.requests.request_actor import RequestActor
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.requests.resumer import Resume, Resumer
from stagewire.entry.requests.state_factory import StateFactory
from stagewire.entry.scheduler import Dispatcher, ServedModel
from stagewire.entry.tenancy.attached_clients import AttachedClients
from stagewire.entry.tenancy.request_service import RecordBuilder
from stagewire.entry.token_range import ClientTokens
from stagewire.pipeline.messages import is_private_namespace

DUPLICATE_CHECK_INTERVAL_S = 1.0
DRAIN_LOOKUP_TIMEOUT_S = 0.5  # Then the 503 of a draining node says that the prompt may exist.


class EntryService:
    def __init__(
        self, system: ActorSystem, dispatcher: Dispatcher, models: Sequence[ServedModel], disk: Disk, config: Config
    ) -> None:
        self.log = RequestLog(system, disk, config.entry.retention_s)
        self._state_factory = StateFactory(models)
        self.actor = RequestActor(system, self.log, dispatcher, self._state_factory, config)
        self.attached_clients = AttachedClients()
        self.drain_delay_reason: str | None = None  # What `stagewire drain` waits for.
        # Runs before a request's tombstone is written, and prevents that by raising `UnavailableError`.
        self.prepare_erasure: Callable[[RequestRecord], Awaitable[None]] | None = None
        self._table = self.actor.driver_table
        self._drivers = self._table.drivers
        self._dispatcher = dispatcher
        self._key_search = KeySearch(self.actor)
        self._resumer = Resumer(self.actor, self._state_factory, self.attached_clients, self._key_search)
        self._retention_s = config.entry.retention_s
        self._accepted_count = 0
        self.demand = DemandMeter(system.environment.clock)
        self.subscribe_finished(self.demand.record_finish)

    @property
    def store_id(self) -> str:
        return self.log.store_id

    async def start(self) -> None:
        await self.log.start()
        self.actor.start()
        self._key_search.trace_reader.started.set()
        self.actor.spawn_critical_task(self._erase_duplicates())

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
        key, resume = record.request_id, Resume(record.principal, requires_client=requires_client)
        try:
            self.actor.check_serving()
        except UnavailableError as error:
            error.may_exist = is_idempotent and await self._may_have_request(key)
            raise
        try:
            location = await self.log.locate_request(key, is_idempotent=is_idempotent)
        except UnavailableError as error:
            error.may_exist = is_idempotent
            with suppress(UnavailableError):
                if is_idempotent and (acceptance := self._key_search.find_local_acceptance(key)):
                    return await self._resumer.resume_accepted(record, resume, acceptance)
            raise
        has_doubt = False

        async def search_groups(unread_ids: list[str]) -> bool:
            search = await self._key_search.search_key(key, unread_ids)
            return bool(
                search.acceptance or search.has_tombstone or search.is_starved or (search.doubt and not has_doubt)
            )

        if is_idempotent and location.existing is None:
            search = await self._key_search.search_key(key, location.unread_ids)
            try:
                if search.has_tombstone:
                    raise create_majority_error(key)
                if search.acceptance:
                    return await self._resumer.resume_accepted(record, resume, search.acceptance)
                if search.is_starved or (search.doubt and not (record.is_key_best_effort or search.is_tie)):
                    message = f"cannot tell whether the idempotency key has already run: {search.doubt}"
                    raise UnavailableError("insufficient_entry_nodes", message)
            except UnavailableError as error:
                error.may_exist = True
                raise
            if search.doubt:  # A DELETE of the key's other run could not retire a shared namespace of this one.
                record, location.may_exist, has_doubt = replace(record, cache_namespace=key), True, True
        request_id = location.request_id
        stored = self._table.observe_request(location.existing)
        if stored is None:
            record = replace(record, request_id=request_id, min_retention_s=self._retention_s)
            stored = await self._accept_request(record, location, search_groups if is_idempotent else None, check_quota)
        try:
            if (driver := self._drivers.get(request_id)) and driver.phase is Phase.RECORDED:
                return self._resumer.attach_client(driver, resume)
            with self.actor.queries.start_query(request_id, resume.owner) as query:
                return await self._resumer.resume_stored(request_id, stored, query, resume)
        except UnavailableError as error:
            error.may_exist = True
            raise

    async def _may_have_request(self, key: str) -> bool:
        task = self.actor.spawn_task(self._table.look_up_key(key))  # Never cancelled: it may complete a decision.
        await asyncio.wait([task], timeout=DRAIN_LOOKUP_TIMEOUT_S)
        if not task.done() or self._key_search.census.find_competing_nodes(key):
            return True
        return task.result().error_message is not None or bool(task.result().requests)

    async def _accept_request(
        self,
        record: RequestRecord,
        location: Location,
        search_groups: GroupSearch | None,
        check_quota: Callable[[RequestRecord], None],
    ) -> StoredRequest:
        """Return the recorded request. Its stream starts during the write, but no client sees a token before."""
        try:
            if record.request_id not in self._drivers:
                check_quota(record)
                await self._reserve_capacity(record)
            self.actor.check_serving()
        except EntryError as error:
            error.may_exist = location.may_exist
            raise
        driver = None
        if record.request_id not in self._drivers:  # Otherwise a concurrent retry runs it.
            state = self._state_factory.create_state(record)
            driver = self._table.start_driver(record, state, Checkpoint(), Phase.ACCEPTING)
            self.demand.record_acceptance(record, driver.uncached_count)
        try:
            with driver.expect_client() if driver else nullcontext():
                stored = await self.log.create_request(location, encode_record(record), search_groups)
        except BaseException as error:
            if isinstance(error, UnavailableError):
                error.may_exist = True
            if driver and driver.phase is Phase.ACCEPTING:
                self.actor.system.environment.log.write_event("acceptance_failed", request_id=record.request_id)
            if driver and isinstance(error, UnavailableError) and not search_groups:  # No retry can resume it.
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
            self.demand.record_refusal(record)
            with suppress(UnavailableError):
                if self.log.has_majority(record.request_id):
                    if isinstance(error, OutageError):  # A pipeline counts as silent long before a store does.
                        await self.log.read_request(record.request_id)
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
        client_tokens: ClientTokens | None = None,
        *,
        requires_client: bool = False,
    ) -> RequestState:
        """Return the request's live state. If it is unfinished, this node takes it over at once.

        `request_id` may be a key. `rebuild_record` returns the record with `digest` from the client's prompt. With it,
        the resume needs no majority. `Resume` describes the other arguments.
        """
        resume = Resume(owner, last_event_id, digest, requires_client, client_tokens)
        return await self._resumer.resume_request(request_id, resume, rebuild_record)

    async def has_request(self, key: str) -> bool:
        """Return whether `submit_request` would resume an idempotent `key`."""
        return any(stored.status != "erased" for stored in (await self._table.look_up_key(key)).requests)

    def find_local_acceptance(self, key: str) -> Acceptance | None:
        """As `KeySearch.find_local_acceptance`."""
        return self._key_search.find_local_acceptance(key)

    async def find_request(self, request_id: str, owner: str) -> RequestState:
        """Return a snapshot of the request, which never has a provisional outcome."""
        client_owner = owner if owner in self.attached_clients.get_owners(request_id) else ""  # A resume may follow.
        with self.actor.queries.start_query(request_id, client_owner) as query:
            stored, record = open_request(request_id, await self._table.read_request(request_id), owner)
            stored = check_stored(request_id, await self.actor.fail_if_invalid(stored, record))
            if stored.status != "running":
                return self._state_factory.create_final_state(stored, record)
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
        state.recorded_on, state.timeline = list(stored.recorded_on), known.timeline
        return state

    async def cancel_request(self, request_id: str, owner: str) -> RequestState:
        """Return once the request has a decided outcome. One that has already ended keeps its outcome."""
        stored, record = open_request(request_id, await self._table.read_request(request_id), owner)
        decided = await self._end_request(stored, record)
        await self._end_other_runs(stored, record, self._end_request)
        return self._state_factory.create_final_state(*open_request(request_id, decided, owner))

    async def delete_request(self, request_id: str, owner: str) -> None:
        """Cancel the request and erase its content. Return once a majority has fsynced the tombstone."""
        stored, record = open_request(request_id, await self._table.read_request(request_id), owner)
        # Only a run with a private namespace can have another run with a shared one, which must be retired too.
        must_end_all = bool(record.cache_scope) and is_private_namespace(record.cache_namespace, record.request_id)
        await self._end_other_runs(stored, record, self._erase_request, must_end_all=must_end_all)
        await self._erase_request(stored, record)

    async def _erase_request(self, stored: StoredRequest, record: RequestRecord) -> None:
        if (decided := await self._end_request(stored, record)) is not None:
            if self.prepare_erasure is not None:
                await self.prepare_erasure(record)
            if decided.status != "erased":
                await self.log.erase_request(decided)

    async def _erase_duplicates(self) -> None:
        while True:
            await asyncio.sleep(DUPLICATE_CHECK_INTERVAL_S)
            for stored in await self.log.duplicate_finder.list_duplicates():
                with suppress(UnavailableError):
                    await self._erase_request(stored, load_record(stored.content.record))

    async def _end_request(self, stored: StoredRequest, record: RequestRecord) -> StoredRequest | None:
        return await self.actor.canceller.cancel_request(stored, record) if stored.status == "running" else stored

    async def _end_other_runs(
        self,
        stored: StoredRequest,
        record: RequestRecord,
        end_run: Callable[[StoredRequest, RequestRecord], Awaitable[object]],
        *,
        must_end_all: bool = False,
    ) -> None:
        """Apply `end_run` to the requests with the same idempotency key in the shard's other groups that answer.

        With `must_end_all`, raise `UnavailableError` if one may remain.
        """
        if record.has_random_id:
            return
        key = parse_request_id(stored.request_id)[0]
        lookup = await self._table.look_up_key(key, stored.group_id)
        if must_end_all and (doubt := (await self._key_search.search_key(key, lookup.unread_ids)).doubt):
            message = f"another run of the idempotency key may have left its prompt in the prefix cache: {doubt}"
            raise UnavailableError("insufficient_entry_nodes", message)
        for other in lookup.requests:
            if other.status != "erased":
                with nullcontext() if must_end_all else suppress(UnavailableError):
                    await end_run(other, load_record(other.content.record))

    def check_health(self) -> str | None:
        """Return why this node should receive no prompts, or None."""
        if self.actor.is_draining:
            return "draining"
        return self.log.check_health() or (None if self._dispatcher.has_ready_pipeline() else "no_pipeline_ready")

    def list_missing_addresses(self) -> list[str]:
        """Return the addresses of the stores without which some requests get 503."""
        return sorted({address for group in self.log.list_blocked_groups() for address in group.missing_addresses})

    def list_silent_holder_addresses(self) -> list[str]:
        """Return the addresses of the silent stores that may have requests of which no other node knows."""
        if not self.log.get_statistics()["request_log_groups"]:  # This node has met no store that knows a group.
            return self._resumer.list_silent_addresses()
        address_lists = [group.missing_addresses for group in self.log.list_blocked_groups()]
        return sorted({address for each in address_lists if len(each) >= MIN_STORE_COUNT for address in each})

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
