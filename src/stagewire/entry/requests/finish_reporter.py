"""Reports each decided request once in the cluster, to the event log and to subscribers."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
from typing import Any

from msgspec.structs import replace

from stagewire.actor import Actor, ActorAddress, Message
from stagewire.entry.errors import ABANDONED, UnavailableError
from stagewire.entry.records import Outcome, RequestRecord, load_record
from stagewire.entry.request_log.interface import StoredRequest
from stagewire.entry.requests.context import RequestContext
from stagewire.entry.requests.messages import Claim, ClaimBatch, ClosedClaims, GrantBatch
from stagewire.entry.timeline_report import build_report
from stagewire.model.interface import SamplingParams
from stagewire.transport.interface import CloseReason, NodeId

FINISH_ACTOR_ID = "finish-reports"
MAX_GRANT_COUNT = 10_000  # Of each kind.
CLAIM_INTERVAL_S = 1.0
READ_DELAY_S = 2.0  # Then a member reads the request of a claim that is still open.
CLAIM_TIMEOUT_S = 600.0  # Then a claimant gives up, and the members replace one that is silent.
REPLACEMENT_DELAY_S = 3.0  # Between the members' claims for one ended process, plus `RequestContext.estimate_delay_s`.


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


@dataclass(slots=True)
class _OpenGrant:
    """The claimant may not have reported yet."""

    claim: Claim
    node_id: NodeId
    granted_at: float
    replace_at: float
    read_at: float  # When to read `request`, because its row may be erased before `replace_at`.
    request: FinishedRequest | None = None  # Without the client's content, which a DELETE must erase.


class FinishReporter(Actor):
    """Several nodes may complete one decision. The one whose claim a majority of the group grants reports it.

    It then closes its claim. If its process ends first, a member claims in its stead. A claimant that is only silent
    may have reported, or may still do so, so the members wait for it.
    """

    message_types = (ClaimBatch, GrantBatch, ClosedClaims)

    def __init__(self, context: RequestContext) -> None:
        super().__init__(context.actor.system, FINISH_ACTOR_ID)
        self.subscribers: list[Callable[[FinishedRequest], None]] = []
        self.outcome_counts = Counter(completed=0, failed=0, cancelled=0, abandoned=0)
        self._context = context
        self._pending_reports: dict[int, _PendingReport] = {}  # By claim id.
        self._unsent_claims: list[Claim] = []
        # By `is_proposer`. The rare grants to other nodes must outlast a partition that hides them from the proposer.
        self._grants: dict[bool, dict[tuple[str, float], int]] = {False: {}, True: {}}
        self._open_grants: dict[int, _OpenGrant] = {}  # By claim id.
        self.call_every(CLAIM_INTERVAL_S, self._handle_tick)

    @property
    def has_recent_claims(self) -> bool:
        oldest_time = self._context.clock.now() - 2 * CLAIM_INTERVAL_S
        return any(report.created_at > oldest_time for report in self._pending_reports.values())

    def handle_decision(self, stored: StoredRequest) -> None:
        """Call it after this node has completed the decision of `stored`."""
        self._claim_report(stored.request_id, _decode_request(stored))

    def _claim_report(self, request_id: str, request: FinishedRequest, replaced_id: int = 0) -> None:
        context, outcome = self._context, request.outcome
        claim_id = self.system.environment.random.getrandbits(63)
        claim = Claim(request_id, outcome.finished_at, outcome.proposer_id == context.node_id, claim_id, replaced_id)
        self._pending_reports[claim_id] = _PendingReport(request, claim, context.clock.now())
        if not self._unsent_claims:
            context.clock.call_soon(self._send_claims)
        self._unsent_claims.append(claim)

    def receive(self, sender: ActorAddress, message: Any, payload: memoryview | None) -> None:
        match message:
            case ClaimBatch():
                self.monitor(sender)
                items = [(claim.claim_id, self._grant_claim(sender.node_id, claim)) for claim in message.items]
                self.send(sender, GrantBatch(items))
            case GrantBatch():
                self._handle_grants(sender.node_id, message)
            case ClosedClaims():
                for claim_id in message.claim_ids:
                    self._open_grants.pop(claim_id, None)

    def handle_loss(self, address: ActorAddress, reason: str) -> None:
        context = self._context
        grants = [grant for grant in self._open_grants.values() if grant.node_id == address.node_id]
        has_ended = reason in (CloseReason.REFUSED, CloseReason.WRONG_RECIPIENT)
        if has_ended or not grants:
            self.demonitor(address)
        for grant in grants if has_ended else ():
            node_ids = [each for each in context.list_members(grant.claim.request_id) if each != address.node_id]
            rank = [*node_ids, context.node_id].index(context.node_id)
            grant.replace_at = context.clock.now() + rank * (REPLACEMENT_DELAY_S + context.estimate_delay_s(node_ids))

    def _send_message(self, node_id: NodeId, message: Message) -> None:
        self.send(ActorAddress(node_id, FINISH_ACTOR_ID), message)

    def _grant_claim(self, node_id: NodeId, claim: Claim) -> int:
        """Return the id of the claim that has this member's grant."""
        key, grants = (claim.request_id, claim.finished_at), self._grants[claim.is_proposer]
        if self._open_grants.pop(claim.replaced_id, None):
            for each in self._grants.values():
                each.pop(key, None)
        if granted_id := self._grants[not claim.is_proposer].get(key) or grants.get(key):
            return granted_id
        now, grants[key] = self._context.clock.now(), claim.claim_id
        self._open_grants[claim.claim_id] = _OpenGrant(claim, node_id, now, now + CLAIM_TIMEOUT_S, now + READ_DELAY_S)
        if len(grants) > MAX_GRANT_COUNT:
            del grants[next(iter(grants))]
        return claim.claim_id

    def _handle_grants(self, node_id: NodeId, batch: GrantBatch) -> None:
        closed_ids: defaultdict[NodeId, list[int]] = defaultdict(list)
        for claim_id, granted_id in batch.items:
            if (report := self._pending_reports.get(claim_id)) is None:
                if batch.is_repeated:
                    closed_ids[node_id].append(claim_id)
                continue
            report.granted_ids[node_id] = granted_id
            winner_id = granted_id if granted_id == report.claim.replaced_id else self._find_winner(report)
            if winner_id is not None:
                del self._pending_reports[claim_id]
                if winner_id == claim_id:
                    self._report_request(report.request)
                for member_id in self._context.list_members(report.claim.request_id):
                    closed_ids[member_id].append(claim_id)
        for member_id, claim_ids in closed_ids.items():
            self._send_message(member_id, ClosedClaims(claim_ids))

    def _find_winner(self, report: _PendingReport) -> int | None:
        """Return the claim with a majority of the grants, or the lowest if all members have answered."""
        request_id, counts = report.claim.request_id, Counter(report.granted_ids.values())
        [(claim_id, count)] = counts.most_common(1)
        if count >= self._context.get_majority_size(request_id):
            return claim_id
        return min(counts) if len(report.granted_ids) >= self._context.log.count_members(request_id) else None

    def _handle_tick(self) -> None:
        self._repeat_claims()
        now = self._context.clock.now()
        batches: defaultdict[NodeId, list[tuple[int, int]]] = defaultdict(list)
        for claim_id, grant in list(self._open_grants.items()):
            if now - grant.granted_at > 2 * CLAIM_TIMEOUT_S:
                del self._open_grants[claim_id]
            elif now >= grant.replace_at:
                grant.replace_at = math.inf
                self.spawn_task(self._replace_claim(grant))
            elif now - grant.granted_at > CLAIM_INTERVAL_S / 2 and grant.replace_at < math.inf:
                batches[grant.node_id].append((claim_id, claim_id))
                if now >= grant.read_at:
                    self.spawn_task(self._read_request(grant))
        for node_id, items in batches.items():
            self._send_message(node_id, GrantBatch(items, is_repeated=True))

    async def _read_request(self, grant: _OpenGrant) -> bool:
        """Set `grant.request`, unless its row has been erased. Return False if the group does not answer."""
        grant.read_at = math.inf
        try:
            stored = await self._context.log.read_request(grant.claim.request_id)
        except UnavailableError:
            grant.read_at = self._context.clock.now() + REPLACEMENT_DELAY_S
            return False
        if stored and stored.status == "decided":
            request = _decode_request(stored)
            if request.outcome.finished_at == grant.claim.finished_at:
                grant.request = _drop_content(request)
        return True

    async def _replace_claim(self, grant: _OpenGrant) -> None:
        if grant.request is None and not await self._read_request(grant):
            grant.replace_at = self._context.clock.now() + REPLACEMENT_DELAY_S
        elif grant.request and grant.claim.claim_id in self._open_grants:
            self._claim_report(grant.claim.request_id, grant.request, grant.claim.claim_id)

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
            self._send_message(node_id, ClaimBatch(items))

    def _report_request(self, request: FinishedRequest) -> None:
        record, outcome = request.record, request.outcome
        # The client causes an abandonment, so no alert may fire.
        self.outcome_counts["abandoned" if outcome.error_code == ABANDONED else outcome.status] += 1
        first_token_at = outcome.first_token_at
        report = build_report(record, request.timeline, len(request.token_ids), outcome.cached_token_count, outcome)
        self.system.environment.log.write_event(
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


def _decode_request(stored: StoredRequest) -> FinishedRequest:
    content = stored.content
    assert content.outcome is not None
    return FinishedRequest(load_record(content.record), content.outcome, content.token_ids, content.timeline)


def _drop_content(request: FinishedRequest) -> FinishedRequest:
    """A report and its subscribers need only the number of tokens."""
    sampling = SamplingParams(max_tokens=request.record.sampling.max_tokens)
    record = replace(request.record, presentation=b"", sampling=sampling)
    return FinishedRequest(record, request.outcome, [0] * len(request.token_ids), request.timeline)


def _get_elapsed_s(started_at: float, ended_at: float) -> float:
    """The two times may come from different nodes' clocks."""
    return round(max(ended_at - started_at, 0.0), 6)
