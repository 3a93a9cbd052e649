"""Enforces each key name's stream limit and token rate, approximately across entry nodes.

Each node keeps a token bucket per name, and debits it with its own charges and those that its peers report. A request
is charged its prompt and its tokens so far. While it has a client, or runs in the background, it also holds a stream
and a bounded reserve of output. Each node refunds only its own charges, and those of a peer that has gone.
"""

import math
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Generic

import msgspec

from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import RequestRecord, get_key_name
from stagewire.entry.tenancy.abandonment import (
    ABANDONED_MESSAGE,
    FAULT_RECONNECT_TIME_S,
    UNFINISHED_LIMIT_FACTOR,
    DetachedRequest,
    select_abandoned_ids,
)
from stagewire.entry.tenancy.key_policy import KeyPolicy
from stagewire.entry.tenancy.peer_exchange import REPORT_TIMEOUT_S, PeerExchange
from stagewire.entry.tenancy.request_service import ActiveRequest, RecordBuilder, RequestService, RequestT
from stagewire.entry.token_range import ClientTokens
from stagewire.pipeline.messages import count_reserved_tokens
from stagewire.transport.interface import Clock, NodeId

_MINUTE_S = 60.0
_TAKEOVER_REPORT_DELAY_S = 0.01  # The resumes after the loss of an entry node share one report.


class UsageReport(msgspec.Struct, frozen=True):
    """One entry node's usage by key name, for names that have a limit."""

    stream_ids: dict[str, list[str]]  # Request ids.
    charged_token_counts: dict[str, int]  # Since the node started, less its refunds.
    unused_token_counts: dict[str, int] = {}  # Charged, and not yet generated.
    ended_ids: list[str] = []  # Of requests that it ended recently, which their driver may not know yet.
    detached_requests: dict[str, list[DetachedRequest]] = {}
    abandoned_ids: list[str] = []  # For their drivers to end. If the report is lost, the next submission repeats them.

    def release_streams(self) -> "UsageReport":
        """Return the report without its streams, and with their unused tokens refunded."""
        counts = {
            name: count - self.unused_token_counts.get(name, 0) for name, count in self.charged_token_counts.items()
        }
        return msgspec.structs.replace(self, stream_ids={}, charged_token_counts=counts, unused_token_counts={})


@dataclass
class _TokenBucket:
    used_tokens: float = 0.0
    updated_at: float = 0.0
    tokens_per_minute: int = 0  # The rate since `updated_at`.

    def add_tokens(self, token_count: int, tokens_per_minute: int, now: float) -> None:
        remaining_tokens = max(0.0, self.used_tokens - (now - self.updated_at) * self.tokens_per_minute / _MINUTE_S)
        if tokens_per_minute < self.tokens_per_minute:  # A lower limit does not prolong the wait for earlier usage.
            remaining_tokens *= tokens_per_minute / self.tokens_per_minute
        self.used_tokens, self.updated_at = max(0.0, remaining_tokens + token_count), now
        self.tokens_per_minute = tokens_per_minute


@dataclass
class _Charge:
    record: RequestRecord
    output_count: int  # The output tokens that have been charged.
    state: ActiveRequest | None = None  # None while the request waits for capacity.
    detached_at: float | None = None  # Unix seconds at which its last client left this node.

    @property
    def generated_count(self) -> int:
        return 0 if self.state is None else len(self.state.token_ids)


class Quotas(Generic[RequestT]):
    """The API submits and resumes requests through this class."""

    def __init__(
        self,
        service: RequestService[RequestT],
        exchange: PeerExchange,
        get_policies: Callable[[], Mapping[str, KeyPolicy]],
        clock: Clock,
    ) -> None:
        self._service = service
        self._get_policies = get_policies
        self._clock = clock
        self._buckets: dict[str, _TokenBucket] = {}
        self._charges: dict[str, _Charge] = {}  # By request id, for names that have a limit.
        self._clients = service.attached_clients
        self._abandoned_ids: list[str] = []  # For the next report.
        self._is_report_scheduled = False
        self._charged_token_counts: Counter[str] = Counter()
        self._peer_reports: dict[NodeId, UsageReport] = {}  # Their charges are already in the buckets.
        self._end_times: dict[str, float] = {}  # By request id, for `UsageReport.ended_ids`.
        self._topic = exchange.register_topic("usage", UsageReport, self._build_report)
        self._topic.subscribers.append(self._handle_peer_report)
        service.subscribe_finished(self._record_end)

    @contextmanager
    def attach_client(self, request_id: str, owner: str) -> Iterator[None]:
        try:
            with self._clients.attach_client(request_id, owner):
                yield
        finally:
            charge = self._charges.get(request_id)
            if charge and charge.record.belongs_to(owner) and not self._clients.has_client(charge.record):
                charge.detached_at = self._clock.get_unix_time()
                self._topic.send_report()  # The client's next request may reach a peer before the periodic report.

    async def submit_request(self, record: RequestRecord, *, is_idempotent: bool) -> RequestT:
        """Submit `record` to the service. If it is new and its key is at a limit, raise `OverloadedError`."""
        state, is_new = None, False

        def check_quota(located_record: RequestRecord) -> None:
            nonlocal is_new, record
            record = located_record
            self._admit_request(record)
            is_new = True

        try:
            state = await self._service.submit_request(
                record, is_idempotent=is_idempotent, check_quota=check_quota, requires_client=True
            )
            if is_new:
                self._abandon_oldest(record)
            else:
                self._report_takeover(state)
            return state
        finally:
            if (charge := self._charges.get(record.request_id)) and charge.state is None:
                charge.state = state
                if state is None:
                    self._charge_tokens(record.key_name, -len(record.prompt_ids) - charge.output_count)
                    del self._charges[record.request_id]
            if charge and (state is None or not self._clients.has_client(record)):
                self._topic.send_report()

    async def resume_request(
        self,
        request_id: str,
        owner: str,
        last_event_id: int | None,
        digest: str | None,
        rebuild_record: RecordBuilder | None = None,
        client_tokens: ClientTokens | None = None,
    ) -> RequestT:
        """As `EntryService.resume_request`. No limit refuses it."""
        state = await self._service.resume_request(
            request_id, owner, last_event_id, digest, rebuild_record, client_tokens, requires_client=True
        )
        self._report_takeover(state)
        return state

    def _report_takeover(self, state: ActiveRequest) -> None:
        """The previous driver stops counting the request before this node's periodic report would."""

        def send_report() -> None:
            self._is_report_scheduled = False
            self._topic.send_report()

        if (
            state.outcome is None
            and self._get_policy(state.record.key_name).has_limit
            and not self._is_report_scheduled
        ):
            self._is_report_scheduled = True
            self._clock.call_later(_TAKEOVER_REPORT_DELAY_S, send_report)

    def _admit_request(self, record: RequestRecord) -> None:
        name, policy = record.key_name, self._get_policy(record.key_name)
        if not policy.has_limit or record.request_id in self._charges:
            return
        stream_count, detached = self._collect_other_requests(record)
        exempt_counts = [item.remaining_count for item in detached if item.is_exempt]
        if (limit := policy.max_streams) is not None and (
            stream_count >= limit or stream_count + len(exempt_counts) >= UNFINISHED_LIMIT_FACTOR * limit
        ):
            message = f"the API key {name!r} is at its limit of {limit} concurrent requests"
            raise OverloadedError("stream_limit_exceeded", message)
        # Any remainder admits a request, so one that is larger than the limit delays later ones and still runs.
        if limit := policy.max_tokens_per_minute:
            used_tokens, token_s = self._debit_bucket(name, 0) + 1, _MINUTE_S / limit
            exempt_wait_s = (used_tokens + sum(exempt_counts) - UNFINISHED_LIMIT_FACTOR * limit) * token_s
            if (wait_s := max((used_tokens - limit) * token_s, min(exempt_wait_s, FAULT_RECONNECT_TIME_S))) > 0:
                message = f"the API key {name!r} is at its limit of {limit} tokens per minute"
                raise OverloadedError("rate_limit_exceeded", message, wait_s)
        self._charge_tokens(name, len(record.prompt_ids))
        self._charges[record.request_id] = _Charge(record, 0)
        self._topic.send_report()

    def _collect_other_requests(self, record: RequestRecord) -> tuple[int, list[DetachedRequest]]:
        """Return the stream count and the requests without a client of the name of `record`, over all entry nodes."""
        name = record.key_name
        stream_ids = set(self._update_charges().get(name, ()))
        stream_ids.update(*(report.stream_ids.get(name, ()) for report in self._peer_reports.values()))
        excluded_ids = self._collect_ended_ids() | {record.request_id}
        tables = [*(report.detached_requests for report in self._peer_reports.values()), self._list_detached_requests()]
        items = [item for table in tables for item in table.get(name, ())]
        # A peer reports a request as detached until its resume here has taken it over.
        stream_ids.update(
            item.request_id for item in items if name in map(get_key_name, self._clients.get_owners(item.request_id))
        )
        detached = {
            item.request_id: item
            for item in sorted(items, key=lambda item: item.is_exempt)  # Of two drivers, one may have taken it over.
            if item.request_id not in stream_ids and item.request_id not in excluded_ids
        }
        return len(stream_ids - excluded_ids), list(detached.values())

    def _list_detached_requests(self) -> dict[str, list[DetachedRequest]]:
        detached: dict[str, list[DetachedRequest]] = {}
        for request_id, charge in self._charges.items():
            record = charge.record
            if not record.is_background and not self._clients.has_client(record):
                reserved_count = count_reserved_tokens(charge.generated_count, record.sampling.max_tokens)
                remaining_count = reserved_count - charge.output_count
                is_exempt = charge.state is None or self._service.is_recently_orphaned(request_id)
                item = DetachedRequest(charge.detached_at or record.created_at, request_id, remaining_count, is_exempt)
                detached.setdefault(record.key_name, []).append(item)
        return detached

    def _abandon_oldest(self, record: RequestRecord) -> None:
        """Make room for `record`, which has just been accepted."""
        if not (policy := self._get_policy(record.key_name)).has_limit:
            return
        stream_count, detached = self._collect_other_requests(record)
        # It counts its reserve even if its client has already left, but no more than the limit.
        charge = self._charges.get(record.request_id)
        used_tokens = self._debit_bucket(record.key_name, 0)
        if charge is not None:
            prompt_count, reserved_count = len(record.prompt_ids), count_reserved_tokens(0, record.sampling.max_tokens)
            token_count = min(prompt_count + reserved_count, policy.max_tokens_per_minute or 0)
            used_tokens += token_count - prompt_count - charge.output_count
        used_tokens += sum(item.remaining_count for item in detached)
        excess_count = stream_count + 1 + len(detached) - UNFINISHED_LIMIT_FACTOR * (policy.max_streams or math.inf)
        excess_tokens = used_tokens - UNFINISHED_LIMIT_FACTOR * (policy.max_tokens_per_minute or math.inf)
        if request_ids := select_abandoned_ids(detached, excess_count, excess_tokens):
            self._abandoned_ids = request_ids
            self._topic.send_report()
            self._abandon_requests(request_ids)

    def _abandon_requests(self, request_ids: list[str]) -> None:
        for request_id in request_ids:
            if not ((charge := self._charges.get(request_id)) and self._clients.has_client(charge.record)):
                self._service.abandon_request(request_id, ABANDONED_MESSAGE)

    def _record_end(self, state: ActiveRequest) -> None:
        if self._get_policy(state.record.key_name).has_limit:
            self._end_times[state.record.request_id] = self._clock.now()
            self._topic.send_report()

    def _handle_peer_report(self, report: UsageReport) -> None:
        """Refund at once the accepted requests that the peer has ended."""
        self._abandon_requests(report.abandoned_ids)
        if any(charge and charge.state for charge in map(self._charges.get, report.ended_ids)):
            self._topic.send_report()

    def _collect_ended_ids(self) -> set[str]:
        return set(self._end_times).union(*(report.ended_ids for report in self._peer_reports.values()))

    def _update_charges(self) -> dict[str, list[str]]:
        """Charge and refund what has changed since the last call. Return the streams that each name holds here."""
        self._apply_peer_reports()
        ended_ids = self._collect_ended_ids()
        active_states = {
            state.record.request_id: state
            for state in self._service.list_active_states()
            if state.outcome is None and state.record.request_id not in ended_ids
        }
        for request_id, state in active_states.items():
            if self._get_policy(state.record.key_name).has_limit:  # It has no charge yet if it was taken over.
                self._charges.setdefault(request_id, _Charge(state.record, len(state.token_ids))).state = state
        stream_ids: dict[str, list[str]] = {}
        for request_id, charge in list(self._charges.items()):
            record, output_count = charge.record, charge.generated_count
            if charge.state is not None and request_id not in active_states:
                del self._charges[request_id]
            elif record.is_background or self._clients.has_client(record):
                stream_ids.setdefault(record.key_name, []).append(request_id)
                output_count = count_reserved_tokens(output_count, record.sampling.max_tokens)
            self._charge_tokens(record.key_name, output_count - charge.output_count)
            charge.output_count = output_count
        return stream_ids

    def _charge_tokens(self, name: str, token_count: int) -> None:
        if token_count:
            self._charged_token_counts[name] += token_count
            self._debit_bucket(name, token_count)

    def _debit_bucket(self, name: str, token_count: int) -> float:
        """Return the tokens that `name` has used and that its rate has not yet replenished."""
        if (limit := self._get_policy(name).max_tokens_per_minute) is None:
            return 0.0
        bucket = self._buckets.setdefault(name, _TokenBucket())
        bucket.add_tokens(token_count, limit, self._clock.now())
        return bucket.used_tokens

    def _apply_peer_reports(self) -> None:
        """Of a peer's first report, only the tokens that it may refund count. The age of the rest is unknown."""
        previous_reports, self._peer_reports = self._peer_reports, self._topic.get_peer_reports()
        for node_id in self._topic.disconnected_ids:  # If it has crashed, its clients are retrying.
            self._peer_reports[node_id] = self._peer_reports[node_id].release_streams()
        for node_id, report in self._peer_reports.items():
            if node_id not in previous_reports:
                for name, token_count in report.unused_token_counts.items():
                    self._debit_bucket(name, token_count)
            previous_counts = previous_reports.pop(node_id, report).charged_token_counts
            for name, token_count in report.charged_token_counts.items():
                if new_token_count := token_count - previous_counts.get(name, 0):
                    self._debit_bucket(name, new_token_count)
        for report in previous_reports.values():  # The nodes that take over its requests charge those again.
            for name, token_count in report.unused_token_counts.items():
                self._debit_bucket(name, -token_count)

    def _build_report(self) -> UsageReport:
        oldest_time = self._clock.now() - REPORT_TIMEOUT_S
        self._end_times = {request_id: time for request_id, time in self._end_times.items() if time > oldest_time}
        stream_ids = self._update_charges()
        unused_counts: Counter[str] = Counter()
        for charge in self._charges.values():
            unused_counts[charge.record.key_name] += charge.output_count - charge.generated_count
        abandoned_ids, self._abandoned_ids = self._abandoned_ids, []
        token_counts = dict(self._charged_token_counts), dict(unused_counts)
        return UsageReport(
            stream_ids, *token_counts, list(self._end_times), self._list_detached_requests(), abandoned_ids
        )

    def _get_policy(self, name: str) -> KeyPolicy:
        return self._get_policies().get(name) or KeyPolicy()
