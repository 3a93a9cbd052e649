"""Asks the members of a request's group for its tokens and its drivers."""

import asyncio
import itertools
import math
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass

from msgspec.structs import replace

from stagewire.actor import ActorAddress
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.requests.context import RequestContext
from stagewire.entry.requests.follower import age_report, choose_checkpoint
from stagewire.entry.requests.messages import REQUEST_ACTOR_ID, DriverReport, Query, QueryBatch, QueryReply
from stagewire.entry.token_range import ClientTokens, TokenRange
from stagewire.transport.interface import NodeId

QUERY_TIMEOUT_S = 1.0  # Plus `RequestContext.estimate_delay_s`.


@dataclass(frozen=True, slots=True)
class KnownProgress:
    tokens: TokenRange  # The longest list.
    checkpoint: Checkpoint
    live_reports: list[DriverReport]  # The latest of each live driver, the most advanced first.
    clients: set[tuple[NodeId, str]]  # The node and the owner of each recent resume. Not all need own the request.
    is_cancelling: bool
    has_majority: bool
    timeline: bytes  # That of the most advanced driver.
    silence_s: float  # Since that driver's last reported token.
    unreported_count: int  # Of the later tokens in `tokens`.


class ProgressQuery:
    def __init__(self, context: RequestContext, request_id: str, node_ids: list[NodeId]) -> None:
        self.started_at = context.clock.now()
        # Done once a majority has shown that no outcome had been chosen at `started_at`.
        self.running_majority: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._running_counts: Counter[int] = Counter()  # By view id.
        self._context = context
        self._required_count = context.get_majority_size(request_id)
        self._deadline = context.clock.now() + QUERY_TIMEOUT_S + context.estimate_delay_s(node_ids)
        self._pending_ids = set(node_ids)
        self.answered_ids: dict[NodeId, None] = {}
        self._member_ids = set(context.list_members(request_id))
        self._tokens: dict[NodeId, TokenRange] = {}
        self._replies: list[tuple[float, QueryReply]] = []  # With the time at which each was created.
        self._is_complete = asyncio.Event()

    @property
    def has_majority(self) -> bool:
        return len(self._member_ids.intersection(self.answered_ids)) >= self._required_count

    def handle_reply(self, node_id: NodeId, reply: QueryReply) -> None:
        if not self._tokens.setdefault(node_id, TokenRange(reply.tokens.digest)).extend_range(reply.tokens):
            return
        if reply.reports is not None:
            self._replies.append((self._context.clock.now() - self._context.get_round_trip_s(node_id) / 2, reply))
            self.answered_ids[node_id] = None
            self.stop_waiting(node_id)
        if reply.running_view is not None:
            view_id, majority = reply.running_view
            self._running_counts[view_id] += 1
            if self._running_counts[view_id] >= majority and not self.running_majority.done():
                self.running_majority.set_result(None)

    def stop_waiting(self, node_id: NodeId) -> None:
        self._pending_ids.discard(node_id)
        if self.has_majority or not self._pending_ids:
            self._is_complete.set()

    async def wait_for_replies(self, deadline: float = math.inf) -> None:
        """Return once a majority or every node has answered, or at the timeout or `deadline`."""
        if self._pending_ids and not self._is_complete.is_set():
            with suppress(TimeoutError):
                async with asyncio.timeout(min(self._deadline, deadline) - self._context.clock.now()):
                    await self._is_complete.wait()

    def find_acceptance(self) -> tuple[str, tuple[str, ...]] | None:
        """Return the request's digest, which may be empty, and its stores, if a driver has reported its acceptance."""
        digest = max((tokens.digest for tokens in self._tokens.values()), default="")
        stores = (reply.recorded_on for _, reply in self._replies)
        return (digest, recorded_on) if (recorded_on := max(stores, default=())) else None

    def merge_replies(self, digest: str, client_tokens: ClientTokens | None = None) -> KnownProgress:
        """Use the replies so far, and only the tokens of the record with `digest`."""
        now = self._context.clock.now()
        lists = [tokens for tokens in (*self._tokens.values(), client_tokens) if tokens and tokens.digest == digest]
        tokens = max(
            lists, key=lambda each: (each.end_index, bool(each.finish_reason)), default=TokenRange(digest)
        ).copy_range(0)
        reports = [age_report(report, now - time) for time, reply in self._replies for report in reply.reports or ()]
        reports.sort(key=lambda report: (report.is_live, -report.age_s))
        latest = list({report.driver.node_id: report for report in reports}.values())
        timed = (report for report in latest if report.driver.timeline)
        leader = max(timed, key=lambda report: (report.token_count, -report.age_s), default=None)
        checkpoint = choose_checkpoint(latest, tokens.end_index)
        if checkpoint.pipeline is None and client_tokens is not None:
            checkpoint = replace(checkpoint, pipeline=client_tokens.pipeline, epoch=client_tokens.epoch)
        return KnownProgress(
            tokens,
            checkpoint,
            sorted((report for report in latest if report.is_live), key=lambda report: -report.token_count),
            {client for _, reply in self._replies for client in reply.clients},
            any(reply.is_cancelling for _, reply in self._replies),
            self.has_majority,
            leader.driver.timeline if leader else b"",
            leader.age_s + leader.checkpoint.waited_s if leader else 0.0,
            max(0, tokens.end_index - leader.token_count) if leader else 0,
        )


class QueryTable:
    """The queries of one iteration of the event loop share their messages."""

    def __init__(self, context: RequestContext) -> None:
        self._context = context
        self._query_ids = itertools.count()
        self._queries: dict[int, ProgressQuery] = {}
        self._unsent: defaultdict[NodeId, list[Query]] = defaultdict(list)

    @contextmanager
    def start_query(
        self, request_id: str, client_owner: str = "", *, is_cancel: bool = False
    ) -> Iterator[ProgressQuery]:
        query_id, node_ids = next(self._query_ids), self._context.list_followers(request_id)
        query = self._queries[query_id] = ProgressQuery(self._context, request_id, node_ids)
        if not self._unsent:
            self._context.clock.call_soon(self._send_queries)
        for node_id in node_ids:
            self._unsent[node_id].append(Query(query_id, request_id, client_owner, is_cancel))
        try:
            yield query
        finally:
            del self._queries[query_id]

    async def query_progress(self, request_id: str, digest: str, *, is_cancel: bool = False) -> KnownProgress:
        with self.start_query(request_id, is_cancel=is_cancel) as query:
            await query.wait_for_replies()
            return query.merge_replies(digest)

    def handle_replies(self, node_id: NodeId, replies: list[QueryReply]) -> None:
        for reply in replies:
            if query := self._queries.get(reply.query_id):
                query.handle_reply(node_id, reply)

    def handle_loss(self, node_id: NodeId) -> None:
        for query in self._queries.values():
            query.stop_waiting(node_id)

    def _send_queries(self) -> None:
        batches, self._unsent = self._unsent, defaultdict(list)
        for node_id, queries in batches.items():
            self._context.actor.monitor(ActorAddress(node_id, REQUEST_ACTOR_ID))
            self._context.send_message(node_id, QueryBatch(queries))
