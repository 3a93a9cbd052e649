"""Enforces each key name's stream limit and token rate, approximately across entry nodes.

Each node keeps a token bucket per name, and debits it with its own charges and those that its peers report. A request
is charged its prompt and its tokens so far. While it has a client, or runs in the background, it also holds a stream
and a bounded reserve of output. Each node refunds only its own charges, and those of a peer that has gone.
"""

import itertools
import math
from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from typing import Generic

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
from stagewire.entry.tenancy.usage_reports import NameUsage, PeerUsages, UsageReport
from stagewire.entry.token_range import ClientTokens
from stagewire.pipeline.messages import count_reserved_tokens
from stagewire.transport.interface import Clock

_MINUTE_S = 60.0
_TAKEOVER_REPORT_DELAY_S = 0.01  # The resumes after the loss of an entry node share one report.
_COUNTER_RETENTION_S = 4 * REPORT_TIMEOUT_S  # Each peer has seen a counter's last value by then, or has expired it.


@dataclass
class _Counter:
    """What this node has charged to one name, and the requests of that name that it has ended."""

    counter_id: int
    used_at: float = 0.0
    token_count: int = 0
    end_times: dict[str, float] = field(default_factory=dict)  # By request id.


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
        self._counters: dict[str, _Counter] = {}  # By name, for those in recent use.
        self._counter_ids = itertools.count()
        self._takeover_names: set[str] = set()  # For the report that is scheduled.
        self._next_report: UsageReport | None = None  # Replaces the complete report during `_send_report`.
        self._topic = exchange.register_topic("usage", UsageReport, self._build_report)
        self._peer_usages = PeerUsages(self._topic, self._debit_bucket)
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
                self._send_report({charge.record.key_name})  # The client's next request may reach a peer at once.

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
                self._send_report({record.key_name})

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
            names, self._takeover_names = self._takeover_names, set()
            self._send_report(names)

        if state.outcome is None and self._get_policy(state.record.key_name).has_limit:
            if not self._takeover_names:
                self._clock.call_later(_TAKEOVER_REPORT_DELAY_S, send_report)
            self._takeover_names.add(state.record.key_name)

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
        self._send_report({name})

    def _collect_other_requests(self, record: RequestRecord) -> tuple[int, list[DetachedRequest]]:
        """Return the stream count and the requests without a client of the name of `record`, over all entry nodes."""
        name = record.key_name
        usages = [*self._update_usages({name}).values(), *self._peer_usages.list_usages(name)]
        stream_ids = {request_id for usage in usages for request_id in usage.stream_ids}
        excluded_ids = self._collect_ended_ids(name) | {record.request_id}
        items = [item for usage in reversed(usages) for item in usage.detached_requests]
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

    def _describe_detached_request(self, charge: _Charge) -> DetachedRequest:
        record = charge.record
        reserved_count = count_reserved_tokens(charge.generated_count, record.sampling.max_tokens)
        is_exempt = charge.state is None or self._service.is_recently_orphaned(record.request_id)
        detached_at = charge.detached_at or record.created_at
        return DetachedRequest(detached_at, record.request_id, reserved_count - charge.output_count, is_exempt)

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
            self._send_report({record.key_name}, request_ids)
            self._abandon_requests(request_ids)

    def _abandon_requests(self, request_ids: list[str]) -> None:
        for request_id in request_ids:
            if not ((charge := self._charges.get(request_id)) and self._clients.has_client(charge.record)):
                self._service.abandon_request(request_id, ABANDONED_MESSAGE)

    def _record_end(self, state: ActiveRequest) -> None:
        if self._get_policy(name := state.record.key_name).has_limit:
            self._use_counter(name).end_times[state.record.request_id] = self._clock.now()
            self._send_report({name})

    def _handle_peer_report(self, report: UsageReport) -> None:
        """Refund at once the accepted requests that the peer has ended."""
        self._peer_usages.apply_reports()
        self._abandon_requests(report.abandoned_ids)
        charges = (self._charges.get(request_id) for usage in report.usages.values() for request_id in usage.ended_ids)
        if names := {charge.record.key_name for charge in charges if charge and charge.state}:
            self._send_report(names)

    def _collect_ended_ids(self, name: str) -> set[str]:
        own_ids = self._counters[name].end_times if name in self._counters else ()
        return set(own_ids).union(*(usage.ended_ids for usage in self._peer_usages.list_usages(name)))

    def _update_usages(self, names: set[str]) -> dict[str, NameUsage]:
        """Charge and refund what has changed for `names`, and return their usage on this node."""
        self._peer_usages.apply_reports()
        ended_ids = {request_id for name in names for request_id in self._collect_ended_ids(name)}
        active_states = {
            state.record.request_id: state
            for state in self._service.list_active_states()
            if state.record.key_name in names and state.outcome is None and state.record.request_id not in ended_ids
        }
        for request_id, state in active_states.items():
            if self._get_policy(state.record.key_name).has_limit:  # It has no charge yet if it was taken over.
                self._charges.setdefault(request_id, _Charge(state.record, len(state.token_ids))).state = state
        usages = {name: NameUsage(0) for name in names}
        for charge in [charge for charge in self._charges.values() if charge.record.key_name in names]:
            record, output_count, usage = charge.record, charge.generated_count, usages[charge.record.key_name]
            is_active = charge.state is None or record.request_id in active_states
            if is_stream := is_active and (record.is_background or self._clients.has_client(record)):
                usage.stream_ids.append(record.request_id)
                output_count = count_reserved_tokens(output_count, record.sampling.max_tokens)
            self._use_counter(record.key_name)
            self._charge_tokens(record.key_name, output_count - charge.output_count)
            charge.output_count = output_count
            usage.unused_token_count += output_count - charge.generated_count
            if not is_active:
                del self._charges[record.request_id]
            elif not is_stream:
                usage.detached_requests.append(self._describe_detached_request(charge))
        usages = {name: usage for name, usage in usages.items() if name in self._counters}
        for name, usage in usages.items():
            counter = self._counters[name]
            usage.counter_id, usage.charged_token_count = counter.counter_id, counter.token_count
            usage.ended_ids = list(counter.end_times)
        return usages

    def _use_counter(self, name: str) -> _Counter:
        """Return the counter of `name`, which then stays for `_COUNTER_RETENTION_S`."""
        if (counter := self._counters.get(name)) is None:
            counter = self._counters[name] = _Counter(next(self._counter_ids))
        counter.used_at = self._clock.now()
        return counter

    def _charge_tokens(self, name: str, token_count: int) -> None:
        if token_count:
            self._use_counter(name).token_count += token_count
            self._debit_bucket(name, token_count)

    def _debit_bucket(self, name: str, token_count: int) -> float:
        """Return the tokens that `name` has used and that its rate has not yet replenished."""
        if (limit := self._get_policy(name).max_tokens_per_minute) is None:
            return 0.0
        bucket = self._buckets.setdefault(name, _TokenBucket())
        bucket.add_tokens(token_count, limit, self._clock.now())
        return bucket.used_tokens

    def _send_report(self, names: set[str], abandoned_ids: Sequence[str] = ()) -> None:
        self._next_report = UsageReport(self._update_usages(names), False, list(abandoned_ids))
        self._topic.send_report()

    def _build_report(self) -> UsageReport:
        """Return the report of `_send_report`, or else a complete one."""
        report, self._next_report = self._next_report, None
        if report is not None:
            return report
        now, names = self._clock.now(), {state.record.key_name for state in self._service.list_active_states()}
        names = {name for name in names if self._get_policy(name).has_limit}
        names.update(charge.record.key_name for charge in self._charges.values())
        for name, counter in list(self._counters.items()):
            counter.end_times = {key: time for key, time in counter.end_times.items() if now - time < REPORT_TIMEOUT_S}
            if name not in names and now - counter.used_at > _COUNTER_RETENTION_S:
                del self._counters[name]
        return UsageReport(self._update_usages(names.union(self._counters)), True)

    def _get_policy(self, name: str) -> KeyPolicy:
        return self._get_policies().get(name) or KeyPolicy()
