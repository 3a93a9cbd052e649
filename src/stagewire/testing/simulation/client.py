"""A resuming client of one request. It calls `EntryService` as the HTTP routes do, and records what it receives."""

import asyncio
import math
from collections.abc import Callable, Coroutine, Sequence
from contextlib import suppress
from functools import partial
from typing import Any

from msgspec.structs import replace

from stagewire.config import MAX_STAGE_COUNT
from stagewire.entry.errors import EntryError, RequestErasedError, RequestNotFoundError
from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.requests.driver import Phase
from stagewire.entry.requests.request_state import RequestState, StreamCursor
from stagewire.entry.token_range import ClientTokens
from stagewire.testing.history import StreamRecord
from stagewire.testing.simulation.backend import FIRST_FAILING_TOKEN_ID
from stagewire.testing.simulation.machine import EntryMachine
from stagewire.testing.simulation.status_reports import Report, StatusReports
from stagewire.testing.simulation.world import World

POLL_INTERVAL_S = 0.25
SILENCE_TIMEOUT_S = 7.0  # An open stream carries a keep-alive every 5 s.
RESPONSE_TIMEOUT_S = 20.0

Response = RequestState | EntryError
ServiceMethod = Callable[[str, str], Coroutine[Any, Any, RequestState]]


async def capture_response(call: Coroutine[Any, Any, RequestState]) -> Response:
    try:
        return await call
    except EntryError as error:
        return error


class SimulatedClient:
    """It reaches every entry node, also across a partition. The times in `stream` are values of `World.now`."""

    def __init__(self, world: World, record: RequestRecord, get_entries: Callable[[], Sequence[EntryMachine]]) -> None:
        self.record = record
        self.stream = StreamRecord(body={}, sent_at=world.now, request_id=record.request_id)
        self.entry: EntryMachine | None = None  # Of the latest connection.
        self.error_codes: list[str] = []  # Of the refused connections.
        self.is_cancel_requested = False
        self.is_cancel_acknowledged = False
        self.is_delete_requested = False
        self.min_expiry_time = math.inf
        self.has_expired = False  # A resume or a retry found it erased, so the client has stopped.
        self.is_provisional = False  # The end of the stream was marked as one that may differ from the status.
        self.resume_by_id_probability = 0.0  # Otherwise a resume carries the prompt and its digest.
        self.has_resume_state = False  # Whether a resume that carries the prompt also carries the token ids.
        self.has_own_key = False  # Otherwise its key is best-effort, as the proxy's is.
        self.second_ids: list[str] = []  # Of the runs that its own key got on a node that knew the first run's group.
        self.reports = StatusReports()
        self.handle_tokens: Callable[[SimulatedClient], None] = lambda client: None
        self.handle_acceptance: Callable[[SimulatedClient], None] = lambda client: None
        self._world = world
        self._random = world.create_random()
        self.get_entries = get_entries
        self._connection_number = 0
        self._heard_at = 0.0
        self._digest, self._created_at = "", 0.0  # Of the accepted record.
        self._tokens = ClientTokens("")
        self._unsubscribe: Callable[[], object] | None = None

    @property
    def request_id(self) -> str:
        """`record.request_id` is only the key. The id that names its group is known from the acceptance."""
        return self.stream.request_id or self.record.request_id

    @property
    def is_accepted(self) -> bool:
        return self.stream.accepted_at is not None

    @property
    def is_finished(self) -> bool:
        return self.stream.outcome != "unfinished" or self.has_expired

    @property
    def may_be_erased(self) -> bool:
        return self.is_delete_requested or self._world.now >= self.min_expiry_time

    @property
    def expected_error_code(self) -> str | None:
        """The request's error in a cluster with no fault."""
        offset = self.record.prompt_ids[0] - FIRST_FAILING_TOKEN_ID
        return "generation_failed" if 0 <= offset < MAX_STAGE_COUNT else None

    def is_expected_absence(self, response: Response) -> bool:
        """An expired request has a tombstone, which shows that it had an outcome."""
        if self.is_delete_requested:
            return isinstance(response, RequestNotFoundError)
        return isinstance(response, RequestErasedError) and self.may_be_erased

    def connect(self, entry: EntryMachine | None = None) -> None:
        """Submit or resume the request at `entry`, by default at another entry node than the last one."""
        self.disconnect()
        if self.is_finished:
            return
        self._world.call_later(POLL_INTERVAL_S, self._poll_connection, self._connection_number)
        entries = [other for other in self.get_entries() if other.is_started]
        candidates = [entry] if entry else [other for other in entries if other is not self.entry] or entries
        if not candidates:
            self._heard_at = float("-inf")
            return
        self.entry, self._heard_at = self._random.choice(candidates), self._world.now
        self.entry.process.spawn(self._open_stream(self.entry, self._connection_number))

    def disconnect(self) -> None:
        """Close the connection and stop resuming. The request goes on."""
        self._connection_number += 1
        if self._unsubscribe is not None:
            self._unsubscribe()
            self._unsubscribe = None

    def cancel(self, entry: EntryMachine) -> None:
        self.is_cancel_requested = True
        entry.process.spawn(self._cancel_request(entry))

    def delete(self, entry: EntryMachine) -> None:
        """Delete the request if its stream has ended."""
        if self.is_finished:
            self.is_delete_requested = True
            entry.process.spawn(self._delete_request(entry))

    def look_up(self, entry: EntryMachine) -> asyncio.Task[Response]:
        """Read the request's state at `entry`, without a takeover."""
        return entry.process.spawn(self._read_status(entry, entry.node.service.find_request))

    def retry(self, entry: EntryMachine) -> None:
        """Send the prompt again with its idempotency key, as a second client that reads only the status."""
        entry.process.spawn(self._read_status(entry, lambda request_id, owner: self._submit_request(entry)))

    async def _cancel_request(self, entry: EntryMachine) -> None:
        response = await self._read_status(entry, entry.node.service.cancel_request)
        if isinstance(response, RequestState) and response.status == "cancelled":
            self.is_cancel_acknowledged = True
            entry.process.write_event("client_cancelled", request_id=self.request_id)

    async def _delete_request(self, entry: EntryMachine) -> None:
        with suppress(EntryError):
            await entry.node.service.delete_request(self.request_id, self.record.principal)
            self.reports.add_deletion(f"a delete at {entry.host}")
            entry.process.write_event("client_deleted", request_id=self.request_id)

    async def _read_status(self, entry: EntryMachine, method: ServiceMethod) -> Response:
        expected = self.reports.get_final_report()
        response = await self._call_service(entry, method)
        if isinstance(response, RequestState):
            # A retry has another id if another group accepted its key. Without a majority, it starts a stream that
            # reports no status, as a resume with the prompt does.
            driver = entry.node.service.actor.driver_table.drivers.get(self.request_id)
            is_unconfirmed = driver is not None and driver.state is response and driver.phase is Phase.UNCONFIRMED
            if response.record.request_id == self.request_id and not (response.is_provisional or is_unconfirmed):
                self.reports.add_state(response, f"a read at {entry.host} at {self._world.now:.3f} s", expected)
        elif self.is_expected_absence(response):
            self.reports.add_deletion(f"a read at {entry.host}")
        return response

    async def _call_service(self, entry: EntryMachine, method: ServiceMethod) -> Response:
        was_accepted = self.is_accepted
        response = await capture_response(method(self.request_id, self.record.principal))
        if was_accepted and isinstance(response, RequestNotFoundError) and not self.is_expected_absence(response):
            entry.process.write_event("client_not_found", request_id=self.request_id)
            self.stream.not_found_at = self._world.now
        return response

    def _record_acceptance(self, state: RequestState) -> None:
        self._digest, self._created_at = state.digest, state.record.created_at
        stream = self.stream
        stream.request_id, stream.recorded_on = state.record.request_id, list(state.recorded_on)
        stream.accepted_at = self._world.now
        self.handle_acceptance(self)

    async def _submit_request(self, entry: EntryMachine) -> RequestState:
        created_at, service = entry.process.clock.get_unix_time(), entry.node.service
        record = replace(self.record, created_at=created_at, is_key_best_effort=not self.has_own_key)
        view = service.log.context.views.active_views.get(parse_request_id(self.request_id)[1] or "")
        state = await service.submit_request(record, is_idempotent=True)
        is_findable = view is not None and not view.doubt_until_s and self._world.now < self.min_expiry_time
        if self.has_own_key and is_findable and state.record.request_id != self.request_id:
            self.second_ids.append(state.record.request_id)
        return state

    async def _rebuild_record(self) -> RequestRecord:
        return replace(self.record, request_id=self.request_id, created_at=self._created_at)

    async def _open_stream(self, entry: EntryMachine, connection_number: int) -> None:
        stream = self.stream
        last_event_id = stream.token_indexes[-1] if stream.token_indexes else None
        if self.is_accepted:
            resume = partial(entry.node.service.resume_request, last_event_id=last_event_id)
            if self._random.random() >= self.resume_by_id_probability:
                resume = partial(resume, digest=self._digest, rebuild_record=self._rebuild_record)
                if self.has_resume_state:
                    tokens = replace(self._tokens, digest=self._digest)
                    tokens.token_ids, tokens.logprobs = tokens.token_ids.copy(), tokens.logprobs.copy()
                    resume = partial(resume, client_tokens=tokens)
            response = await self._call_service(entry, resume)
        else:
            response = await capture_response(self._submit_request(entry))
        if connection_number != self._connection_number:
            return
        if isinstance(response, EntryError):
            entry.process.write_event("client_refused", request_id=stream.request_id, code=response.code)
            self.error_codes.append(response.code)
            self.has_expired = self.is_expected_absence(response)
            self._heard_at = float("-inf")
            return
        request_id = response.record.request_id
        entry.process.write_event("client_attached", request_id=request_id, last_event_id=last_event_id)
        read_stream = partial(self._read_stream, response, StreamCursor(response, last_event_id), connection_number)
        response.subscribe(read_stream)
        self._unsubscribe = partial(entry.process.loop.call_soon, response.unsubscribe, read_stream)
        self._heard_at = self._world.now
        if not self.is_accepted:
            self._record_acceptance(response)
        read_stream()

    def _read_stream(self, state: RequestState, cursor: StreamCursor, connection_number: int) -> None:
        if connection_number != self._connection_number or not (self.entry and self.entry.process.is_alive):
            return
        stream, now = self.stream, self._world.now
        for index, text in cursor.read_tokens():
            stream.token_indexes.append(index)
            stream.token_times.append(now)
            stream.texts.append(text)
            self._tokens.token_ids.append(state.token_ids[index])
            self._tokens.logprobs.append(state.logprobs[index])
            if state.epoch is not None:
                self._tokens.pipeline, self._tokens.epoch = state.pipeline, state.epoch
        self.handle_tokens(self)
        if outcome := state.outcome:
            self.is_provisional = state.is_provisional
            if not self.is_provisional:
                token_count = len(stream.texts) if outcome.status == "completed" else None
                self.reports.add_outcome(
                    Report(outcome.status, token_count, f"a stream at {self.entry.host} at {now:.3f} s")
                )
            stream.outcome = "completed" if outcome.status == "completed" else "failed"
            stream.error_code = "cancelled" if outcome.status == "cancelled" else outcome.error_code
            stream.error_message, stream.finish_reason = outcome.error_message, outcome.finish_reason
            stream.final_text, stream.cached_tokens, stream.ended_at = state.final_text, state.cached_token_count, now
            self.entry.process.write_event("client_finished", request_id=stream.request_id, status=outcome.status)
            self.disconnect()
        elif state.is_detached:
            self.connect()

    def _poll_connection(self, connection_number: int) -> None:
        if connection_number != self._connection_number:
            return
        now, is_streaming = self._world.now, self._unsubscribe is not None
        process = self.entry.process if self.entry else None
        if process and is_streaming and process.loop.is_runnable:
            self._heard_at = now
        is_reset = process is None or not (process.is_alive or process.endpoint.is_powered_off)
        if is_reset or now - self._heard_at > (SILENCE_TIMEOUT_S if is_streaming else RESPONSE_TIMEOUT_S):
            self.connect()
        else:
            self._world.call_later(POLL_INTERVAL_S, self._poll_connection, connection_number)
