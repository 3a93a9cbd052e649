"""Enforces each key name's stream limit and token rate, approximately across entry nodes.

Each node keeps a token bucket per name, and debits it with its own charges and those that its peers report. A request
is charged its prompt and its tokens so far. While it has a client, or runs in the background, it also holds a stream
and the rest of its `max_tokens`. Each node refunds only its own charges, and those of a peer that has gone.
"""

from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass

import msgspec

from stagewire.api.api_keys import KeyPolicy
from stagewire.api.peer_exchange import PeerExchange
from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import RequestRecord
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.service import EntryService
from stagewire.transport.interface import Clock, NodeId

_MINUTE_S = 60.0


class UsageReport(msgspec.Struct, frozen=True):
    """One entry node's usage by key name, for names that have a limit."""

    stream_counts: dict[str, int]
    charged_token_counts: dict[str, int]  # Since the node started, less its refunds.
    unused_token_counts: dict[str, int] = {}  # Charged, and not yet generated.


@dataclass
class _TokenBucket:
    used_tokens: float = 0.0
    updated_at: float = 0.0

    def add_tokens(self, token_count: int, tokens_per_minute: int, now: float) -> None:
        remaining_tokens = max(0.0, self.used_tokens - (now - self.updated_at) * tokens_per_minute / _MINUTE_S)
        self.used_tokens, self.updated_at = max(0.0, remaining_tokens + token_count), now


@dataclass
class _Charge:
    record: RequestRecord
    output_count: int  # The output tokens that have been charged.
    state: RequestState | None = None  # None while the request waits for capacity.

    @property
    def generated_count(self) -> int:
        return 0 if self.state is None else len(self.state.token_ids)


class Quotas:
    def __init__(
        self,
        service: EntryService,
        exchange: PeerExchange,
        get_policies: Callable[[], Mapping[str, KeyPolicy]],
        clock: Clock,
    ) -> None:
        self._service = service
        self._get_policies = get_policies
        self._clock = clock
        self._buckets: dict[str, _TokenBucket] = {}
        self._charges: dict[str, _Charge] = {}  # By request id, for names that have a limit.
        self._client_counts: Counter[str] = Counter()  # By request id.
        self._charged_token_counts: Counter[str] = Counter()
        self._peer_reports: dict[NodeId, UsageReport] = {}  # Their charges are already in the buckets.
        self._topic = exchange.register_topic("usage", UsageReport, self._build_report)
        service.subscribe_finished(lambda state: self._report_change(state.record.request_id))

    @contextmanager
    def attach_client(self, request_id: str) -> Iterator[None]:
        self._client_counts[request_id] += 1
        try:
            yield
        finally:
            self._client_counts[request_id] -= 1
            if not self._client_counts[request_id]:
                del self._client_counts[request_id]
                self._report_change(request_id)

    async def submit_request(self, record: RequestRecord, *, is_idempotent: bool) -> RequestState:
        """Submit `record` to the service. If it is new and its key is at a limit, raise `OverloadedError`."""
        state = None
        try:
            state = await self._service.submit_request(
                record, is_idempotent=is_idempotent, check_quota=lambda: self._admit_request(record)
            )
            return state
        finally:
            if (charge := self._charges.get(record.request_id)) and charge.state is None:
                charge.state = state
                if state is None:
                    self._charge_tokens(record.key_name, -len(record.prompt_ids) - charge.output_count)
                    del self._charges[record.request_id]
                    self._topic.send_report()

    def _admit_request(self, record: RequestRecord) -> None:
        name, policy = record.key_name, self._get_policy(record.key_name)
        if not policy.has_limit or record.request_id in self._charges:
            return
        stream_count = self._update_charges()[name]
        stream_count += sum(report.stream_counts.get(name, 0) for report in self._peer_reports.values())
        if policy.max_streams is not None and stream_count >= policy.max_streams:
            message = f"the API key {name!r} is at its limit of {policy.max_streams} concurrent requests"
            raise OverloadedError("stream_limit_exceeded", message)
        # Any remainder admits a request, so one that is larger than the limit delays later ones and still runs.
        if (limit := policy.max_tokens_per_minute) and (excess_tokens := self._debit_bucket(name, 0) + 1 - limit) > 0:
            message = f"the API key {name!r} is at its limit of {limit} tokens per minute"
            raise OverloadedError("rate_limit_exceeded", message, excess_tokens * _MINUTE_S / limit)
        self._charge_tokens(name, len(record.prompt_ids))
        self._charges[record.request_id] = _Charge(record, 0)
        self._topic.send_report()

    def _report_change(self, request_id: str) -> None:
        """The client's next request may reach a peer before the periodic report."""
        if request_id in self._charges:
            self._topic.send_report()

    def _update_charges(self) -> Counter[str]:
        """Charge and refund what has changed since the last call. Return the streams that each name holds here."""
        self._apply_peer_reports()
        active_states = {state.record.request_id: state for state in self._service.list_active_states()}
        for request_id, state in active_states.items():
            if self._get_policy(state.record.key_name).has_limit:  # It has no charge yet if it was taken over.
                self._charges.setdefault(request_id, _Charge(state.record, len(state.token_ids))).state = state
        stream_counts: Counter[str] = Counter()
        for request_id, charge in list(self._charges.items()):
            record, output_count = charge.record, charge.generated_count
            if charge.state is not None and request_id not in active_states:
                del self._charges[request_id]
            elif record.is_background or request_id in self._client_counts:
                stream_counts[record.key_name] += 1
                output_count = record.sampling.max_tokens
            self._charge_tokens(record.key_name, output_count - charge.output_count)
            charge.output_count = output_count
        return stream_counts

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
        """A peer's first report is only a baseline, because the age of its charges is unknown."""
        previous_reports, self._peer_reports = self._peer_reports, self._topic.get_peer_reports()
        for node_id, report in self._peer_reports.items():
            previous_counts = previous_reports.pop(node_id, report).charged_token_counts
            for name, token_count in report.charged_token_counts.items():
                if new_token_count := token_count - previous_counts.get(name, 0):
                    self._debit_bucket(name, new_token_count)
        for report in previous_reports.values():  # The nodes that take over its requests charge those again.
            for name, token_count in report.unused_token_counts.items():
                self._debit_bucket(name, -token_count)

    def _build_report(self) -> UsageReport:
        stream_counts = self._update_charges()
        unused_counts: Counter[str] = Counter()
        for charge in self._charges.values():
            unused_counts[charge.record.key_name] += charge.output_count - charge.generated_count
        return UsageReport(dict(stream_counts), dict(self._charged_token_counts), dict(unused_counts))

    def _get_policy(self, name: str) -> KeyPolicy:
        return self._get_policies().get(name) or KeyPolicy()
