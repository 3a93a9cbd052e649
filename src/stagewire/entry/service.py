"""The operations that an entry node offers to its API: submit, resume, find, cancel, delete and drain."""

import asyncio
import dataclasses
from collections.abc import Awaitable, Callable, Sequence
from weakref import WeakValueDictionary

from msgspec.structs import replace

from stagewire import VERSION_TAG
from stagewire.actor import ActorSystem
from stagewire.config import Config
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import OverloadedError, RequestErasedError, RequestNotFoundError, UnavailableError
from stagewire.entry.records import Outcome, RequestRecord
from stagewire.entry.request_log.copies import (
    NO_BALLOT,
    QUORUM_SIZE,
    STAGE_UNAVAILABLE,
    Proposal,
    RequestCopy,
    StoreId,
    compute_digest,
    create_cancel_outcome,
    create_mismatch_outcome,
    create_tombstone,
    encode_record,
    load_record,
    merge_store_sets,
)
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.request_log.lookup import LookupMode, LookupResult
from stagewire.entry.request_log.replication import choose_holders, create_quorum_error
from stagewire.entry.requests.driver import Driver
from stagewire.entry.requests.log_actor import LogActor
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.requests.state_factory import StateFactory
from stagewire.entry.requests.time_slice import TimeSlice
from stagewire.entry.scheduler import Dispatcher, ServedModel, is_model_changing
from stagewire.entry.stall_timer import STALL_MARGIN_S

PEER_TIMEOUT_S = 0.2  # For a peer that membership knows, but that has not answered yet.
POLL_INTERVAL_S = 0.02


class EntryService:
    def __init__(
        self,
        system: ActorSystem,
        dispatcher: Dispatcher,
        models: Sequence[ServedModel],
        disk: Disk,
        config: Config,
    ) -> None:
        self._state_factory = StateFactory(models)
        self.actor = LogActor(system, dispatcher, self._state_factory, disk, config)
        self._context, self._stores = self.actor.context, self.actor.stores
        self._drivers = self.actor.driver_table.drivers
        self.attached_clients = self.actor.attached_clients
        self.drain_delay_reason: str | None = None  # What `stagewire drain` waits for.
        self._dispatcher = dispatcher
        self._finish_reporter = self.actor.driver_table.finish_reporter
        self._finished_states: WeakValueDictionary[str, RequestState] = WeakValueDictionary()
        self._takeover_slice = TimeSlice(self._context.clock)
        self._accepted_count = 0

    @property
    def store_id(self) -> str:
        return self.actor.log.store_id

    async def start(self) -> None:
        await self.actor.start()

    def subscribe_finished(self, callback: Callable[[RequestState], None]) -> None:
        """`callback` runs on one entry node for each request, or on several across a partition."""
        self._finish_reporter.subscribers.append(callback)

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
        last_event_id: int | None = None,
        check_quota: Callable[[], None] = lambda: None,
        requires_client: bool = False,
    ) -> RequestState:
        """Return once two stores have fsynced the request. An id that already exists resumes that request.

        A `last_event_id` means that the client has received tokens, so the request is never created anew.
        `check_quota` runs before a new request takes any capacity, and refuses it by raising `OverloadedError`.
        `requires_client` is as in `resume_request`.
        """
        if last_event_id is not None:
            return await self.resume_request(
                record.request_id, record.principal, last_event_id, requires_client=requires_client
            )
        self._check_serving()
        may_exist = False
        if is_idempotent:
            result = await self.actor.look_up_request(record.request_id, LookupMode.SUBMIT)
            if result.copy is not None:
                return await self._resume_from_lookup(
                    record.request_id, record.principal, result, None, requires_client
                )
            may_exist = not result.is_conclusive or len(self._stores.list_lost_stores()) >= QUORUM_SIZE
        if record.request_id not in self._drivers:
            try:
                check_quota()
                await self._reserve_capacity(record)
            except OverloadedError as error:
                error.may_exist = may_exist
                raise
        if driver := self._drivers.get(record.request_id):
            return await self._attach_client(driver, record.principal)
        self._check_serving()
        return await self._accept_request(record, is_idempotent)

    async def _reserve_capacity(self, record: RequestRecord) -> None:
        await self._wait_for_writable_stores()
        try:
            await self._dispatcher.reserve_capacity(record, len(self._stores.responsive_peers) + 1)
        except OverloadedError:
            await self._wait_for_writable_stores()  # To a node that was just cut off, the stages seem busy.
            raise

    async def resume_request(
        self,
        request_id: str,
        owner: str,
        last_event_id: int | None = None,
        digest: str | None = None,
        *,
        requires_client: bool = False,
    ) -> RequestState:
        """Return the request's live state. If it is unfinished, this node takes it over at once.

        Nodes that cannot reach each other may accept one idempotent id with different models or prompts. `digest`
        names the one that the client's tokens belong to. Without it, the other stores must rule out a second.
        If `requires_client`, a takeover needs a call in `attached_clients`, because a call outlives its connection.
        """
        self._check_serving()
        result = await self.actor.look_up_request(request_id, LookupMode.RESUME)
        state = await self._resume_from_lookup(request_id, owner, result, last_event_id, requires_client)
        if last_event_id is not None and result.copy is not None and result.copy.has_conflict:
            return self._create_mismatch_state(state.record)
        if last_event_id is None or state.record.has_random_id or (state.outcome and not state.token_ids):
            return state
        if digest is not None:
            if digest != compute_digest(state.record):
                raise UnavailableError("request_conflict", "this entry node has another model or prompt for that id")
        elif self._may_content_differ(state.record) and self._may_miss_acceptance(state.recorded_on):
            result = await self.actor.look_up_request(request_id, LookupMode.INSPECT)
            if result.copy is not None and result.copy.has_conflict:
                return self._create_mismatch_state(state.record)
            if not result.is_conclusive or self._may_miss_acceptance([*state.recorded_on, *result.answering_stores]):
                message = (
                    "too few entry nodes answered to tell which model and prompt the client's tokens came from; "
                    "send the stream's X-Request-Digest header"
                )
                raise UnavailableError("insufficient_entry_nodes", message)
        return state

    def _may_content_differ(self, record: RequestRecord) -> bool:
        """Return whether one body may give another record. Releases differ in their grammars and prompts."""
        entries = self._stores.entry_records.values()
        versions = {entry.tags.get(VERSION_TAG) for entry in entries} - {None}
        return record.has_date or len(versions) > 1 or is_model_changing(entries)

    def _may_miss_acceptance(self, known_stores: Sequence[StoreId]) -> bool:
        """Return whether the stores outside `known_stores` could form a quorum. A lost store may be alive."""
        stores = {*self._stores.roster.active_stores, *self._stores.list_lost_stores()}
        return len(stores.difference(known_stores)) >= QUORUM_SIZE

    def _create_mismatch_state(self, record: RequestRecord) -> RequestState:
        """The client's tokens may belong to the other of two conflicting copies, so no token may follow them."""
        state = self._state_factory.create_state(record)
        state.set_outcome(create_mismatch_outcome(self._context.clock.get_unix_time()))
        return state

    async def has_request(self, request_id: str) -> bool:
        """Return whether `submit_request` would resume an idempotent `request_id`."""
        copy = (await self.actor.look_up_request(request_id, LookupMode.SUBMIT)).copy
        return copy is not None and not copy.is_tombstone

    async def find_request(self, request_id: str, owner: str, *, is_resume: bool = False) -> RequestState:
        """Ask the other stores even if this node drives the request, because they may have acknowledged a cancel.

        `is_resume` means that a resume follows, whose cursor may show that the request has advanced elsewhere.
        """
        result = await self.actor.look_up_request(request_id, LookupMode.INSPECT)
        record, copy = await self._confirm_request(request_id, owner, result)
        copy = await self.actor.decide_outcome(record, copy, None if is_resume else self._find_deferred_refusal(result))
        if copy.outcome is None and (driver := self._drivers.get(request_id)) and driver.outcome is None:
            self._state_factory.check_model(driver.state.record)
            driver.update_state()
            return driver.state
        state = await self._create_snapshot(record, copy)
        if state.outcome is None:
            orphan_status = "queued" if self._dispatcher.has_ready_pipeline() else "paused"
            state.status = result.driver.status if result.driver else orphan_status
            state.pipeline = result.checkpoint.pipeline
            state.cached_token_count = result.checkpoint.cached_token_count or 0
        return state

    def _find_deferred_refusal(self, result: LookupResult) -> Outcome | None:
        """A driver defers a refusal that no client awaits. A reader gets it, unless two cut-off stores can decide."""
        timeout_s = self._dispatcher.stall_timeout_s
        is_due = result.driver is not None and result.checkpoint.stalled_s > timeout_s + 2 * STALL_MARGIN_S
        store_ids = {*self._stores.roster.active_stores, *(result.driver.holders if result.driver else ())}
        if not is_due or result.may_miss_driver or len(self._context.find_cut_off_stores() & store_ids) >= QUORUM_SIZE:
            return None
        message = f"no pipeline advanced the request for {timeout_s:g} s"
        return Outcome("failed", None, STAGE_UNAVAILABLE, message, self._context.clock.get_unix_time())

    async def cancel_request(self, request_id: str, owner: str) -> RequestState:
        """Return once two stores have fsynced the cancel. A request that has already ended keeps its outcome."""
        result = await self.actor.look_up_request(request_id, LookupMode.INSPECT)
        record, copy = await self._confirm_request(request_id, owner, result)
        outcome = create_cancel_outcome(self._context.clock.get_unix_time())
        return await self._create_snapshot(record, await self.actor.decide_outcome(record, copy, outcome))

    async def delete_request(
        self, request_id: str, owner: str, prepare_erasure: Callable[[RequestRecord], Awaitable[None]] | None = None
    ) -> None:
        """Cancel the request and erase its content. Return once two stores have fsynced the tombstone."""
        unix_time = self._context.clock.get_unix_time()
        result = await self.actor.look_up_request(request_id, LookupMode.INSPECT)
        if result.copy is not None and result.copy.is_tombstone:  # A holder may still lack it.
            await self.actor.replicator.replicate_tombstone(result.copy)
        record, copy = await self._get_request(request_id, owner, result)
        outcome = create_cancel_outcome(unix_time)
        try:
            copy = await self.actor.decide_outcome(record, copy, outcome)
        except UnavailableError:  # A disk that takes nothing else may still take the tombstone.
            copy = replace(copy, outcome=self.actor.register_outcome(record, copy, outcome))
        if prepare_erasure is not None:
            await prepare_erasure(record)
        tombstone = replace(create_tombstone(copy, "deleted", unix_time), recorded_on=())
        await self.actor.replicator.replicate_tombstone(tombstone)

    def check_health(self) -> str | None:
        """Return why this node should receive no prompts, or None."""
        if self._stores.is_draining:
            return "draining"
        if len(self._stores.list_writable_stores()) < QUORUM_SIZE:
            return "insufficient_entry_nodes"
        if not self.actor.synchronizer.has_caught_up or self._stores.should_report_backlog():
            return "entry_node_syncing"
        return None if self._dispatcher.has_ready_pipeline() else "no_pipeline_ready"

    def get_statistics(self) -> dict[str, float]:
        return self.actor.driver_table.get_statistics() | {
            "requests_accepted_total": self._accepted_count,
            "requests_taken_over_total": self.actor.takeover_count,
            "request_replicas": len(self.actor.replica_table.replicas),
            "request_copies_repaired_total": self.actor.repairer.repaired_copy_count,
            "request_copies_fetched_total": self.actor.synchronizer.fetched_copy_count,
            "request_log_rows_damaged": len(self.actor.log.damaged_ids),
            "request_log_rows_restored_total": self.actor.maintenance.restored_row_count,
            "request_log_writable": float(self.actor.log.is_writable),
            "request_log_has_backlog": float(self._stores.has_backlog),
            "stores_in_roster": len(self._stores.roster.active_stores),
            "stores_writable": len(self._stores.list_writable_stores()),
        }

    async def _accept_request(self, record: RequestRecord, is_idempotent: bool) -> RequestState:
        """The stream starts during the write, but no client sees a token before the quorum."""
        holders = merge_store_sets(choose_holders(self._context), [self.store_id])
        copy = RequestCopy(record.request_id, encode_record(record), holders)
        self.actor.replica_table.replicas.pop(record.request_id, None)
        driver = self.actor.driver_table.start_driver(self._state_factory.create_state(record), copy, Checkpoint())
        write_ended = asyncio.Event()
        acceptance = self.actor.check_duplicates(driver, write_ended) if is_idempotent else write_ended.wait()
        driver.acceptance = self.actor.spawn_task(acceptance)
        try:
            state = await self._attach_client(driver, record.principal)
        except UnavailableError as error:
            if len(driver.recorded_on) < QUORUM_SIZE:
                self._withdraw_request(driver, error, is_idempotent)
            raise
        finally:
            write_ended.set()
        self._accepted_count += 1
        return state

    def _withdraw_request(self, driver: Driver, error: UnavailableError, is_idempotent: bool) -> None:
        """Stop a request that was not accepted. A retry of an idempotent one may still get it accepted."""
        driver.withdraw_request()
        if not is_idempotent:
            outcome = Outcome("failed", None, error.code, error.message, self._context.clock.get_unix_time())
            copy = replace(driver.build_copy(), proposal=Proposal(NO_BALLOT, outcome))
            self.actor.replicator.replicate_in_background(copy)

    async def _attach_client(self, driver: Driver, owner: str, last_event_id: int | None = None) -> RequestState:
        state = driver.state
        _check_owner(state.record, owner)
        self._state_factory.check_model(state.record)
        if last_event_id is not None:
            state.client_token_count = max(state.client_token_count, last_event_id + 1)
        with driver.expect_client():
            if len(driver.recorded_on) < QUORUM_SIZE:
                copy = await self.actor.replicator.replicate_copy(driver.build_copy())
                state.recorded_on = list(merge_store_sets(driver.recorded_on, copy.recorded_on))
                if copy.outcome is not None:  # It may have ended earlier, on stores that the lookup did not reach.
                    return await self._create_snapshot(state.record, copy)
        return state

    async def _resume_from_lookup(
        self, request_id: str, owner: str, result: LookupResult, last_event_id: int | None, requires_client: bool
    ) -> RequestState:
        record, copy = await self._confirm_request(request_id, owner, result)
        try:
            copy = await self.actor.decide_outcome(record, copy)
        except UnavailableError:
            if copy.proposal is None or copy.proposal.outcome.status != "completed":
                raise
            copy = replace(copy, outcome=copy.proposal.outcome)  # As for a client that had stayed attached.
        if copy.outcome is not None:
            return await self._create_snapshot(record, copy)
        await self._takeover_slice.wait_for_turn()  # One reply can wake many resumes.
        self._check_serving()
        self._state_factory.check_model(record)
        is_disconnected = requires_client and not self.attached_clients.has_client(record)
        if request_id not in self._drivers and is_disconnected:  # A holder takes over an orphan (S8).
            raise UnavailableError("client_disconnected", f"the client of request {request_id!r} has disconnected")
        result = dataclasses.replace(result, copy=copy)
        driver = self._drivers.get(request_id) or self.actor.take_over_request(record, result, "resume")
        return await self._attach_client(driver, owner, last_event_id)

    async def _get_request(
        self, request_id: str, owner: str, result: LookupResult
    ) -> tuple[RequestRecord, RequestCopy]:
        if (copy := result.copy) is None:
            if result.is_complete:
                raise _create_not_found_error(request_id)
            message = f"too few entry nodes answered to tell whether request {request_id!r} exists"
            raise UnavailableError("insufficient_entry_nodes", message)
        await self._check_not_erased(copy)
        record = load_record(copy.record)
        _check_owner(record, owner)
        return record, copy

    async def _confirm_request(
        self, request_id: str, owner: str, result: LookupResult
    ) -> tuple[RequestRecord, RequestCopy]:
        """A reply that shows a request is an acceptance, so two stores must have recorded it."""
        record, copy = await self._get_request(request_id, owner, result)
        if len(copy.recorded_on) < QUORUM_SIZE:
            copy = await self.actor.replicator.replicate_copy(copy)
        return record, copy

    async def _check_not_erased(self, copy: RequestCopy) -> None:
        if copy.is_tombstone:
            if len(copy.recorded_on) < QUORUM_SIZE:  # The call that created it may have failed.
                await self.actor.replicator.replicate_tombstone(copy)
            raise RequestErasedError("request_not_found", f"the request {copy.request_id!r} has been erased")

    async def _create_snapshot(self, record: RequestRecord, copy: RequestCopy) -> RequestState:
        await self._check_not_erased(copy)
        factory = self._state_factory
        if copy.has_conflict:  # The other content may have won.
            record = load_record(copy.record)
        if copy.outcome is None or copy.outcome.status == "completed":  # An error can be reported without the text.
            factory.check_model(record)
        state = self._finished_states.get(record.request_id)  # Many clients may read one long answer.
        if state is None or state.outcome != copy.outcome or len(state.token_ids) != len(copy.token_ids):
            state = factory.create_snapshot(record, copy)
            if copy.outcome is not None:
                self._finished_states[record.request_id] = state
        active_stores = [store_id for store_id in copy.recorded_on if store_id in self._stores.roster.active_stores]
        state.recorded_on = active_stores if len(active_stores) >= QUORUM_SIZE else list(copy.recorded_on)
        return state

    async def _wait_for_writable_stores(self) -> None:
        deadline = self._context.clock.now() + PEER_TIMEOUT_S
        while (store_count := len(self._stores.list_writable_stores())) < QUORUM_SIZE:
            if len(self._stores.peers) == len(self._stores.responsive_peers) or self._context.clock.now() >= deadline:
                raise create_quorum_error(store_count)
            await asyncio.sleep(POLL_INTERVAL_S)

    def _check_serving(self) -> None:
        if self._stores.is_draining:
            raise UnavailableError("draining", "this entry node is shutting down; use another entry node")


def _check_owner(record: RequestRecord, owner: str) -> None:
    if not record.belongs_to(owner):
        raise _create_not_found_error(record.request_id)


def _create_not_found_error(request_id: str) -> RequestNotFoundError:
    return RequestNotFoundError("request_not_found", f"no request has the id {request_id!r}")
