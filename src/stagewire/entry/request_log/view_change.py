"""Decides when a group needs other members, and chooses its next view by Paxos."""

import asyncio
import math
from collections import Counter
from collections.abc import Collection, Iterable
from contextlib import suppress
from dataclasses import dataclass

from msgspec.structs import replace

from stagewire.entry.request_log.change_window import ChangeWindow
from stagewire.entry.request_log.directory import Peer, wait_for_event
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, Ballot, StoreId
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import Announcement, AnyReply, CopyMode, StageRows, Vote, VoteReply
from stagewire.entry.request_log.registers import NO_BALLOT, Register
from stagewire.entry.request_log.store_calls import QuorumError
from stagewire.entry.request_log.transfer import RowTransfer
from stagewire.entry.request_log.views import Member, TimedView, View, choose_members, compute_hash, get_closed_view_id

CHECK_INTERVAL_S = 0.5
MAX_VIEW_AGE_S = 600.0
TOMBSTONE_MARGIN_S = 3600.0  # A tombstone is kept for `retention_s` plus this time after the expiry.
REPLACEMENT_DELAY_S = 3.0  # A member that has failed for this long is replaced, if another store can take its seat.
SHRINK_DELAY_S = 60.0  # Otherwise after this long, since it likely returns, and a larger view tolerates more losses.
RANK_DELAY_S = 1.0  # Plus the round trips of a view change, between the attempts of successive members.
SEAL_TIMEOUT_S = 1.0  # Plus the round trips of a view change. Then another member may take it over.
SEAL_ROUND_TRIPS = 8
SEAL_STEP_COUNT = 3  # The promise, the staging and the acceptance, each of which waits for the stores' disks.
STEP_TIME_S = 0.01  # About what one step of a view change takes on a store, with its fsync.
MIN_BACKOFF_S = 0.05
MAX_BACKOFF_S = 2.0
MAX_OPTIONAL_BACKOFF_S = 30.0
MAX_CLOSED_EPOCH_COUNT = 16  # Every message carries its views, so a crash loop must not enlarge them without a bound.


@dataclass(slots=True)
class _Change:
    """This node's attempts to change one view."""

    due_at: float
    retry_at: float = 0.0  # Unless the status of a store changes earlier.
    is_running: bool = False
    ballot_counter: int = 1
    failure_count: int = 0
    promise: Ballot = NO_BALLOT  # The last that this node has seen in its store, or made itself.


class ViewChanger:
    def __init__(self, context: LogContext, transfer: RowTransfer) -> None:
        self.change_count = 0
        self.check_requested = asyncio.Event()
        self._context = context
        self._transfer = transfer
        self._views, self._stores, self._groups = context.views, context.stores, context.groups
        self._changes: dict[str, _Change] = {}
        self._running_count = 0
        self._window = ChangeWindow()
        self._stores.subscribers.append(self._handle_store_change)
        self._views.subscribers.append(self._handle_view)

    async def monitor_groups(self) -> None:
        while True:
            interval_s = CHECK_INTERVAL_S + self._context.actor.system.timer_delay_s
            await wait_for_event(self._context.clock, self.check_requested, interval_s)
            self._groups.update_outages(self._is_sealed)
            if self._stores.uptime_s < REPLACEMENT_DELAY_S and self._stores.is_discovering:
                continue
            store_id, has_forgotten = self._context.store.store_id, bool(self._stores.forgotten_members)
            views = [view for view in self._views.active_views.values() if has_forgotten or view.get_member(store_id)]
            self._start_changes(list(filter(self._check_group, views)))

    def _start_changes(self, views: list[View]) -> None:
        """A group that does not serve starts at once. Those that would not survive another loss come next."""
        if not (views or self._running_count):
            self._window.reset()
        for view in views:
            if self._is_sealed(view) or not self._groups.has_majority(view):
                self._start_change(view)
        urgent_ids = {view.group_id for view in views if self._is_urgent(view)}
        for view in sorted(
            views, key=lambda each: (each.group_id not in urgent_ids, self._changes[each.group_id].due_at)
        ):
            limit = self._get_concurrency_limit(view) * (self._window.factor if view.group_id in urgent_ids else 1.0)
            if self._running_count < limit and not self._changes[view.group_id].is_running:
                self._start_change(view)

    def choose_successor_members(self, view: View, excluded: Collection[StoreId] = ()) -> tuple[Member, ...]:
        """A store that cannot write stays a member only if the group would otherwise have a single one."""
        stores = self._stores
        if not excluded and len(members := self._groups.choose_members(view)) >= MIN_STORE_COUNT:
            return members
        peers = [peer for peer in stores.list_writable_stores() if peer.store_id not in excluded]
        if len(peers) < MIN_STORE_COUNT:
            peers += [peer for peer in self._list_peers(view.members) if not (peer.is_writable or peer.is_draining)]
        return choose_members(view.shard, (peer.create_member() for peer in peers if peer.store_id not in excluded))

    def stays_member(self, view: View, peer: Peer) -> bool:
        """Return whether `view` keeps the draining `peer`, because no store can replace it and it may return.

        The others serve without it, and a smaller view would survive fewer losses after its return.
        """
        others = [each for each in self._list_peers(view.members) if each.is_writable and not each.is_draining]
        return (
            peer.status.may_return
            and len(others) == len(view.members) - 1 >= view.majority
            and len(self.choose_successor_members(view)) < len(view.members)
            and not self._is_broken(view)
        )

    def reopen_group(self, view: View) -> None:
        """Propose members for a retired group, which lacks a row of this store."""
        now = self._context.clock.now()
        change = self._changes.setdefault(view.group_id, _Change(now))
        if not change.is_running and now >= change.retry_at:
            self._start_change(view)

    def _handle_store_change(self) -> None:
        for change in self._changes.values():
            change.retry_at = min(change.retry_at, self._context.clock.now() + CHECK_INTERVAL_S)
        self.check_requested.set()

    def _handle_view(self, view: View) -> None:
        self._changes.pop(view.group_id, None)
        self._stores.forgotten_members = {
            each for each in self._stores.forgotten_members if each[0] not in view.parent_ids
        }
        if view.get_member(self._context.store.store_id):
            self.check_requested.set()

    def _list_peers(self, members: Iterable[Member]) -> list[Peer]:
        return [peer for member in members if (peer := self._stores.get_peer(member.store_id))]

    def _is_broken(self, view: View) -> bool:
        """Return whether a member that answers cannot serve the view."""
        state = self._context.rows.groups.get(view.group_id)
        is_member = state and state.view.view_id == view.view_id and view.get_member(self._context.store.store_id)
        if state and is_member and (state.is_sealed or state.has_lost_rows or not state.is_installed):
            return True
        return self._groups.count_proven_members(view) < len(self._list_peers(view.members))

    def _plan_members(self, view: View, excluded: Collection[StoreId] = ()) -> tuple[Member, ...]:
        """Return the successor's members, or none if the view should stay."""
        stores, members = self._stores, self.choose_successor_members(view, excluded)
        if self._is_broken(view):
            if len(members) >= MIN_STORE_COUNT:
                return members
            return tuple(map(Peer.create_member, self._list_peers(view.members))) or members
        is_old = self._views.get_time_s(view.group_id) - view.floor_s > MAX_VIEW_AGE_S
        if members == view.members:
            return members if is_old else ()
        if excluded and len(members) < MIN_STORE_COUNT:
            return ()
        if not is_old and self._is_costly_rebalance(view, members):
            return ()
        is_safer = (len(members) - 1) // 2 > self._groups.count_proven_members(view) - view.majority
        adds_store = any(view.get_member(member.store_id) is None for member in members)
        delay_s = REPLACEMENT_DELAY_S if is_safer or adds_store or len(members) >= len(view.members) else SHRINK_DELAY_S
        is_due = True
        for member in view.members:
            peer = stores.get_peer(member.store_id)
            if peer and self.stays_member(view, peer):
                return ()
            if peer.is_draining if peer else self._groups.is_forgotten(view, member):
                return members
            if member.store_id in excluded or (peer is None and stores.is_reported_alive(member)):
                is_due &= is_old  # Another member may reach it, and would add it again.
            elif peer is None and len(members) < len(view.members) and self._groups.is_witness(view, member):
                is_due &= is_old  # The partition may end, and a view of two survives no loss.
            elif not peer.is_writable if peer else not stores.is_replaced(view, member):
                is_due &= stores.get_failure_duration_s(member.store_id) >= delay_s
        return members if is_due and len(members) >= MIN_STORE_COUNT else ()

    def _is_costly_rebalance(self, view: View, members: tuple[Member, ...]) -> bool:
        """Return whether `members` would survive no more losses, while stalls would keep the group sealed for long."""
        peers = [peer for peer in self._list_peers(view.members) if peer.is_writable and not peer.is_draining]
        return (
            Counter(peer.site for peer in peers) == Counter(member.site for member in members)
            and len(peers) == len(view.members)
            and self._stores.get_stall_allowance_s(peer.node_id for peer in peers) > SEAL_TIMEOUT_S
        )

    def _check_group(self, view: View) -> bool:
        """Return whether it is this node's turn to change `view`."""
        change, now = self._changes.get(view.group_id), self._context.clock.now()
        if change is not None and change.is_running:
            return False
        members = self._plan_members(view)
        proposers = self._list_peers(view.members) or self._list_peers(members)
        if not members or self._stores.local_peer not in proposers or not self._groups.can_change_view(view):
            # A promise must be remembered, or each reconnection would wait for its proposer again.
            if change is not None and not change.failure_count and change.promise == NO_BALLOT:
                del self._changes[view.group_id]
            return False
        rank = sorted(proposers, key=lambda peer: not peer.is_writable).index(self._stores.local_peer)
        due_at = now + rank * (RANK_DELAY_S + SEAL_ROUND_TRIPS * max(peer.round_trip_s for peer in proposers))
        change = change or self._changes.setdefault(view.group_id, _Change(due_at))
        self._defer_to_other_proposer(view, change)
        if self._has_just_lost_proposer(view, change.promise):
            change.due_at = min(change.due_at, due_at)
        return now >= max(change.due_at, change.retry_at)

    def _has_just_lost_proposer(self, view: View, ballot: Ballot) -> bool:
        """A proposer that this node has not reached for longer may be at work, behind a broken link."""
        return any(
            compute_hash(member.store_id) == ballot[2]
            and self._stores.get_failure_duration_s(member.store_id) < SEAL_TIMEOUT_S
            for member in self._groups.list_missing_members(view)
        )

    def _is_sealed(self, view: View) -> bool:
        state = self._context.rows.groups.get(view.group_id)
        return state is not None and state.view.view_id == view.view_id and state.is_sealed

    def _is_urgent(self, view: View) -> bool:
        """Return whether the group would lose its majority with one more member."""
        draining_count = sum(peer.is_draining for peer in self._list_peers(view.members))
        return self._groups.count_proven_members(view, must_write=True) - draining_count <= view.majority

    def _get_concurrency_limit(self, view: View) -> float:
        """Return how many changes fill a round trip. More would share the stores, and lengthen each seal."""
        peers = self._list_peers((*view.members, *self._stores.choose_members(view.shard)))
        return max(1.0, max(map(self._stores.get_distance_s, peers)) / STEP_TIME_S)

    def _start_change(self, view: View) -> None:
        change = self._changes[view.group_id]
        change.is_running = True
        self._running_count += 1
        self._context.actor.spawn_task(self._run_change(view, change))

    def _defer_to_other_proposer(self, view: View, change: _Change) -> bool:
        state = self._context.rows.groups.get(view.group_id)
        if state is None or state.view.view_id != view.view_id or state.promise <= change.promise:
            return False
        peers = self._list_peers(view.members)
        timeout_s = SEAL_TIMEOUT_S + SEAL_ROUND_TRIPS * max((peer.round_trip_s for peer in peers), default=0.0)
        timeout_s += self._stores.get_stall_allowance_s(peer.node_id for peer in peers)
        timeout_s += SEAL_STEP_COUNT * max(map(self._context.calls.get_reply_time_s, peers), default=0.0)
        # A change that takes longer than the timeout must still end, so each takeover lengthens it.
        timeout_s *= min(state.promise[0], SEAL_ROUND_TRIPS) * self._context.environment.random.uniform(1.0, 1.5)
        change.promise, change.due_at = state.promise, self._context.clock.now() + timeout_s
        change.ballot_counter = max(change.ballot_counter, state.promise[0] + 1)
        return True

    async def _run_change(self, view: View, change: _Change) -> None:
        try:
            if members := await self._copy_rows_in_advance(view):
                is_current = self._views.views[view.group_id].view_id == view.view_id
                if is_current and not self._defer_to_other_proposer(view, change):
                    with self._window.measure_seal(self._context.clock, self._get_concurrency_limit(view)):
                        await self._change_view(view, change, members)
                return
        except QuorumError as error:
            change.ballot_counter = max(change.ballot_counter, error.ballot_counter + 1)
        finally:
            change.is_running = False
            self._running_count -= 1
            self.check_requested.set()
        change.failure_count += 1
        max_backoff_s = MAX_BACKOFF_S if self._is_broken(view) else MAX_OPTIONAL_BACKOFF_S
        backoff_s = min(MIN_BACKOFF_S * 2 ** min(change.failure_count, 16), max_backoff_s)
        change.retry_at = self._context.clock.now() + backoff_s * self._context.environment.random.uniform(0.5, 1.0)

    async def _copy_rows_in_advance(self, view: View) -> tuple[Member, ...]:
        """Return the planned members, without the stores that cannot copy the rows. The seal is then short."""
        transfer, incarnation = self._transfer, self._context.store.incarnation
        sources = self._list_peers(view.members) if self._context.store.is_writable else []
        await asyncio.gather(
            *(transfer.pull_rows(view, peer, peer.status.incarnation, CopyMode.ALL) for peer in sources)
        )
        results: dict[StoreId, bool] = {}
        while members := self._plan_members(view, [store_id for store_id in results if not results[store_id]]):
            if not (peers := [peer for peer in self._list_peers(members) if peer.store_id not in results]):
                return members if all(results.get(member.store_id) for member in members) else ()
            must_verify = len(members) < min(len(view.members), 3)  # Few copies remain, and none is new.
            copies = [
                transfer.push_rows(view, peer, incarnation, CopyMode.ALL, must_verify=must_verify) for peer in peers
            ]
            results |= zip((peer.store_id for peer in peers), await asyncio.gather(*copies), strict=True)
        return ()

    async def _change_view(self, view: View, change: _Change, members: tuple[Member, ...]) -> None:
        context = self._context
        started_at, proposer_hash = context.clock.now(), compute_hash(context.store.store_id)
        ballot = change.promise = (change.ballot_counter, context.create_random_id(), proposer_hash)
        change.ballot_counter += 1
        incarnation = context.store.incarnation
        vote = Vote(view.group_id, view.view_id, ballot, horizon_ms=self._compute_horizon_ms(view))
        votes = await self._collect_votes(view, vote, members)
        is_proven = _has_proven_majority(view, votes)
        fences = [] if is_proven else _list_fences(view, votes.values())
        accepted = max(votes.values(), key=lambda each: each.ballot, default=None)
        if (successor := accepted.successor if accepted else None) is None:
            if _has_lost_majority(view, votes):
                votes |= await self._ask_former_members(vote, votes)
            registers = _merge_undecided_rows(view, votes.values())
            successor = self._create_successor(view, members, votes, registers, vote.horizon_ms)
            if not is_proven:
                successor = _close_successor(view, successor, successor.view_id, votes)
            stage = StageRows(view.group_id, view.view_id, successor, registers)
            await self._stage_successor(view, stage, votes, incarnation)
        elif not is_proven and successor.clock_id == view.clock_id:
            successor = _close_successor(view, successor, get_closed_view_id(successor.view_id), votes)
        vote = Vote(view.group_id, view.view_id, ballot, successor, fences=fences)
        votes = await self._collect_votes(view, vote, members)
        if successor.clock_id == view.clock_id and not _has_proven_majority(view, votes):
            raise QuorumError  # A voter has restarted since its promise, so the next attempt closes the successor.
        timed_view = TimedView(successor, successor.floor_s)
        context.views.learn_views([timed_view])
        context.stores.announce(Announcement((timed_view,)))
        self.change_count += 1
        context.environment.log.write_event(
            "request_log_view_changed",
            group_id=view.group_id,
            epoch=successor.epoch,
            addresses=[member.address for member in successor.members],
            may_have_lost_requests=successor.doubt_until_s > view.doubt_until_s,
            is_closed=successor.is_closed,
            attempt=ballot[0],
            sealed_s=round(context.clock.now() - started_at, 3),
        )

    def _compute_horizon_ms(self, view: View) -> int:
        time_s = self._views.get_time_s(view.group_id) - self._context.retention_s - TOMBSTONE_MARGIN_S
        return max(int(1000 * time_s) // view.bucket_ms * view.bucket_ms, view.horizon_ms)

    async def _collect_votes(self, view: View, vote: Vote, members: tuple[Member, ...]) -> dict[StoreId, VoteReply]:
        """If every member of `view` is forgotten, all the planned `members` vote instead, so that proposers agree."""
        is_vacant = self._groups.is_change_quorum(view, (), 0)

        def get_votes(replies: dict[StoreId, AnyReply]) -> dict[StoreId, VoteReply]:
            return {store_id: reply for store_id, reply in replies.items() if isinstance(reply, VoteReply)}

        def get_delay_s(replies: dict[StoreId, AnyReply]) -> float:
            if is_vacant:
                return 0.0 if len(get_votes(replies)) == len(members) else math.inf
            proven_count = sum(reply.is_proven for reply in get_votes(replies).values())
            return 0.0 if self._groups.is_change_quorum(view, replies, proven_count) else math.inf

        voting_view = replace(view, members=members) if is_vacant else view
        return get_votes(await self._context.calls.call_members(voting_view, vote, get_delay_s))

    async def _ask_former_members(self, vote: Vote, voters: Collection[StoreId]) -> dict[StoreId, VoteReply]:
        """Return the rows of the other stores that have any, as the last store that a drain left does."""
        votes = {}

        async def ask_store(peer: Peer) -> None:
            with suppress(QuorumError):
                if (reply := await self._context.calls.call_store(peer, vote, VoteReply)).installed_epoch >= 0:
                    votes[peer.store_id] = reply

        peers = self._stores.local_peer, *self._stores.responsive_peers.values()
        await asyncio.gather(*(ask_store(peer) for peer in peers if peer.store_id not in voters))
        return votes

    def _create_successor(
        self,
        view: View,
        members: tuple[Member, ...],
        votes: dict[StoreId, VoteReply],
        undecided_rows: list[Register],
        horizon_ms: int,
    ) -> View:
        floor_s, retention_s = self._views.get_time_s(view.group_id), self._context.retention_s
        doubt_until_s = floor_s + retention_s if _has_lost_majority(view, votes) else view.doubt_until_s
        is_empty = not undecided_rows and not any(vote.digests for vote in votes.values())
        is_empty &= not self._context.old_roster.pending_stores  # The group may still have to import requests.
        is_empty &= not self._context.pending_imports.is_pending(view.group_id)
        is_superseded = not self._groups.admits_new_requests(view) or any(
            other.rank < view.rank and self._groups.can_accept_requests(other)
            for other in self._views.list_shard_views(view.shard)
        )
        if is_empty and is_superseded and doubt_until_s <= floor_s and floor_s - view.floor_s > MAX_VIEW_AGE_S:
            members = ()
        former_stores = view.former_stores or tuple(member.store_id for member in view.members)
        has_single_copy = view.has_single_copy
        if len(view.members) > 1:
            has_single_copy = _has_single_copy(undecided_rows, votes.values())
        return replace(
            view,
            view_id=self._context.create_random_id(),
            members=members,
            epoch=view.epoch + 1,
            parent_ids=(view.view_id,),
            origin_ids=view.lineage_ids,
            floor_s=floor_s,
            horizon_ms=horizon_ms,
            watermark_ms=max([view.watermark_ms, *(vote.watermark_ms for vote in votes.values())]),
            doubt_until_s=doubt_until_s,
            former_stores=former_stores if len(members) == 1 else (),
            has_single_copy=has_single_copy and len(members) == 1,
        )

    async def _stage_successor(
        self, view: View, stage: StageRows, votes: dict[StoreId, VoteReply], incarnation: int
    ) -> None:
        """Usually the new members have every voter's rows from the advance copy, which the digests prove.

        Otherwise all rows pass through this store, so no other two stores need to reach each other.
        """
        transfer, get_peer, mode = self._transfer, self._stores.get_peer, CopyMode.SEALED
        if len(peers := self._list_peers(stage.successor.members)) < len(stage.successor.members):
            raise QuorumError
        digests = sorted({digest for vote in votes.values() for digest in vote.digests})
        checked_stage = replace(stage, required_digests=digests)
        results = await asyncio.gather(*(transfer.stage_rows(peer, checked_stage) for peer in peers))
        if all(results):
            return
        staged_peers = [peer for peer, is_staged in zip(peers, results, strict=True) if is_staged]
        peers, local_peer = [peer for peer in peers if peer not in staged_peers], self._stores.local_peer
        if local_peer in staged_peers or _has_rows(votes.get(local_peer.store_id), checked_stage):
            votes = {}
        sources = [(peer, vote.incarnation) for store_id, vote in votes.items() if (peer := get_peer(store_id))]
        if (
            len(sources) < len(votes)
            or not all(get_peer(peer.store_id) for peer in peers)
            or not all(await asyncio.gather(*(transfer.pull_rows(view, *source, mode) for source in sources)))
            or not all(
                await asyncio.gather(*(transfer.push_rows(view, each, incarnation, mode, stage) for each in peers))
            )
            or self._context.store.incarnation != incarnation
        ):
            raise QuorumError


def _has_rows(vote: VoteReply | None, stage: StageRows) -> bool:
    """Return whether the store of `vote` has the decided rows and the running bodies that `stage` needs."""
    if vote is None or not set(vote.digests).issuperset(stage.required_digests):
        return False
    return {each.body_id for each in stage.registers} <= {None, *(each.body_id for each in vote.registers)}


def _has_proven_majority(view: View, votes: dict[StoreId, VoteReply]) -> bool:
    """If both members of a view of two vote, a proven one suffices: it is in every majority."""
    proven_count = sum(vote.is_proven for vote in votes.values())
    return proven_count >= view.majority or (proven_count > 0 and len(votes) == len(view.members) == 2)


def _close_successor(view: View, successor: View, view_id: int, votes: dict[StoreId, VoteReply]) -> View:
    """Without a proven majority, `view` may have another successor, or may still accept requests elsewhere."""
    closed_epochs = (
        (*view.closed_epochs, (view.clock_id, view.epoch))[-MAX_CLOSED_EPOCH_COUNT:] if view.is_closed else ()
    )
    successor = replace(successor, view_id=view_id, clock_id=view_id, closed_epochs=closed_epochs)
    if _has_lost_majority(view, votes):
        return replace(successor, complete_epoch=0, complete_until_ms=0)
    if view.is_closed:
        return successor
    return replace(successor, complete_epoch=view.epoch, complete_until_ms=math.ceil(1000 * successor.floor_s) + 1)


def _has_lost_majority(view: View, votes: dict[StoreId, VoteReply]) -> bool:
    return len(view.members) - sum(vote.is_intact for vote in votes.values()) >= view.majority


def _has_single_copy(rows: Iterable[Register], votes: Collection[VoteReply]) -> bool:
    """Return whether one of the running `rows` may be a failed write, of which a missing member has no copy either."""
    copy_counts = Counter(key for vote in votes for key in {each.key for each in vote.registers if each.value})
    return any(row.body_id and copy_counts[row.key] < MIN_STORE_COUNT for row in rows)


def _list_fences(view: View, votes: Collection[VoteReply]) -> list[Register]:
    """Return the absences that were accepted in `view`, and that outrank another voter's value."""
    registers = [register for vote in votes if vote.installed_epoch == view.epoch for register in vote.registers]
    latest = {register.key: register for register in sorted(registers, key=lambda each: each.ballot)}
    written_keys = {register.key for register in registers if register.value}
    return [register for key, register in latest.items() if register.value is None and key in written_keys]


def _merge_undecided_rows(view: View, votes: Collection[VoteReply]) -> list[Register]:
    """Return the value with the highest ballot of each key, among the stores with the newest rows.

    Omit a key that a majority provably never had, because a successor of one member would have its only copy.
    """
    epoch = max((vote.installed_epoch for vote in votes), default=0)
    registers = [register for vote in votes if vote.installed_epoch == epoch for register in vote.registers]
    values = {register.key: register.value for register in sorted(registers, key=lambda each: each.ballot)}
    key_sets = [{each.key for each in vote.registers} for vote in votes if vote.is_proven and vote.is_intact]
    return [
        Register(key, value)
        for key, value in values.items()
        if value is not None and len(view.members) - sum(key not in keys for keys in key_sets) >= view.majority
    ]
