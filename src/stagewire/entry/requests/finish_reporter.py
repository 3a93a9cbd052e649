"""Reports each decided request once in the cluster, to the event log and to subscribers."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass

from stagewire.actor import ActorAddress, CallError
from stagewire.entry.errors import ABANDONED
from stagewire.entry.records import Outcome, RequestRecord, load_record
from stagewire.entry.request_log.interface import StoredRequest
from stagewire.entry.requests.context import RequestContext
from stagewire.entry.requests.messages import REQUEST_ACTOR_ID, ClaimReply, ClaimReport

MAX_CLAIMED_COUNT = 10_000  # The claims for one request arrive within seconds.


@dataclass(frozen=True, slots=True)
class FinishedRequest:
    record: RequestRecord  # Without its prompt.
    outcome: Outcome
    token_ids: list[int]


class FinishReporter:
    """A node that completes a decision reports it. Several may, so each first asks the proposer, if that answers."""

    def __init__(self, context: RequestContext) -> None:
        self.subscribers: list[Callable[[FinishedRequest], None]] = []
        self.outcome_counts = Counter(completed=0, failed=0, cancelled=0, abandoned=0)
        self.pending_count = 0
        self._context = context
        self._claimed_ids: dict[tuple[str, float], None] = {}

    def claim_report(self, claim: ClaimReport) -> bool:
        """Return True for the first claim of an outcome."""
        if (key := (claim.request_id, claim.finished_at)) in self._claimed_ids:
            return False
        self._claimed_ids[key] = None
        if len(self._claimed_ids) > MAX_CLAIMED_COUNT:
            del self._claimed_ids[next(iter(self._claimed_ids))]
        return True

    def handle_decision(self, stored: StoredRequest) -> None:
        """Call it after this node has completed the decision of `stored`."""
        content = stored.content
        assert content.outcome is not None
        request = FinishedRequest(load_record(content.record), content.outcome, content.token_ids)
        claim = ClaimReport(stored.request_id, content.outcome.finished_at)
        if content.outcome.proposer_id in self._context.log.stores.peers:
            self.pending_count += 1
            self._context.actor.spawn_task(self._claim_from_proposer(request, claim))
        elif self.claim_report(claim):
            self._report_request(request)

    async def _claim_from_proposer(self, request: FinishedRequest, claim: ClaimReport) -> None:
        stores, is_granted = self._context.log.stores, True
        if peer := stores.peers.get(request.outcome.proposer_id):
            with suppress(CallError):
                address, timeout_s = ActorAddress(peer.node_id, REQUEST_ACTOR_ID), stores.get_call_timeout_s(peer)
                is_granted = (await self._context.actor.call(address, claim, ClaimReply, timeout_s)).is_granted
        self.pending_count -= 1
        if is_granted and self.claim_report(claim):
            self._report_request(request)

    def _report_request(self, request: FinishedRequest) -> None:
        record, outcome = request.record, request.outcome
        # The client causes an abandonment, so no alert may fire.
        self.outcome_counts["abandoned" if outcome.error_code == ABANDONED else outcome.status] += 1
        first_token_at = outcome.first_token_at
        self._context.actor.system.environment.log.write_event(
            "request_finished",
            request_id=record.request_id,
            key_name=record.key_name,
            status=outcome.status,
            error_code=outcome.error_code,
            prompt_tokens=record.count_prompt_tokens(),
            completion_tokens=len(request.token_ids),
            cached_tokens=outcome.cached_token_count,
            first_token_s=None if first_token_at is None else _get_elapsed_s(record.created_at, first_token_at),
            duration_s=_get_elapsed_s(record.created_at, outcome.finished_at),
        )
        for callback in self.subscribers:
            callback(request)


def _get_elapsed_s(started_at: float, ended_at: float) -> float:
    """The two times may come from different nodes' clocks."""
    return round(max(ended_at - started_at, 0.0), 6)
