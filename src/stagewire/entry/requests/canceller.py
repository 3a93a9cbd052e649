"""Cancels a request so that its outcome has every token that a client has received."""

import asyncio
from contextlib import suppress

from stagewire.actor import ActorAddress, CallError
from stagewire.entry.records import Outcome, RequestRecord, create_cancel_outcome
from stagewire.entry.request_log.interface import StoredRequest
from stagewire.entry.requests.driver_table import DriverTable
from stagewire.entry.requests.follower_table import ANNOUNCEMENT_LIFETIME_S
from stagewire.entry.requests.messages import REQUEST_ACTOR_ID, CancelReply, CancelRequest
from stagewire.entry.requests.progress_query import KnownProgress
from stagewire.transport.interface import NodeId

CANCEL_TIMEOUT_S = 1.0  # For a driver's answer. Plus the round trips and stalls of the call and of the decision.
MAX_QUERY_COUNT = 3  # A query can overtake a stopped driver's last tokens.


class Canceller:
    """Every node that drives the request, or is about to, stops first. One that does not answer is passed over."""

    def __init__(self, table: DriverTable) -> None:
        self._table = table
        self._context = table.context
        self._stopped_ids: set[str] = set()  # For resumes that had not reached their takeover.

    def is_cancelling(self, request_id: str, known: KnownProgress) -> bool:
        """Return whether a takeover must join a cancel instead."""
        return known.is_cancelling or request_id in self._stopped_ids

    async def cancel_request(self, stored: StoredRequest, record: RequestRecord) -> StoredRequest | None:
        """Return the decided request. Raises `UnavailableError`."""
        table, request_id, digest = self._table, stored.request_id, record.compute_digest()
        self._context.log.check_copy_count(stored)  # Before any stream stops.
        known = await table.queries.query_progress(request_id, digest, is_cancel=True)
        node_ids = {report.driver.node_id for report in known.live_reports}
        node_ids.update(node_id for node_id, owner in known.clients if record.belongs_to(owner))
        if request_id in table.drivers:
            node_ids.add(self._context.node_id)
        if node_ids:
            message = CancelRequest(request_id, is_only_driver=len(node_ids) == 1)
            counts = await asyncio.gather(*(self._call_node(node_id, message) for node_id in sorted(node_ids)))
            latest = await table.read_request(request_id)
            if latest is None or latest.status != "running":
                return latest
            for _ in range(MAX_QUERY_COUNT):
                if (known := await table.queries.query_progress(request_id, digest)).tokens.end_index >= max(counts):
                    break
        cached_count = known.checkpoint.cached_token_count or 0
        outcome = create_cancel_outcome(self._context.clock.get_unix_time(), cached_count)
        if known.tokens.finish_reason is not None:  # A client may have received that end.
            outcome = Outcome("completed", known.tokens.finish_reason, None, None, outcome.finished_at, cached_count)
        return await table.decide_request(stored, record, outcome, known.tokens, known.timeline)

    async def stop_request(self, message: CancelRequest) -> CancelReply:
        """One of several drivers proposes only if the caller has not done so in time."""
        context, request_id = self._context, message.request_id
        if (driver := self._table.drivers.get(request_id)) is None:
            self._stopped_ids.add(request_id)
            context.actor.call_later(ANNOUNCEMENT_LIFETIME_S, self._stopped_ids.discard, request_id)
            return CancelReply()
        delay_s = 0.0 if message.is_only_driver else self._get_timeout_s(request_id, [])
        driver.end_request(create_cancel_outcome(context.clock.get_unix_time()), delay_s)
        if delay_s and driver.proposal is not None and driver.proposal.status == "cancelled":
            return CancelReply(len(driver.state.token_ids))
        await driver.has_ended.wait()
        return CancelReply()

    async def _call_node(self, node_id: NodeId, message: CancelRequest) -> int:
        address, timeout_s = ActorAddress(node_id, REQUEST_ACTOR_ID), self._get_timeout_s(message.request_id, [node_id])
        with suppress(CallError):
            return (await self._context.actor.call(address, message, CancelReply, timeout_s)).token_count
        return 0

    def _get_timeout_s(self, request_id: str, node_ids: list[NodeId]) -> float:
        """Only stalls that most members share count, because the others can decide without a single slow driver."""
        context = self._context
        member_ids = context.list_members(request_id)
        round_trips_s = (max(map(context.get_round_trip_s, each), default=0.0) for each in (node_ids, member_ids))
        allowances_s = sorted(context.get_stall_allowance_s([node_id]) for node_id in member_ids)
        shared_s = max(allowances_s[: context.get_majority_size(request_id)], default=0.0)
        return CANCEL_TIMEOUT_S + 2 * sum(round_trips_s) + 2 * shared_s
