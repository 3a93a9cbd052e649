"""How a store answers operations. An `Acceptor` lives for one transaction, so its replies follow its fsync."""

import math
import sqlite3
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from msgspec.structs import replace

from stagewire.entry.request_log import tables
from stagewire.entry.request_log.interface import StoreId
from stagewire.entry.request_log.log_messages import (
    Accept,
    AnyOperation,
    AnyReply,
    Done,
    FetchRows,
    ListRequests,
    ListRows,
    Prepare,
    Publish,
    ReadRegister,
    RegisterOperation,
    RegisterReply,
    Rejection,
    RowsReply,
    StageRows,
    SummariesReply,
    Vote,
    VoteReply,
)
from stagewire.entry.request_log.registers import MIN_BALLOT, NO_BALLOT, BodyId, Register, RowState, Value
from stagewire.entry.request_log.tables import GroupState, Segment
from stagewire.entry.request_log.views import TimedView, View, get_closed_view_id

MAX_SAVED_TIME_LAG_S = 0.1


class AcceptorContext(NamedTuple):
    store_id: StoreId
    incarnation: int
    store_time_s: float
    is_writable: bool
    is_draining: bool
    views: dict[str, TimedView]  # The latest that the node knows of each group that the transaction may use.


class RegisterChange(NamedTuple):
    group_id: str
    old: Register
    new: Register


def _format_segment_suffix(view: View) -> str:
    """A store adopts each view once, so no segment has this suffix yet."""
    return f"{tables.SEGMENT_SEPARATOR}{view.view_id:x}"


def _get_dropped_until_ms(old: GroupState, view: View) -> int:
    """Return 0 unless `old` has every row of its history, and `view` may have a request that this history dropped."""
    is_ancestor = view.follows_successor_of(old.view) if old.view.is_closed else old.view.epoch <= view.complete_epoch
    has_all_rows = old.is_installed and not old.has_lost_rows and view.shares_lineage(old.view)
    return old.view.dropped_until_ms if has_all_rows and not is_ancestor else 0


class Acceptor:
    """It first brings each group up to its view in `context`. `flush` writes the changes."""

    def __init__(self, connection: sqlite3.Connection, context: AcceptorContext) -> None:
        self.connection = connection
        self.groups = tables.read_groups(connection, context.views)
        self.changes: list[RegisterChange] = []
        self._context = context
        self._registers: dict[tuple[str, str], Register] = {}
        self._stored_keys: set[tuple[str, str]] = set()
        self._changed_keys: dict[tuple[str, str], None] = {}
        self._changed_groups: dict[str, GroupState] = {}
        for timed_view in context.views.values():
            self._adopt_view(timed_view.view, timed_view.time_s - context.store_time_s)

    def flush(self) -> None:
        self.write_registers()
        tables.write_groups(self.connection, self._changed_groups.values())

    def run_operations(self, operations: Sequence[AnyOperation]) -> list[AnyReply | None]:
        self.load_registers((each.group_id, each.key) for each in operations if isinstance(each, RegisterOperation))
        return list(map(self._run_operation, operations))

    def load_registers(self, keys: Iterable[tuple[str, str]]) -> list[Register]:
        """Read the pairs of a group id and a key, and erase the content that has expired."""
        keys = list(keys)
        missing_keys = [key for key in dict.fromkeys(keys) if key not in self._registers]
        self._registers |= {key: Register(key[1]) for key in missing_keys}
        for row in tables.read_rows(self.connection, self._list_segment_keys(missing_keys)):
            key, register = (row.group_id, row.key), row.decode_register()
            self._stored_keys.add(key)
            if not register.is_decided or row.expires_at_ms >= self.groups[row.group_id].view.horizon_ms:
                self._registers[key] = register
            if register.is_decided and register.value:
                self._merge_decided(row.group_id, row.key, register.value)
        return [self._registers[key] for key in keys]

    def find_missing_rows(self, group_id: str, page: SummariesReply, adds_rows: bool) -> dict[str, int]:
        """Return the size of each row of `page` that this store should fetch."""
        segment_id = self.groups[group_id].segment_id
        sizes = tables.find_outdated_rows(self.connection, segment_id, page.summaries, adds_rows)
        known = tables.read_running_sizes(self.connection, segment_id) if page.running_sizes else {}
        return {body_id[0]: size for body_id, size in page.running_sizes if body_id not in known} | sizes

    def store_rows(self, view: View, registers: Sequence[Register]) -> None:
        """Merge the decided rows that a store had in `view`, and keep the running bodies for the next view."""
        state = self.groups[group_id := view.group_id]
        if state.view.history_id != view.history_id:  # Their expiry times may belong to another history.
            return
        self.load_registers((group_id, register.key) for register in registers)
        for register in registers:
            if register.is_decided and register.value:
                self._merge_decided(group_id, register.key, register.value)
        if running := [each for each in registers if not self._registers[group_id, each.key].is_decided]:
            known = tables.read_running_sizes(self.connection, state.segment_id)
            rows = [
                tables.encode_row(state, register, -1 - register.body_id[1])
                for register in running
                if register.body_id and register.body_id not in known
            ]
            tables.replace_rows(self.connection, [], rows)
            state.has_copied_bodies, self._changed_groups[group_id] = True, state

    def drop_old_rows(self, group_ids: Iterable[str]) -> bool:
        """Delete one page of the rows below their group's horizon. Return whether there was one."""
        states = (state for group_id in group_ids if (state := self.groups[group_id]).view.horizon_ms)
        return any(
            tables.delete_decided_rows(self.connection, each.segment_id, each.view.horizon_ms) for each in states
        )

    def drop_imported_rows(self, group_id: str, segment: Segment, keys: Sequence[str]) -> bool:
        """Delete one page of the rows of `keys`, and return whether there was one. An empty `segment` ends."""
        if tables.delete_key_rows(self.connection, segment.segment_id, keys):
            return True
        if segment.segment_id not in tables.list_segment_ids(self.connection, group_id):
            state = self._changed_groups[group_id] = self.groups[group_id]
            state.old_segments = tuple(each for each in state.old_segments if each.segment_id != segment.segment_id)
        return False

    def release_segment(self, group_id: str, segment: Segment) -> None:
        """The import may now delete the segment's rows, after which an absent row no longer means an erased one."""
        state = self._changed_groups[group_id] = self.groups[group_id]
        state.old_segments = tuple(
            replace(each, dropped_until_ms=0) if each == segment else each for each in state.old_segments
        )

    def drop_group_rows(self, view: View) -> bool:
        """Delete one page of a former member's rows, unless it may have joined again. Return whether there was one."""
        state = self.groups[view.group_id]
        if state.view.view_id != view.view_id or state.staged_offsets:
            return False
        if state.installed_id:
            state.installed_id, state.installed_epoch = 0, -1
            self._changed_groups[view.group_id] = state
        tables.delete_undecided_rows(self.connection, state.segment_id, includes_live=True)
        return tables.delete_decided_rows(self.connection, state.segment_id, math.inf) > 0

    def write_registers(self) -> None:
        keys, self._changed_keys = list(self._changed_keys), {}
        rows = [tables.encode_row(self.groups[key[0]], self._registers[key]) for key in keys]
        old_keys = self._list_segment_keys(key for key in keys if key in self._stored_keys)
        tables.replace_rows(self.connection, old_keys, rows)
        self._stored_keys.update(keys)

    def _list_segment_keys(self, keys: Iterable[tuple[str, str]]) -> list[tuple[str, str]]:
        return [(self.groups[group_id].segment_id, key) for group_id, key in keys]

    def _adopt_view(self, view: View, offset_s: float) -> None:
        group_id = view.group_id
        old = self.groups.get(group_id)
        if old is not None and old.view.view_id == view.view_id:
            if offset_s > old.offset_s + MAX_SAVED_TIME_LAG_S and self._context.is_writable:
                old.offset_s, self._changed_groups[group_id] = offset_s, old
            return
        if old is not None and old.view.precedence > view.precedence:  # The node could not read it at its start.
            return
        state = self.groups[group_id] = self._changed_groups[group_id] = GroupState(view, offset_s)
        store_id, store_time_s = self._context.store_id, self._context.store_time_s
        if old is None:  # A first view has no rows to stage. A store that has lost this state has another incarnation.
            if view.epoch == 0 and self._has_member_incarnation(view):
                state.installed_id, state.installed_epoch = view.view_id, 0
            segment_ids = tables.list_segment_ids(self.connection, group_id)  # Only if the state was damaged.
            if unknown_ids := [each for each in segment_ids if view.is_closed or each != group_id]:
                self._leave_segments(state, unknown_ids, store_time_s + offset_s)
            return
        state.segment_suffix, state.old_segments = old.segment_suffix, old.old_segments
        staged_ids = [each for each in old.staged_offsets if view.view_id in (each, get_closed_view_id(each))]
        if staged_ids:
            state.offset_s = max(offset_s, old.staged_offsets[staged_ids[0]])
            state.installed_id, state.installed_epoch = view.view_id, view.epoch
            state.has_lost_rows = old.has_lost_rows and not self._has_member_incarnation(view)
            is_complete = view.clock_id == old.view.clock_id or old.installed_epoch < view.complete_epoch
            self._install_staged_rows(state, staged_ids[0], is_complete)
        elif view.continues_history(old.view):
            state.installed_id, state.installed_epoch = old.installed_id, old.installed_epoch
            state.has_lost_rows = old.has_lost_rows
            tables.delete_undecided_rows(self.connection, state.segment_id, includes_live=False)
            # This store's clock may have run while the members of `view`, which have these requests, were all off.
            # If it was no member, it may have copied the tombstones of a store whose clock did.
            time_s = store_time_s + offset_s
            if old.view.get_member(store_id) is None or old.get_time_s(store_id, store_time_s) > time_s:
                tables.delete_early_expiries(self.connection, state.segment_id, int(1000 * time_s))
        elif (dropped_until_ms := _get_dropped_until_ms(old, view)) or old.segment_id in tables.list_segment_ids(
            self.connection, group_id
        ):
            for row in tables.read_undecided_rows(self.connection, old.segment_id):
                self.changes.append(RegisterChange(group_id, row.decode_register(), Register(row.key)))
            # The view has the accepted ones among these rows. An import would add the failed writes.
            shares_lineage = view.shares_lineage(old.view)
            is_complete = shares_lineage and 0 <= old.installed_epoch < view.complete_epoch
            if is_complete and not (old.staged_offsets or old.has_copied_bodies or dropped_until_ms):
                tables.delete_undecided_rows(self.connection, old.segment_id, includes_live=True)
            time_s = old.get_time_s(store_id, store_time_s)
            if view.follows_successor_of(old.view):  # As above, this store's clock has not counted since.
                time_s = min(time_s, store_time_s + offset_s)
                tables.delete_early_expiries(self.connection, old.segment_id, int(1000 * (store_time_s + offset_s)))
            self._leave_segments(state, [old.segment_id], time_s, shares_lineage, dropped_until_ms)

    def _leave_segments(
        self,
        state: GroupState,
        segment_ids: Iterable[str],
        time_s: float,
        shares_lineage: bool = True,
        dropped_until_ms: int = 0,
    ) -> None:
        """Keep the segments for their import, and continue with another one. No row is rewritten."""
        state.segment_suffix = _format_segment_suffix(state.view)
        segment_ids = (each for each in segment_ids if each != state.segment_id)
        state.old_segments += tuple(
            Segment(each, time_s, self._context.store_time_s, shares_lineage, dropped_until_ms) for each in segment_ids
        )

    def _install_staged_rows(self, state: GroupState, staged_id: int, is_complete: bool) -> None:
        """Unless the view `is_complete`, its voters may have lacked a row of this store, which is then imported."""
        group_id, store_time_s = state.view.group_id, self._context.store_time_s
        registers = self._read_undecided_registers(group_id)
        staged = {register.key: register for staged_for, register in registers if staged_for == staged_id}
        others = [each for staged_for, each in registers if staged_for == tables.LIVE and each.key not in staged]
        self.changes += (RegisterChange(group_id, register, Register(register.key)) for register in others)
        tables.delete_undecided_rows(self.connection, state.segment_id, includes_live=True)
        if others and not is_complete:
            segment_id = group_id + _format_segment_suffix(state.view)
            rows = [tables.encode_row(state, register, segment_id=segment_id) for register in others]
            tables.replace_rows(self.connection, [], rows)
            state.old_segments += (Segment(segment_id, store_time_s + state.offset_s, store_time_s),)
        for register in self.load_registers((group_id, key) for key in staged):
            if not register.is_decided:
                self._put_register(group_id, staged[register.key])
        self.write_registers()

    def _read_undecided_registers(self, group_id: str) -> list[tuple[int, Register]]:
        """Return each with its `staged_for`. A staged row takes its body from another row, unless that was damaged."""
        rows = tables.read_undecided_rows(self.connection, self.groups[group_id].segment_id, includes_staged=True)
        registers = [(row.staged_for, row.decode_register()) for row in rows]
        bodies = {each.body_id: each.value.body for _, each in registers if each.value and each.value.body}
        return [
            (staged_for, each.replace_body(bodies[each.body_id]) if each.body_id else each)
            for staged_for, each in registers
            if each.body_id is None or each.body_id in bodies
        ]

    def _has_member_incarnation(self, view: View) -> bool:
        member = view.get_member(self._context.store_id)
        return member is not None and member.incarnation == self._context.incarnation

    def _is_proven(self, state: GroupState) -> bool:
        return state.is_installed and self._has_member_incarnation(state.view)

    def _put_register(self, group_id: str, register: Register) -> None:
        key = group_id, register.key
        if register.value != (old := self._registers[key]).value or register.is_decided:
            self.changes.append(RegisterChange(group_id, old, register))
        self._registers[key], self._changed_keys[key] = register, None

    def _merge_decided(self, group_id: str, key: str, value: Value) -> None:
        state, known = self.groups[group_id], self._registers[group_id, key]
        if (timed_view := self._context.views[group_id]).view.history_id == state.view.history_id:
            value = value.apply_expiry(timed_view.time_s)
        is_newer = True
        if known.is_decided and known.value:
            value = known.value.merge(value)
            is_newer = value is not known.value
        if is_newer and value.expires_at_ms >= state.view.horizon_ms:
            self._put_register(group_id, Register(key, value, is_decided=True))
            if state.staged_offsets or state.has_copied_bodies:
                tables.delete_staged_rows(self.connection, state.segment_id, key)

    def _run_operation(self, operation: AnyOperation) -> AnyReply | None:
        state = self.groups[operation.group_id]
        if operation.view_id != state.view.view_id:
            return None
        match operation:
            case Vote():
                return self._vote(state, operation)
            case StageRows():
                return self._stage_rows(state, operation)
            case ListRows() | FetchRows() if operation.incarnation != self._context.incarnation:
                return None
            case ListRows():
                page = tables.list_summaries(self.connection, state, operation.digests, operation.cursor)
                sizes: dict[BodyId, int] = {}
                if operation.includes_running:
                    sizes = tables.read_running_sizes(self.connection, state.segment_id)
                return SummariesReply(*page, list(sizes.items()))
            case ListRequests() if not self._is_proven(state):
                return None
            case ListRequests():
                self.write_registers()
                rows = tables.read_segment_rows(self.connection, state.segment_id, operation.after_key)
                return RowsReply([row.decode_register().replace_body(b"") for row in rows])
            case FetchRows():
                keys = [(state.segment_id, key) for key in operation.keys]
                rows = tables.read_rows(self.connection, keys, includes_staged=True)
                registers = (row.decode_register() for row in rows if row.body or row.state == RowState.ERASED)
                return RowsReply(list({(each.key, each.body_id, each.state): each for each in registers}.values()))
        if isinstance(operation, Publish):  # A store that may not vote still erases at once.
            self._merge_decided(operation.group_id, operation.key, operation.value)
        register = self._registers[operation.group_id, operation.key]
        # No successor is chosen while a majority has accepted none, so a promise alone permits a read. But a tombstone
        # may be later than this store's vote, and the successor then lacks it.
        ignores_promise = isinstance(operation, ReadRegister) and register.state != RowState.ERASED
        is_refused = state.successor is not None if ignores_promise else state.is_sealed
        if is_refused or not self._is_proven(state):
            return None
        if isinstance(operation, Publish):
            return Done()
        if isinstance(operation, Prepare) and not register.is_decided:
            if operation.ballot < register.promise:
                return Rejection(register.promise)
            if isinstance(operation, Accept):
                ballot = operation.ballot
                self._put_register(operation.group_id, Register(operation.key, operation.value, ballot, ballot))
                return Done()
            self._put_register(operation.group_id, replace(register, promise=operation.ballot))
        return RegisterReply(register)

    def _vote(self, state: GroupState, vote: Vote) -> AnyReply | None:
        if vote.ballot < state.promise:
            return Rejection(state.promise)
        state.promise, self._changed_groups[vote.group_id] = vote.ballot, state
        registers = []
        if vote.successor is not None:
            state.ballot, state.successor = vote.ballot, vote.successor
            if vote.fences and state.is_installed:
                self._drop_fenced_values(state, vote.fences)
        else:
            registers = self._list_undecided_registers(state)
        return VoteReply(
            registers,
            self._context.incarnation,
            self._is_proven(state),
            state.is_installed and not state.has_lost_rows,
            state.view.epoch if state.staged_offsets else state.installed_epoch,
            state.ballot,
            state.successor,
            tables.read_digests(self.connection, state, must_cover_rows=vote.successor is None),
            tables.read_watermark_ms(self.connection, state.segment_id, vote.horizon_ms),
        )

    def _drop_fenced_values(self, state: GroupState, fences: Sequence[Register]) -> None:
        """No value below a fence's ballot can be chosen, but a closed successor would import it as a missed row.

        A staged row refers to the body of the live one, which therefore stays.
        """
        group_id = state.view.group_id
        undecided = self._read_undecided_registers(group_id)
        staged_keys = {each.key for staged_for, each in undecided if staged_for != tables.LIVE}
        for fence, register in zip(fences, self.load_registers((group_id, each.key) for each in fences), strict=True):
            if not register.is_decided and register.ballot < fence.ballot and fence.key not in staged_keys:
                self._put_register(group_id, Register(fence.key, promise=max(register.promise, fence.ballot)))

    def _list_undecided_registers(self, state: GroupState) -> list[Register]:
        """Staged rows are a copy of the sealed view, and may be the last one. They outrank the rows of older views."""
        connection, group_id = self.connection, state.view.group_id
        self.write_registers()
        undecided = self._read_undecided_registers(group_id)
        registers = [
            each for view_id in state.staged_offsets for staged_for, each in undecided if staged_for == view_id
        ]
        if state.is_installed or not state.staged_offsets:
            registers += (each for staged_for, each in undecided if staged_for == tables.LIVE)
            registers += map(tables.Row.decode_register, tables.read_cleared_rows(connection, state.segment_id))
        latest = {each.key: each for each in registers if each.value or each.ballot != NO_BALLOT}
        return [each.replace_body(b"") if each.body_id else each for each in latest.values()]

    def _stage_rows(self, state: GroupState, stage: StageRows) -> AnyReply | None:
        successor = stage.successor
        if not self._has_member_incarnation(successor):
            return None
        if successor.view_id not in state.staged_offsets:
            if self._context.is_draining and not state.view.get_member(self._context.store_id):  # It may exit now.
                return None
            self.write_registers()
            if stage.required_digests and set(stage.required_digests).difference(
                tables.read_digests(self.connection, state)
            ):
                return None
            sizes = tables.read_running_sizes(self.connection, state.segment_id) if stage.registers else {}
            others = [each for each in stage.registers if each.body_id not in sizes]
            known = self.load_registers((stage.group_id, register.key) for register in others)
            decided_keys = {register.key for register in known if register.is_decided}
            if any(register.body_id and register.key not in decided_keys for register in others):
                return None
            registers = (register for register in stage.registers if register.key not in decided_keys)
            rows = [tables.encode_row(state, register, successor.view_id) for register in registers]
            tables.replace_rows(self.connection, [], rows)
            state.staged_offsets[successor.view_id] = successor.floor_s - self._context.store_time_s
            if self._is_proven(state):  # An accepted outcome would replace a body to which the staged rows refer.
                state.promise = max(state.promise, MIN_BALLOT)
            self._changed_groups[stage.group_id] = state
        return Done()
