"""Reads and writes one request's register by CASPaxos."""

import math
from collections.abc import Awaitable, Callable, Collection
from typing import NamedTuple, TypeVar

from stagewire.entry.errors import UnavailableError
from stagewire.entry.request_log.interface import MIN_STORE_COUNT, Ballot, OwnedBallot, StoreId
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import (
    Accept,
    AnyReply,
    Prepare,
    Publish,
    ReadRegister,
    RegisterOperation,
    RegisterReply,
)
from stagewire.entry.request_log.registers import Register, RowState, Value
from stagewire.entry.request_log.store_calls import QuorumError
from stagewire.entry.request_log.views import View

SITE_TIMEOUT_S = 2.0  # Then a majority at one site suffices.
RETRY_TIMEOUT_S = 4.0  # Plus the round trips of a view change.
VIEW_CHANGE_ROUND_TRIPS = 10
MIN_ATTEMPT_COUNT = 3  # A pause of this process ends only the attempt in which it occurs.
MIN_BACKOFF_S = 0.005
MAX_BACKOFF_S = 0.5  # A new view ends the wait.

T = TypeVar("T")


class Result(NamedTuple):
    """The register's value. One with an outcome is decided."""

    value: Value | None
    recorded_on: tuple[StoreId, ...] = ()
    owned_ballot: OwnedBallot | None = None  # The caller may write the next value with it, once.
    is_decided_here: bool = False


def create_unavailable_error(message: str) -> UnavailableError:
    return UnavailableError("insufficient_entry_nodes", message)


def check_copy_count(view: View) -> None:
    """A restore or a loss of the only member's disk would undo a cancel or a DELETE, which no replay repeats."""
    if 0 < len(view.members) < MIN_STORE_COUNT:
        raise create_unavailable_error(
            f"a cancel or a DELETE must be recorded on {MIN_STORE_COUNT} entry nodes, but group {view.group_id} of the "
            "request log has only one; start another entry node"
        )


class Proposer:
    """Each method raises `UnavailableError` without a majority. A retired group has only absent registers."""

    def __init__(self, context: LogContext) -> None:
        self.failure_times: dict[str, float] = {}  # When each group last failed although its members answered.
        self._context = context
        self._views = context.views

    async def read_register(self, group_id: str, key: str, *, must_write: bool = False) -> Result:
        """`must_write` settles a value that only a minority has, which a read may miss."""

        async def read(view: View, counter: int) -> Result:
            if not must_write:
                registers = _get_registers(await self._call_majority(view, ReadRegister(group_id, view.view_id, key)))
                if result := await self._confirm_decision(view, key, registers):
                    return result
                first, *others = registers.values()
                is_unanimous = all((other.ballot, other.state) == (first.ballot, first.state) for other in others)
                if is_unanimous and first.state != RowState.PROPOSED:
                    return Result(first.value, _list_recording_stores(view, registers))
            return await self._run_round(view, key, counter, lambda value: value)

        return await self._retry(group_id, read)

    async def update_register(
        self,
        group_id: str,
        key: str,
        change_value: Callable[[Value | None], Value | None],
        *,
        is_creation: bool = False,
        owned: tuple[OwnedBallot, Value | None] | None = None,
        needs_copy: bool = False,
        confirm_absence: Callable[[], Awaitable[None]] | None = None,
    ) -> Result:
        """Apply `change_value` unless the value has an outcome. `owned` has a ballot and its value.

        With `needs_copy`, a view of one member refuses. `confirm_absence` runs whenever a new ballot finds no value.
        """

        async def update(view: View, counter: int) -> Result:
            nonlocal owned
            if needs_copy:
                check_copy_count(view)
            if is_creation and not self._context.groups.has_writable_majority(view):
                if self._context.groups.has_majority(view):
                    raise create_unavailable_error(self._context.groups.describe_group(view).message)
                raise QuorumError
            previous, owned = owned, None
            if previous is not None and previous[0].view_id == view.view_id:
                return await self._accept_value(view, key, previous[0].ballot, change_value(previous[1]), is_creation)
            return await self._run_round(view, key, counter, change_value, is_creation, confirm_absence)

        return await self._retry(group_id, update)

    async def fence_register(self, view: View, key: str) -> bool:
        """Return whether the register is absent, and no earlier ballot can create it any more.

        That needs only a member of each majority, so one member of two suffices.
        """
        calls, min_count, counter = self._context.calls, len(view.members) - view.majority + 1, 1

        def get_delay_s(replies: dict[StoreId, AnyReply]) -> float:
            return 0.0 if len(replies) >= min_count else math.inf

        for _ in range(MIN_ATTEMPT_COUNT):
            ballot = self._create_ballot(view, counter)
            prepare = Prepare(view.group_id, view.view_id, key, ballot, False)
            try:
                replies = await calls.call_members(view, prepare, get_delay_s, min_count)
                if any(register.value for register in _get_registers(replies).values()):
                    return False
                accept = Accept(view.group_id, view.view_id, key, ballot, False, None)
                return not _get_registers(await calls.call_members(view, accept, get_delay_s, min_count))
            except QuorumError as error:
                if not error.ballot_counter:
                    break
                counter = error.ballot_counter + 1
        return False

    async def write_tombstone(self, group_id: str, key: str, tombstone: Value) -> None:
        async def publish(view: View, counter: int) -> Result:
            check_copy_count(view)
            return await self._publish_value(view, key, tombstone, ())

        await self._retry(group_id, publish)

    async def write_decided_value(self, view: View, key: str, value: Value) -> None:
        """Return once a majority of `view` has fsynced `value` or one that outranks it. Raise `QuorumError` if not."""
        await self._call_majority(view, Publish(view.group_id, view.view_id, key, value, needs_reply=True))

    async def _retry(self, group_id: str, attempt: Callable[[View, int], Awaitable[Result]]) -> Result:
        context = self._context
        started_at, counter, attempt_count, attempted_view = context.clock.now(), 1, 0, None
        while (view := self._views.views[group_id]).members:
            may_succeed = view is not attempted_view or context.groups.has_majority(view)
            conflict_s, attempted_view = 0.0, view
            try:
                if may_succeed:
                    return await attempt(view, counter)
            except QuorumError as error:
                counter = max(counter, error.ballot_counter + 1)
                if error.ballot_counter:  # The other proposer needs a round trip to accept, and half of one to publish.
                    conflict_s = 1.5 * self._get_round_trip_s(view)
            attempt_count += 1
            if not (view := self._views.views[group_id]).members:
                break
            is_late = attempt_count >= MIN_ATTEMPT_COUNT and context.clock.now() - started_at > self._get_timeout_s(
                view
            )
            if is_late:
                self.failure_times[group_id] = context.clock.now()
            if is_late or not context.groups.may_answer_soon(view):
                raise create_unavailable_error(context.groups.describe_group(view).message)
            backoff_s = min(MIN_BACKOFF_S * 2 ** min(attempt_count, 16), MAX_BACKOFF_S + self._get_round_trip_s(view))
            delay_s = conflict_s + backoff_s * context.environment.random.random()
            await context.calls.wait_for_successor(attempted_view, delay_s)
        return Result(None)

    def _get_round_trip_s(self, view: View) -> float:
        peers = filter(None, (self._context.stores.get_peer(member.store_id) for member in view.members))
        return max((peer.round_trip_s for peer in peers), default=0.0)

    def _get_timeout_s(self, view: View) -> float:
        allowance_s = self._context.stores.get_stall_allowance_s()
        return RETRY_TIMEOUT_S + VIEW_CHANGE_ROUND_TRIPS * self._get_round_trip_s(view) + allowance_s

    def _create_ballot(self, view: View, counter: int) -> Ballot:
        """With the group time as its counter, a later round rarely needs a second attempt."""
        time_ms = int(1000 * self._views.estimate_time_s(view.group_id))
        return max(counter, time_ms), self._context.create_random_id(), 0

    async def _run_round(
        self,
        view: View,
        key: str,
        counter: int,
        change_value: Callable[[Value | None], Value | None],
        is_creation: bool = False,
        confirm_absence: Callable[[], Awaitable[None]] | None = None,
    ) -> Result:
        ballot = self._create_ballot(view, counter)
        prepare = Prepare(view.group_id, view.view_id, key, ballot, is_creation)
        registers = _get_registers(await self._call_majority(view, prepare))
        if result := await self._confirm_decision(view, key, registers):
            return result
        latest = max(registers.values(), key=lambda register: (register.ballot, register.value is not None))
        if latest.value is None and confirm_absence:
            await confirm_absence()
        if latest.value and latest.state == RowState.PROPOSED:
            value: Value | None = self._context.renew_expiry(view, latest.value)
        else:
            value = change_value(latest.value)
        if value is None and is_creation and not any(register.value for register in registers.values()):
            return Result(None, owned_ballot=OwnedBallot(view.view_id, ballot))
        return await self._accept_value(view, key, ballot, value, is_creation)

    async def _accept_value(
        self, view: View, key: str, ballot: Ballot, value: Value | None, is_creation: bool
    ) -> Result:
        replies = await self._call_majority(view, Accept(view.group_id, view.view_id, key, ballot, is_creation, value))
        if result := await self._confirm_decision(view, key, _get_registers(replies)):
            return result
        recorded_on = _list_recording_stores(view, replies)
        if value is None or not value.expires_at_ms:
            return Result(value, recorded_on, OwnedBallot(view.view_id, (ballot[0], ballot[1], ballot[2] + 1)))
        result = await self._publish_value(view, key, value, [member.store_id for member in view.members])
        return result._replace(recorded_on=recorded_on, is_decided_here=True)

    async def _confirm_decision(self, view: View, key: str, registers: dict[StoreId, Register]) -> Result | None:
        """Return the decided value among a majority's `registers`, if there is one."""
        decided = {store_id: each.value for store_id, each in registers.items() if each.is_decided and each.value}
        if not decided:
            return None
        value = max(decided.values(), key=lambda each: each.precedence)
        holders = [store_id for store_id, each in decided.items() if each.precedence == value.precedence]
        if value.erasure_reason and len(holders) == len(registers):
            return Result(value, _list_recording_stores(view, holders))
        result = await self._publish_value(view, key, value, [each for each in registers if each not in holders])
        return result._replace(recorded_on=_list_recording_stores(view, registers))

    async def _publish_value(self, view: View, key: str, value: Value, store_ids: Collection[StoreId]) -> Result:
        """Send a decided value to `store_ids`. A tombstone goes to all members, and needs a majority."""
        value = value.apply_expiry(self._views.get_time_s(view.group_id))
        publish = Publish(view.group_id, view.view_id, key, value)
        if value.erasure_reason:
            await self._call_majority(view, publish)
        else:
            for peer in filter(None, map(self._context.stores.get_peer, store_ids)):
                self._context.calls.submit_operation(peer, publish, lambda reply: None)
        return Result(value)

    async def _call_majority(self, view: View, operation: RegisterOperation) -> dict[StoreId, AnyReply]:
        clock, stores = self._context.clock, self._context.stores
        started_at = clock.now()

        def get_delay_s(replies: dict[StoreId, AnyReply]) -> float:
            if len(replies) < view.majority:
                # Both members of a view of two record every erasure, and both take part in its change.
                registers = _get_registers(replies).values() if len(view.members) == 2 else ()
                return 0.0 if any(register.state == RowState.DECIDED for register in registers) else math.inf
            sites = {member.site for member in view.members if member.store_id in replies}
            if len(sites) > 1:
                return 0.0
            durations_s = [
                stores.get_failure_duration_s(each.store_id) for each in view.members if each.site not in sites
            ]
            return SITE_TIMEOUT_S - max(clock.now() - started_at, min(durations_s, default=math.inf))

        min_count = 1 if len(view.members) == 2 else view.majority
        return await self._context.calls.call_members(view, operation, get_delay_s, min_count)


def _get_registers(replies: dict[StoreId, AnyReply]) -> dict[StoreId, Register]:
    return {store_id: reply.register for store_id, reply in replies.items() if isinstance(reply, RegisterReply)}


def _list_recording_stores(view: View, store_ids: Collection[StoreId]) -> tuple[StoreId, ...]:
    """A request in a view of one or two was recorded on all the members of a view of at least two."""
    if len(store_ids) < MIN_STORE_COUNT:
        store_ids = view.former_stores or [member.store_id for member in view.members]
    return tuple(sorted(store_ids))
