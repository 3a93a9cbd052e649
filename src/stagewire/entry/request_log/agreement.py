"""Chooses one outcome for a request by single-decree Paxos, with the request's holders as the acceptors.

Any two holders may accept a proposal, so a proposer needs the promises of all holders but one. It proceeds without
the holders that cannot answer, because a site must outlive the loss of the others.
"""

import asyncio
from collections.abc import Callable

from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import Outcome
from stagewire.entry.request_log.copies import (
    QUORUM_SIZE,
    Ballot,
    Proposal,
    RequestCopy,
    StoreId,
    StoreSet,
    merge_copies,
    merge_store_sets,
)
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.replication import WRITE_TIMEOUT_S, QuorumWrite, Replicator, create_quorum_error

MIN_BACKOFF_S = 0.005

# Receives the holders' merged copy if none has a proposal. Returns the outcome to propose, or None to propose nothing.
OutcomeChooser = Callable[[RequestCopy], Outcome | None]


class Agreement:
    def __init__(
        self, context: LogContext, replicator: Replicator, copy: RequestCopy, *, asks_all: bool = False
    ) -> None:
        """With `asks_all`, the choice of the outcome waits for the tokens of every holder that is not silent."""
        self._asks_all = asks_all
        self._context = context
        self._replicator = replicator
        self._copy = copy
        self._failed_stores: set[StoreId] = set()
        self._deadline = context.clock.now() + 2 * (WRITE_TIMEOUT_S + context.stores.get_stall_allowance_s())

    async def decide_outcome(self, choose_outcome: OutcomeChooser, first_holders: StoreSet = ()) -> RequestCopy:
        """Return the copy with its final outcome, or with none if nothing was proposed. Raises `UnavailableError`.

        Only the node that accepted the request passes `first_holders`, which every copy lists. It needs no promises
        from them, because no ballot is lower than its own.
        """
        context = self._context
        if first_holders and self._copy.proposal is not None:
            await self._send_proposal(self._create_ballot(0), self._copy.proposal.outcome, first_holders)
        backoff_factor = 2
        while self._copy.outcome is None:
            started_at = context.clock.now()
            ballot = self._create_ballot(max(self._copy.ballot[0], 0) + 1)
            if voters := await self._collect_promises(ballot):
                outcome = self._copy.proposal.outcome if self._copy.proposal else choose_outcome(self._copy)
                if outcome is None:
                    return self._copy
                await self._send_proposal(ballot, outcome, voters)
            if self._copy.outcome is None and self._copy.ballot > ballot:  # Let the other proposer finish.
                round_time_s = max(context.clock.now() - started_at, MIN_BACKOFF_S)
                await asyncio.sleep(round_time_s * backoff_factor * context.environment.random.uniform(0.5, 1.5))
                backoff_factor *= 2
        self._replicator.replicate_in_background(self._copy)
        context.handle_peer_copy(self._copy)
        return self._copy

    def _create_ballot(self, counter: int) -> Ballot:
        return counter, self._context.environment.random.getrandbits(63)

    async def _collect_promises(self, ballot: Ballot) -> StoreSet:
        """Return the holders that may accept a proposal with `ballot`, or () if the round must be repeated."""
        holders = self._choose_voters()
        required_count = max(QUORUM_SIZE, len(holders) - (0 if self._asks_all else 1))
        write = await self._run_round(replace(self._copy, holders=holders), ballot, holders, required_count)
        is_valid = self._copy.outcome is None and (self._copy.ballot, self._copy.holders) == (ballot, holders)
        return holders if is_valid and len(write.acknowledging_stores) >= QUORUM_SIZE else ()

    async def _send_proposal(self, ballot: Ballot, outcome: Outcome, voters: StoreSet) -> None:
        copy = merge_copies(self._copy, replace(self._copy, proposal=Proposal(ballot, outcome)))
        if self._copy.ballot <= ballot:
            write = await self._run_round(copy, ballot, voters, QUORUM_SIZE)
            is_accepted = self._copy.ballot == ballot and len(write.acknowledging_stores) >= QUORUM_SIZE
            if is_accepted and self._copy.outcome is None:
                self._copy = merge_copies(self._copy, replace(copy, outcome=outcome))

    async def _run_round(self, copy: RequestCopy, ballot: Ballot, voters: StoreSet, required_count: int) -> QuorumWrite:
        """Write until `required_count` voters have fsynced, or until a reply shows a higher ballot or an outcome."""
        write = self._replicator.start_write(replace(copy, ballot=ballot), voters)

        def is_decided() -> bool:
            is_superseded = write.copy.outcome is not None or write.copy.ballot > ballot
            return is_superseded or len(write.acknowledging_stores) >= required_count

        if not await write.wait_for_replies(self._deadline, is_decided):
            raise create_quorum_error(min(len(write.acknowledging_stores), QUORUM_SIZE - 1))
        if not is_decided():
            self._failed_stores.update(set(voters).difference(write.acknowledging_stores))
        self._copy = write.copy
        return write

    def _choose_voters(self) -> StoreSet:
        """Return the holders, and further stores if too few of them can write."""
        holders = self._copy.holders
        store_ids = [each for each in self._context.stores.list_writable_stores() if each not in self._failed_stores]
        available_holders = [
            each for each in holders if each not in self._failed_stores and not self._context.is_store_silent(each)
        ]
        other_stores = [store_id for store_id in store_ids if store_id not in holders]
        if (store_count := len(available_holders) + len(other_stores)) < QUORUM_SIZE:
            raise create_quorum_error(store_count)
        if len(self._context.find_hidden_stores().intersection(holders)) >= QUORUM_SIZE:  # They may have decided.
            raise UnavailableError(
                "insufficient_entry_nodes", "this entry node cannot reach two holders of the request"
            )
        return merge_store_sets(holders, other_stores[: max(QUORUM_SIZE - len(available_holders), 0)])
