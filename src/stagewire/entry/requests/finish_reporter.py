"""Reports each decided request once in the cluster, to the event log and to subscribers."""

from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field

from stagewire.entry.errors import ABANDONED
from stagewire.entry.records import Outcome, RequestRecord, load_record
from stagewire.entry.request_log.interface import StoredRequest
from stagewire.entry.requests.context import RequestContext
from stagewire.entry.requests.messages import Claim, ClaimBatch, GrantBatch
from stagewire.entry.timeline_report import build_report
from stagewire.transport.interface import NodeId

MAX_GRANT_COUNT = 10_000  # Of each kind.
CLAIM_INTERVAL_S = 1.0
CLAIM_TIMEOUT_S = 600.0


@dataclass(frozen=True, slots=True)
class FinishedRequest:
    record: RequestRecord  # Without its prompt.
    outcome: Outcome
    token_ids: list[int]
    timeline: bytes = b""  # Encoded.


@dataclass(slots=True)
class _PendingReport:
    request: FinishedRequest
    claim: Claim
    created_at: float
    granted_ids: dict[NodeId, int] = field(default_factory=dict)  # By member.


class FinishReporter:
    """Several nodes may complete one decision. The one whose claim a majority of the group grants reports it."""

    def __init__(self, context: RequestContext) -> None:
        self.subscribers: list[Callable[[FinishedRequest], None]] = []
        self.outcome_counts = Counter(completed=0, failed=0, cancelled=0, abandoned=0)
        self._context = context
        self._pending_reports: dict[int, _PendingReport] = {}  # By claim id.
        self._unsent_claims: list[Claim] = []
        # By `is_proposer`. The rare grants to other nodes must outlast a partition that hides them from the proposer.
        self._grants: dict[bool, dict[tuple[str, float], int]] = {False: {}, True: {}}
        context.actor.call_every(CLAIM_INTERVAL_S, self._repeat_claims)

    @property
    def has_recent_claims(self) -> bool:
        oldest_time = self._context.clock.now() - 2 * CLAIM_INTERVAL_S
        return any(report.created_at > oldest_time for report in self._pending_reports.values())

    def handle_decision(self, stored: StoredRequest) -> None:
        """Call it after this node has completed the decision of `stored`."""
        context, content = self._context, stored.content
        assert content.outcome is not None
        request = FinishedRequest(load_record(content.record), content.outcome, content.token_ids, content.timeline)
        claim_id = context.actor.system.environment.random.getrandbits(63)
        is_proposer = content.outcome.proposer_id == context.node_id
        claim = Claim(stored.request_id, content.outcome.finished_at, is_proposer, claim_id)
        self._pending_reports[claim_id] = _PendingReport(request, claim, context.clock.now())
        if not self._unsent_claims:
            context.clock.call_soon(self._send_claims)
        self._unsent_claims.append(claim)

    def grant_claims(self, batch: ClaimBatch) -> GrantBatch:
        items = []
        for claim in batch.items:
            key, grants = (claim.request_id, claim.finished_at), self._grants[claim.is_proposer]
            granted_id = self._grants[not claim.is_proposer].get(key) or grants.setdefault(key, claim.claim_id)
            if len(grants) > MAX_GRANT_COUNT:
                del grants[next(iter(grants))]
            items.append((claim.claim_id, granted_id))
        return GrantBatch(items)

    def handle_grants(self, node_id: NodeId, batch: GrantBatch) -> None:
        for claim_id, granted_id in batch.items:
            if report := self._pending_reports.get(claim_id):
                report.granted_ids[node_id] = granted_id
                if (winner_id := self._find_winner(report)) is not None:
                    del self._pending_reports[claim_id]
                    if winner_id == claim_id:
                        self._report_request(report.request)

    def _find_winner(self, report: _PendingReport) -> int | None:
        """Return the claim with a majority of the grants, or the lowest if all members have answered."""
        request_id, counts = report.claim.request_id, Counter(report.granted_ids.values())
        [(claim_id, count)] = counts.most_common(1)
        if count >= self._context.get_majority_size(request_id):
            return claim_id
        return min(counts) if len(report.granted_ids) >= self._context.log.count_members(request_id) else None

    def _repeat_claims(self) -> None:
        now = self._context.clock.now()
        for claim_id, report in list(self._pending_reports.items()):
            if now - report.created_at > CLAIM_TIMEOUT_S:
                del self._pending_reports[claim_id]
            elif now - report.created_at > CLAIM_INTERVAL_S / 2:
                self._unsent_claims.append(report.claim)
        self._send_claims()

    def _send_claims(self) -> None:
        claims, self._unsent_claims = self._unsent_claims, []
        batches: defaultdict[NodeId, list[Claim]] = defaultdict(list)
        for claim in claims:
            for node_id in self._context.list_members(claim.request_id):
                batches[node_id].append(claim)
        for node_id, items in batches.items():
            self._context.send_message(node_id, ClaimBatch(items))

    def _report_request(self, request: FinishedRequest) -> None:
        record, outcome = request.record, request.outcome
        # The client causes an abandonment, so no alert may fire.
        self.outcome_counts["abandoned" if outcome.error_code == ABANDONED else outcome.status] += 1
        first_token_at = outcome.first_token_at
        report = build_report(record, request.timeline, len(request.token_ids), outcome.cached_token_count, outcome)
        self._context.actor.system.environment.log.write_event(
            "request_finished",
            request_id=record.request_id,
            key_name=record.key_name,
            priority=record.priority.name.lower(),
            status=outcome.status,
            error_code=outcome.error_code,
            prompt_tokens=record.count_prompt_tokens(),
            completion_tokens=len(request.token_ids),
            cached_tokens=outcome.cached_token_count,
            first_token_s=None if first_token_at is None else _get_elapsed_s(record.created_at, first_token_at),
            duration_s=_get_elapsed_s(record.created_at, outcome.finished_at),
            longest_gap_s=report and report.longest_gap_s,
            summary=report and report.summary,
            trace_id=record.trace_id,
        )
        for callback in self.subscribers:
            callback(request)


def _get_elapsed_s(started_at: float, ended_at: float) -> float:
    """The two times may come from different nodes' clocks."""
    return round(max(ended_at - started_at, 0.0), 6)
