"""Enforces each key name's stream limit and token rate, approximately across entry nodes.

Each node keeps a token bucket per name, and debits it with its own charges and those that its peers report. A request
is charged its prompt and `max_tokens` when it is admitted, and the unused output is refunded when it ends.
"""

from collections import Counter
from collections.abc import Callable, Mapping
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


@dataclass
class _TokenBucket:
    used_tokens: float = 0.0
    updated_at: float = 0.0

    def add_tokens(self, token_count: int, tokens_per_minute: int, now: float) -> None:
        remaining_tokens = max(0.0, self.used_tokens - (now - self.updated_at) * tokens_per_minute / _MINUTE_S)
        self.used_tokens, self.updated_at = max(0.0, remaining_tokens + token_count), now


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
        self._charged_token_counts: Counter[str] = Counter()
        self._peer_reports: dict[NodeId, UsageReport] = {}  # Their charges are already in the buckets.
        self._topic = exchange.register_topic("usage", UsageReport, self._build_report)
        service.subscribe_finished(self._refund_request)

    def admit_request(self, record: RequestRecord) -> None:
        """Charge a new request to its key name, or raise `OverloadedError`."""
        name, policy = record.key_name, self._get_policy(record.key_name)
        if not policy.has_limit:
            return
        self._apply_peer_reports()
        if policy.max_streams is not None:
            peer_count = sum(report.stream_counts.get(name, 0) for report in self._peer_reports.values())
            if self._count_streams()[name] + peer_count >= policy.max_streams:
                message = f"the API key {name!r} is at its limit of {policy.max_streams} concurrent requests"
                raise OverloadedError("stream_limit_exceeded", message)
        if (limit := policy.max_tokens_per_minute) is not None:
            # Any remainder admits a request, so one that is larger than the limit delays later ones and still runs.
            if (excess_tokens := self._debit_bucket(name, 0) + 1 - limit) > 0:
                message = f"the API key {name!r} is at its limit of {limit} tokens per minute"
                raise OverloadedError("rate_limit_exceeded", message, excess_tokens * _MINUTE_S / limit)
            self._charge_tokens(name, len(record.prompt_ids) + record.sampling.max_tokens)
        self._clock.call_soon(self._topic.send_report)  # By then the request is active.

    def _refund_request(self, state: RequestState) -> None:
        record, policy = state.record, self._get_policy(state.record.key_name)
        if policy.max_tokens_per_minute is not None:
            self._charge_tokens(record.key_name, len(state.token_ids) - record.sampling.max_tokens)
        if policy.has_limit:
            self._topic.send_report()  # The client's next request may reach a peer before the periodic report.

    def _charge_tokens(self, name: str, token_count: int) -> None:
        self._apply_peer_reports()  # After a takeover, the charge that this refunds was a peer's.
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
            previous_counts = previous_reports.get(node_id, report).charged_token_counts
            for name, token_count in report.charged_token_counts.items():
                if new_token_count := token_count - previous_counts.get(name, 0):
                    self._debit_bucket(name, new_token_count)

    def _build_report(self) -> UsageReport:
        self._apply_peer_reports()  # Also while no request arrives, so that a charge is debited when it is recent.
        counts = {name: count for name, count in self._count_streams().items() if self._get_policy(name).has_limit}
        return UsageReport(counts, dict(self._charged_token_counts))

    def _count_streams(self) -> Counter[str]:
        return Counter(state.record.key_name for state in self._service.list_active_states())

    def _get_policy(self, name: str) -> KeyPolicy:
        return self._get_policies().get(name) or KeyPolicy()
