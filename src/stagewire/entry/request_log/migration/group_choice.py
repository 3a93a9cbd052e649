"""Chooses, by Paxos among the old stores, the group into which each shard's old requests are imported.

A shard may have several groups, and an old id names none. Two imports of one request would give it two outcomes.
"""

import asyncio
from contextlib import suppress

from stagewire.actor import CallError
from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.ids import SHARD_COUNT
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, StoreId
from stagewire.entry.request_log.locator import Locator
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import Announcement
from stagewire.entry.request_log.migration.old_stores import ImportVote, OldStores
from stagewire.entry.request_log.old_roster import RosterState
from stagewire.entry.request_log.views import View, choose_members


class GroupChooser:
    def __init__(self, context: LogContext, locator: Locator, old_stores: OldStores) -> None:
        self._context, self._roster = context, context.old_roster
        self._locator = locator
        self._old_stores = old_stores
        self._ballot_counter = 0

    def is_quorum(self, store_ids: set[StoreId]) -> bool:
        """A store that had left the old cluster does not know what the active ones did since."""
        roster = self._roster
        voter_sets = filter(None, (roster.required_stores, roster.active_stores))
        is_majority = all(2 * len(voters & store_ids) > len(voters) for voters in voter_sets)
        return bool(store_ids) and is_majority and roster.is_conclusive(roster.required_stores - store_ids)

    async def choose_groups(self) -> None:
        """Run one round. Raise `UnavailableError` if too few stores answer."""
        self._ballot_counter += 1
        ballot = (self._ballot_counter, self._context.create_random_id(), 0)
        if not (votes := await self._collect_votes(ImportVote(ballot))):
            return
        views = max(votes, key=lambda vote: vote.ballot).views or tuple(
            await asyncio.gather(*map(self._choose_group, range(SHARD_COUNT)))
        )
        if await self._collect_votes(ImportVote(ballot, ballot, views)):
            self._roster.merge_state(RosterState(views=views))
            self._context.stores.announce(Announcement(has_new_status=True))

    async def _choose_group(self, shard: int) -> View:
        """Full stores may form it, since a client's read imports its request into their reserve."""
        try:
            return await self._locator.choose_group(shard)
        except UnavailableError:
            peers = self._context.stores.local_peer, *self._context.stores.responsive_peers.values()
            members = choose_members(shard, (peer.create_member() for peer in peers if not peer.is_draining))
            if len(members) < MIN_STORE_COUNT:
                raise
            return self._locator.create_group(shard, members)

    async def _collect_votes(self, request: ImportVote) -> list[ImportVote]:
        """Return no vote without a quorum."""
        votes: dict[StoreId, ImportVote] = {}

        async def ask_store(store_id: StoreId) -> None:
            if peer := self._context.stores.get_peer(store_id):
                with suppress(CallError):
                    vote = await self._old_stores.call_store(peer, request, ImportVote)
                    self._ballot_counter = max(self._ballot_counter, vote.promise[0])
                    if vote.promise == request.promise:
                        votes[store_id] = vote

        await asyncio.gather(*map(ask_store, sorted(self._roster.required_stores)))
        return list(votes.values()) if self.is_quorum(set(votes)) else []
