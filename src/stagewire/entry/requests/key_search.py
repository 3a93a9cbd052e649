"""Finds or excludes an earlier run of an idempotency key where no majority has answered. Unknown is not absent."""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.request_log.registers import RowState
from stagewire.entry.requests.entry_census import EntryCensus
from stagewire.entry.requests.request_actor import RequestActor
from stagewire.entry.requests.trace_reader import Trace, TraceReader
from stagewire.transport.interface import NodeId


class Acceptance(NamedTuple):
    request_id: str
    digest: str  # It may be empty.
    recorded_on: tuple[str, ...]


@dataclass(slots=True)
class SearchResult:
    acceptance: Acceptance | None = None
    has_tombstone: bool = False
    doubt: str | None = None  # Why a run that was not found may exist, with the remedy.
    is_tie: bool = False  # The only doubt is a group that the silent half of the entry nodes may have created.
    is_starved: bool = False  # A group in doubt will answer once its members get CPU time.


class KeySearch:
    def __init__(self, actor: RequestActor) -> None:
        self.trace_reader = TraceReader(actor.system, actor.log)
        self.census = EntryCensus(actor.system.membership, actor.log)
        self._actor = actor
        self._views, self._groups = actor.log.context.views, actor.log.context.groups
        self._pending_imports = actor.log.context.pending_imports

    async def search_key(self, key: str, unread_ids: Iterable[str]) -> SearchResult:
        """`unread_ids` has the id of `key` in each group of its shard that gave no answer."""
        results = await asyncio.gather(*map(self._search_group, unread_ids))
        result = SearchResult(
            next((each.acceptance for each in results if each.acceptance), None),
            any(each.has_tombstone for each in results),
            next((each.doubt for each in results if each.doubt), None),
            is_starved=any(each.is_starved for each in results),
        )
        if result.doubt is None and (competing_nodes := self.census.find_competing_nodes(key)):
            result.doubt, result.is_tie = competing_nodes
        return result

    async def check_tombstone(self, request_id: str, node_ids: Iterable[NodeId]) -> None:
        """Raise `UnavailableError` if this store or one on `node_ids` has erased the request."""
        if _has_tombstone(await self.trace_reader.read_traces(request_id, node_ids)):
            raise create_majority_error(request_id)

    def find_local_acceptance(self, key: str) -> Acceptance | None:
        """Search the unfinished requests that this node drives or follows."""
        drivers, followers = self._actor.driver_table.drivers, self._actor.follower_table.followers
        for request_id in (*drivers, *followers):
            if not (request_id.startswith(key) and parse_request_id(request_id)[0] == key):
                continue
            if (driver := drivers.get(request_id)) and driver.state.recorded_on:
                return Acceptance(request_id, driver.state.digest, tuple(driver.state.recorded_on))
            if (follower := followers.get(request_id)) and follower.recorded_on:
                return Acceptance(request_id, follower.tokens.digest, follower.recorded_on)
        return None

    async def _search_group(self, request_id: str) -> SearchResult:
        """A member drops its follower only after its row has the outcome, so the rows are read last."""
        key, group_id = parse_request_id(request_id)
        assert group_id is not None
        acceptance = self.find_local_acceptance(key)
        with self._actor.queries.start_query(request_id) as query:
            await query.wait_for_replies()
            if found := query.find_acceptance():
                acceptance = acceptance or Acceptance(request_id, *found)
        traces = await self.trace_reader.read_traces(request_id, self._actor.context.list_followers(request_id))
        view = self._views.views[group_id]
        # A running row alone may belong to a failed write, but only an accepted request gets an outcome.
        if acceptance is None and (ended := next((trace for trace in traces if trace.digest), None)):
            store_ids = view.former_stores or [member.store_id for member in view.members]
            acceptance = Acceptance(ended.request_id, ended.digest, tuple(sorted(store_ids)))
        absent_count = sum(trace.state == RowState.ABSENT and trace.view_id == view.view_id for trace in traces)
        doubt = None
        if len(view.members) - absent_count >= view.majority or not await self._actor.log.fence_key(key, view):
            doubt = self._groups.describe_group(view).message
        elif self._pending_imports.is_pending(group_id):
            doubt = f"group {group_id} of the request log is importing the rows of an entry node; retry"
        is_starved = doubt is not None and self._groups.is_starved(view)
        return SearchResult(acceptance, _has_tombstone(traces), doubt, is_starved=is_starved)


def create_majority_error(request_id: str) -> UnavailableError:
    """It also stands for a tombstone that no majority has confirmed, for which 404 could be wrong."""
    message = f"the key belongs to request {request_id!r}, whose group has no majority here; use another entry node"
    return UnavailableError("insufficient_entry_nodes", message)


def _has_tombstone(traces: Iterable[Trace]) -> bool:
    return any(trace.state == RowState.ERASED for trace in traces)
