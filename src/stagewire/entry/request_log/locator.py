"""Finds the group of a request, and chooses or creates one for a new request."""

import asyncio
from contextlib import suppress

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.ids import format_request_id, get_shard
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, KeyLookup, Location, OwnedBallot, StoredRequest
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import Announcement
from stagewire.entry.request_log.proposer import RETRY_TIMEOUT_S, Proposer, Result, create_unavailable_error
from stagewire.entry.request_log.views import Member, TimedView, View, create_first_view

GROUP_TIMEOUT_S = 2.0  # Then a shard whose groups are silent gets another one.
PEER_TIMEOUT_S = 0.2  # For a peer that membership knows, but that has not answered yet.
POLL_INTERVAL_S = 0.02


def decode_result(result: Result, key: str, group_id: str) -> StoredRequest | None:
    if result.value is None:
        return None
    request = result.value.decode_request(key, group_id, result.recorded_on)
    request.owned_ballot, request.is_decided_here = result.owned_ballot, result.is_decided_here
    return request


class Locator:
    def __init__(self, context: LogContext, proposer: Proposer) -> None:
        self._context = context
        self._proposer = proposer
        self._views, self._stores, self._groups = context.views, context.stores, context.groups

    async def read_request(self, key: str, group_id: str, *, must_write: bool = False) -> StoredRequest | None:
        await self.wait_for_group(key, group_id)
        await self.wait_for_imports(group_id)
        result = await self._proposer.read_register(group_id, key, must_write=must_write)
        unfinished_groups = self._context.rows.unfinished_groups
        request_ids = format_request_id(key, group_id), key
        if result.value is None and group_id in map(unfinished_groups.get, request_ids):
            result = await self._proposer.read_register(group_id, key, must_write=True)
        if self._context.pending_imports.is_pending(group_id):  # The replies have told of another history.
            await self.wait_for_imports(group_id)
            result = await self._proposer.read_register(group_id, key)
        if result.value is None:
            self.check_absence(group_id)
        return decode_result(result, key, group_id)

    def check_absence(self, group_id: str) -> None:
        """Raise `UnavailableError` if the group may have lost a request, or may not have imported it yet."""
        self._check_imports(group_id)
        if (remaining_s := self._views.views[group_id].doubt_until_s - self._views.get_time_s(group_id)) > 0:
            raise create_unavailable_error(
                f"group {group_id} of the request log has lost a majority of its disks, so it cannot tell for another "
                f"{remaining_s:.0f} s whether the request exists; send the prompt again"
            )

    def _check_imports(self, group_id: str) -> None:
        if self._context.pending_imports.is_pending(group_id):
            view = self._views.views[group_id]
            raise create_unavailable_error(
                f"group {group_id} of the request log is importing the rows of an entry node that has returned; retry"
                if self._groups.has_majority(view)
                else self._groups.describe_group(view).message
            )

    async def wait_for_imports(self, group_id: str) -> None:
        """A row that is not imported yet may be a request that the members lack, or the tombstone of one they have."""
        clock, pending_imports = self._context.clock, self._context.pending_imports
        deadline = clock.now() + RETRY_TIMEOUT_S
        while pending_imports.is_pending(group_id) and clock.now() < deadline:
            if not self._groups.may_answer_soon(self._views.views[group_id]):
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        self._check_imports(group_id)

    async def look_up_key(self, key: str, excluded_group_id: str = "", *, must_fence: bool = False) -> KeyLookup:
        """Repeat for the groups of which the replies tell.

        `must_fence` overrides the ballots with which other nodes are about to create the key. Each of two such nodes
        takes its own ballot before it fences the other's group, so at most one of them keeps its ballot.
        """
        lookup, group_ids = KeyLookup(), {excluded_group_id}

        async def read_request(view: View) -> StoredRequest | None:
            try:
                must_write = must_fence and self._groups.can_accept_requests(view)
                return await self.read_request(key, view.group_id, must_write=must_write)
            except UnavailableError as error:
                lookup.error_message = error.message
                lookup.unread_ids.append(format_request_id(key, view.group_id))
                return None

        while views := [
            view for view in self._views.list_shard_views(get_shard(key)) if view.group_id not in group_ids
        ]:
            group_ids.update(view.group_id for view in views)
            lookup.requests += filter(None, await asyncio.gather(*map(read_request, views)))
        lookup.requests.sort(key=lambda request: not request.is_deleted)
        return lookup

    async def locate_request(self, key: str, is_idempotent: bool) -> Location:
        try:
            view = await self.choose_group(get_shard(key))
            if not is_idempotent:  # No other node knows the key, so the lowest ballot needs no promises.
                ballot = OwnedBallot(view.view_id, (0, self._context.create_random_id(), 0))
                return Location(format_request_id(key, view.group_id), group_id=view.group_id, owned_ballot=ballot)
            try:
                location = await self._prepare_key(key, view.group_id)
                # A node that reaches other stores may have created another first group for the shard meanwhile.
                preferred = self._find_available_view(view.shard)
                if location.existing or preferred is None or preferred.rank >= view.rank:
                    return location
                view = preferred
                return await self._prepare_key(key, view.group_id)
            except UnavailableError:
                if (other := await self.choose_group(view.shard)).group_id == view.group_id:
                    raise
                return await self._prepare_key(key, other.group_id)
        except UnavailableError:
            if is_idempotent and (requests := (await self.look_up_key(key)).requests):
                return Location(requests[0].request_id, requests[0])
            raise

    async def _prepare_key(self, key: str, group_id: str) -> Location:
        result = await self._proposer.update_register(group_id, key, lambda value: value, is_creation=True)
        self._check_imports(group_id)
        if result.value is None and not self._groups.admits_new_requests(self._views.views[group_id]):
            raise create_unavailable_error(f"group {group_id} of the request log has just been closed; retry")
        lookup = await self.look_up_key(key, group_id, must_fence=result.value is None)
        if requests := [*filter(None, [decode_result(result, key, group_id)]), *lookup.requests]:
            request = max(requests, key=lambda each: each.is_deleted)
            return Location(request.request_id, request)
        location = Location(
            format_request_id(key, group_id), None, True, lookup.unread_ids, group_id, result.owned_ballot
        )
        with suppress(UnavailableError):
            self.check_absence(group_id)
            location.may_exist = lookup.error_message is not None
        return location

    async def choose_group(self, shard: int) -> View:
        """Return the preferred group that can accept a request."""
        clock, stores = self._context.clock, self._stores
        started_at = clock.now()
        while True:
            views = filter(self._groups.admits_new_requests, self._views.list_shard_views(shard))
            if view := self._find_available_view(shard):
                return view
            elapsed_s, store_count = clock.now() - started_at, len(stores.list_writable_stores())
            if store_count < MIN_STORE_COUNT:
                if elapsed_s >= PEER_TIMEOUT_S or len(stores.peers) == len(stores.responsive_peers):
                    raise create_unavailable_error(
                        f"a request must be recorded on {MIN_STORE_COUNT} entry nodes, but only {store_count} can "
                        "write; start another entry node, or free space on their disks"
                    )
            elif elapsed_s >= GROUP_TIMEOUT_S or not (
                stores.is_discovering or any(self._groups.may_answer_soon(view, GROUP_TIMEOUT_S) for view in views)
            ):
                return self.create_group(shard, stores.choose_members(shard))
            await asyncio.sleep(POLL_INTERVAL_S)

    def _find_available_view(self, shard: int) -> View | None:
        return next(filter(self._is_available, self._views.list_shard_views(shard)), None)

    def _is_available(self, view: View) -> bool:
        failed_at = self._proposer.failure_times.get(view.group_id)
        if failed_at is not None and self._context.clock.now() - failed_at < RETRY_TIMEOUT_S:
            return False
        return self._groups.can_accept_requests(view)

    def create_group(self, shard: int, members: tuple[Member, ...]) -> View:
        for view in self._views.list_shard_views(shard):  # Another group of the same members would be no faster.
            has_same_members = set(view.members).difference(self._groups.list_missing_members(view)) == set(members)
            if has_same_members and self._groups.has_majority(view) and self._groups.admits_new_requests(view):
                return view
        members = self._groups.add_witness(shard, members)
        # Generation 0 states that no silent nodes could have created a group for the shard.
        generation = self._views.get_next_generation(shard) or int(self._groups.find_silent_majority() is not None)
        view = create_first_view(shard, generation, members, self._context.retention_s)
        self._views.learn_views([TimedView(view, 0.0)])
        self._stores.announce(Announcement((TimedView(view, 0.0),)))
        return view

    async def wait_for_group(self, key: str, group_id: str) -> None:
        """An unknown group may have been created a moment ago."""
        if group_id in self._views.views:
            return
        clock, stores = self._context.clock, self._stores
        peers = list(filter(None, (stores.get_peer(each.store_id) for each in stores.choose_members(get_shard(key)))))
        for peer in peers:
            stores.request_status(peer.node_id)
        started_at = clock.now()
        timeout_s = PEER_TIMEOUT_S + max((peer.round_trip_s for peer in peers), default=0.0)
        while group_id not in self._views.views:
            if clock.now() - started_at > (GROUP_TIMEOUT_S if stores.is_discovering else timeout_s):
                raise create_unavailable_error(
                    f"no entry node that this one reaches knows group {group_id} of the request log; use another "
                    "entry node, or restart the entry nodes that accepted the request with their data directories"
                )
            await asyncio.sleep(POLL_INTERVAL_S)
