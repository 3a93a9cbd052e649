"""Attaches a client to a request that another node may have run, with or without a majority of its group."""

import asyncio
import dataclasses
from dataclasses import dataclass
from typing import Any

from msgspec.structs import replace

from stagewire.entry.errors import (
    STAGE_UNAVAILABLE,
    EntryError,
    UnavailableError,
)
from stagewire.entry.records import RequestRecord, load_record
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, StoredRequest
from stagewire.entry.requests.access import check_record, check_stored, create_not_found_error, open_request
from stagewire.entry.requests.driver import Driver, Phase
from stagewire.entry.requests.follower_table import ANNOUNCEMENT_LIFETIME_S
from stagewire.entry.requests.key_search import Acceptance, KeySearch, create_majority_error
from stagewire.entry.requests.progress_query import ProgressQuery
from stagewire.entry.requests.request_actor import RequestActor
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.requests.state_factory import StateFactory
from stagewire.entry.requests.time_slice import TimeSlice
from stagewire.entry.tenancy.attached_clients import AttachedClients
from stagewire.entry.tenancy.request_service import RecordBuilder
from stagewire.entry.token_range import ClientTokens
from stagewire.membership import MemberStatus
from stagewire.pipeline.names import ENTRY_ROLE

# A client that has its prompt waits this long for a sign of a majority, plus `RequestContext.estimate_delay_s`.
MAJORITY_TIMEOUT_S = 0.15
MAJORITY_POLL_COUNT = 8  # A busy event loop reads its sockets at least this often before the timeout.


@dataclass(frozen=True, slots=True)
class Resume:
    owner: str
    last_event_id: int | None = None
    digest: str | None = None  # Of the record that the client's tokens belong to.
    requires_client: bool = False  # A takeover needs a call in `AttachedClients`: a call outlives its connection.
    client_tokens: ClientTokens | None = None  # From index 0. The caller has verified that the request produced them.


class Resumer:
    def __init__(
        self, actor: RequestActor, state_factory: StateFactory, attached_clients: AttachedClients, key_search: KeySearch
    ) -> None:
        self._actor = actor
        self._log, self._table, self._drivers = actor.log, actor.driver_table, actor.driver_table.drivers
        self._state_factory = state_factory
        self._attached_clients = attached_clients
        self._membership = actor.system.membership
        self._key_search = key_search
        self._takeover_slice = TimeSlice(actor.context.clock)

    async def resume_request(
        self, request_id: str, resume: Resume, rebuild_record: RecordBuilder | None
    ) -> RequestState:
        self._actor.check_serving()
        stored = None
        if parse_request_id(request_id)[1] is None:
            if resume.last_event_id is not None or resume.digest is not None:
                stored = await self._find_streamed_request(request_id, resume.digest)
            elif (stored := await self._table.read_request(request_id)) is None:
                raise create_not_found_error(request_id)
            request_id = stored.request_id
        with self._actor.queries.start_query(request_id, resume.owner) as query:
            if stored is None and rebuild_record is not None:
                return await self._resume_with_prompt(request_id, query, resume, rebuild_record)
            return await self.resume_stored(
                request_id, stored or await self._table.read_request(request_id), query, resume
            )

    async def resume_accepted(self, record: RequestRecord, resume: Resume, acceptance: Acceptance) -> RequestState:
        """Continue an idempotent retry without a majority.

        `record.request_id` is the key. A client that got no response, as in a non-streaming call, has no digest.
        The response to a background request is its status, which only a majority knows.
        """
        request_id, digest, recorded_on = acceptance
        if record.is_background:
            raise create_majority_error(request_id)

        async def rebuild_record() -> RequestRecord:
            """Its namespace is private, because a DELETE retires only that of the stored record."""
            return replace(record, request_id=request_id, cache_namespace=record.request_id)

        state = await self.resume_request(
            request_id, dataclasses.replace(resume, digest=digest or None), rebuild_record
        )
        state.recorded_on = state.recorded_on or list(recorded_on)
        return state

    async def resume_stored(
        self,
        request_id: str,
        stored: StoredRequest | None,
        query: ProgressQuery,
        resume: Resume,
        rebuild_record: RecordBuilder | None = None,
    ) -> RequestState:
        """`stored` is the result of a majority read."""
        stored, record = open_request(request_id, stored, resume.owner, resume.digest)
        stored = check_stored(request_id, await self._actor.fail_if_invalid(stored, record))
        if (outcome := stored.content.outcome) is not None:
            is_ahead = resume.last_event_id is not None and resume.last_event_id >= len(stored.content.token_ids)
            if not (is_ahead and outcome.error_code == STAGE_UNAVAILABLE and rebuild_record):
                return self._state_factory.create_final_state(stored, record)
            # The request has advanced where the group did not see it, so this client's stream continues.
            record = await self._find_local_record(request_id) or await rebuild_record()
        if request_id not in self._drivers:
            await query.wait_for_replies()
        return await self._take_over(record, stored, query, resume)

    def attach_client(self, driver: Driver, resume: Resume) -> RequestState:
        state = driver.state
        check_record(state.record, resume.owner, None)
        self._state_factory.check_model(state.record)
        if resume.last_event_id is not None:
            state.client_token_count = max(state.client_token_count, resume.last_event_id + 1)
        if resume.client_tokens is not None:
            driver.adopt_tokens(resume.client_tokens, driver.update_state())
        with driver.expect_client():
            return state

    async def _resume_with_prompt(
        self, request_id: str, query: ProgressQuery, resume: Resume, rebuild_record: RecordBuilder
    ) -> RequestState:
        """Use a majority read, unless it is slow and the request runs, or the group shows no majority in time."""

        async def read_request() -> StoredRequest | UnavailableError | None:
            try:
                return await self._table.read_request(request_id)
            except UnavailableError as error:
                return error

        def has_result() -> bool:
            return read.done() and not isinstance(read.result(), UnavailableError)

        read, context = self._actor.spawn_task(read_request()), self._actor.context
        results: list[asyncio.Future[Any]] = [read, query.running_majority]
        timeout_s = MAJORITY_TIMEOUT_S + context.estimate_delay_s(context.list_followers(request_id))
        deadline = context.clock.now() + timeout_s
        for _ in range(MAJORITY_POLL_COUNT):
            if read.done():
                break
            if query.running_majority.done():
                if state := await self._resume_before_read(request_id, read, query, resume, rebuild_record):
                    return state
                await asyncio.wait([read])
            elif not self._lacks_majority(request_id):
                await asyncio.wait(
                    results,
                    timeout=None if query.has_majority else timeout_s / MAJORITY_POLL_COUNT,
                    return_when=asyncio.FIRST_COMPLETED,
                )
        if not has_result():
            try:
                record = await self._find_local_record(request_id) or await rebuild_record()
            except UnavailableError:
                await asyncio.wait([read])
                if not has_result():
                    raise
            await query.wait_for_replies(deadline)
        if not has_result():
            await self._key_search.check_tombstone(request_id, query.answered_ids)
        if read.done() and not isinstance(stored := read.result(), UnavailableError):
            return await self.resume_stored(request_id, stored, query, resume, rebuild_record)
        check_record(record, resume.owner, resume.digest)
        return await self._take_over(record, None, query, resume)

    async def _resume_before_read(
        self,
        request_id: str,
        read: asyncio.Future[Any],
        query: ProgressQuery,
        resume: Resume,
        rebuild_record: RecordBuilder,
    ) -> RequestState | None:
        """Continue a request without an outcome. Return None if `read` ends first, or must decide.

        That waits for disks, for view changes, and for more iterations of busy event loops than anything here.
        """
        await self._takeover_slice.wait_for_turn()
        if read.done():
            return None
        driver = self._drivers.get(request_id)
        if (record := driver.record if driver else await _rebuild_during_read(rebuild_record, read)) is None:
            return None
        actor, known = self._actor, query.merge_replies(record.compute_digest(), resume.client_tokens)
        # A cancel that began after the query has stopped this node only for that long.
        is_outdated = actor.context.clock.now() - query.started_at > ANNOUNCEMENT_LIFETIME_S
        if read.done() or is_outdated or actor.canceller.is_cancelling(request_id, known):
            return None
        check_record(record, resume.owner, resume.digest)
        driver = self._find_driver(record, resume) or actor.take_over_request(record, None, known, "resume", read)
        return self.attach_client(driver, resume)

    def _find_driver(self, record: RequestRecord, resume: Resume) -> Driver | None:
        """Return None if a takeover must start one. Raise `UnavailableError` if this node may not."""
        request_id = record.request_id
        self._actor.check_serving()
        self._state_factory.check_model(record)
        if (driver := self._drivers.get(request_id)) and driver.phase is Phase.ACCEPTING:
            driver.release_request()  # Its record may not be the one that was chosen.
        if request_id not in self._drivers and resume.requires_client and not self._attached_clients.has_client(record):
            # It stays an orphan (S8).
            raise UnavailableError("client_disconnected", f"the client of request {request_id!r} has disconnected")
        return self._drivers.get(request_id)

    async def _take_over(
        self, record: RequestRecord, stored: StoredRequest | None, query: ProgressQuery, resume: Resume
    ) -> RequestState:
        await self._takeover_slice.wait_for_turn()  # One reply can wake many resumes.
        actor, request_id = self._actor, record.request_id
        if (driver := self._find_driver(record, resume)) is None:
            known = query.merge_replies(record.compute_digest(), resume.client_tokens)
            if stored is not None and stored.status == "running" and actor.canceller.is_cancelling(request_id, known):
                decided = await actor.canceller.cancel_request(stored, record)
                return self._state_factory.create_final_state(*open_request(request_id, decided, resume.owner))
            driver = actor.take_over_request(record, stored, known, "resume")
        return self.attach_client(driver, resume)

    async def _find_streamed_request(self, key: str, digest: str | None) -> StoredRequest:
        """A shard with two groups may have accepted `key` twice, with another model or prompt."""
        lookup = await self._table.look_up_key(key)
        records = [(stored, load_record(stored.content.record)) for stored in lookup.requests if stored.content.record]
        if len(records) < len(lookup.requests):
            return next(stored for stored in lookup.requests if stored.status == "erased")
        remedy = "send the stream's X-Request-Digest header"
        if not records:
            message = lookup.error_message or f"no known group has request {key!r}; {remedy}"
            raise UnavailableError("insufficient_entry_nodes", message)
        if digest is not None:
            return next((stored for stored, record in records if record.compute_digest() == digest), records[0][0])
        stored, record = records[0]
        if record.has_random_id:
            return stored
        search = await self._key_search.search_key(key, lookup.unread_ids)
        has_unmet_seeds = self._key_search.census.has_unmet_seeds()
        has_unread_old_store = lookup.error_message is not None and not lookup.unread_ids
        may_have_other_run = search.doubt is not None or has_unmet_seeds or has_unread_old_store
        if may_have_other_run or len({record.compute_digest() for _, record in records}) > 1:
            remedy += ", or remove the addresses that never answer from --seeds" if has_unmet_seeds else ""
            message = f"cannot tell which model and prompt the client's tokens came from; {remedy}"
            raise UnavailableError("request_conflict", message)
        return stored

    def list_silent_addresses(self) -> list[str]:
        """Return the addresses of the silent entry nodes, if they are enough to have created an unknown group."""
        stores, entries = self._log.stores, self._membership.get_members(ENTRY_ROLE)
        addresses = {entry.address for entry in entries if entry.status is not MemberStatus.LEFT}
        addresses -= {peer.address for peer in (stores.local_peer, *stores.responsive_peers.values())}
        return sorted(addresses) if len(addresses) >= MIN_STORE_COUNT else []

    def _lacks_majority(self, request_id: str) -> bool:
        """Return whether most members are known to be unreachable, so that no wait is useful."""
        member_count, responsive_count = self._log.count_members(request_id), len(self._log.list_members(request_id))
        return member_count > 0 and 2 * responsive_count <= member_count and not self._log.stores.is_discovering

    async def _find_local_record(self, request_id: str) -> RequestRecord | None:
        if driver := self._drivers.get(request_id):
            return driver.record
        stored = await self._log.read_local_request(request_id)
        record = load_record(stored.content.record) if stored and stored.content.record else None
        return record if record and record.prompt_ids else None  # A proposed outcome has replaced the prompt.


async def _rebuild_during_read(rebuild_record: RecordBuilder, read: asyncio.Future[Any]) -> RequestRecord | None:
    """Return None if `read` ends first, or on an error. A task would cost a short prompt three iterations."""
    is_rebuilding = True
    try:
        async with asyncio.timeout(None) as timeout:
            read.add_done_callback(lambda _: timeout.reschedule(0) if is_rebuilding else None)
            return await rebuild_record()
    except (TimeoutError, EntryError):
        return None
    finally:
        is_rebuilding = False
