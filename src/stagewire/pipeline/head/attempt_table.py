"""The attempts of one epoch: reserves their KV capacity, opens them on every stage and returns their tokens."""

import msgspec

from stagewire.actor import ActorAddress
from stagewire.config import MAX_DRAFT_TOKENS
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.head.attempt import HeadAttempt, Reader
from stagewire.pipeline.head.batcher import DECODE_WINDOW_BYTES, MicroBatcher
from stagewire.pipeline.head.prefix_order import PrefixOrder
from stagewire.pipeline.head.readers import ReaderTable, build_attachment
from stagewire.pipeline.head.shared_prefixes import (
    can_share_prefix,
    compute_effective_deadline,
    find_base,
    is_waiting_for_base,
    remove_base,
    sum_blocks,
)
from stagewire.pipeline.head.suspects import is_overlapping_retry, list_startable_attempts
from stagewire.pipeline.head.token_outbox import TokenOutbox
from stagewire.pipeline.head.turns import has_finished_turn, list_turn_victims
from stagewire.pipeline.kv_cache.block_fetcher import MAX_FETCH_SILENCE_S
from stagewire.pipeline.messages import (
    CLASS_OFFSETS_S,
    MAX_QUEUE_TIME_S,
    MAX_RUNNING_ATTEMPTS,
    MAX_TOKEN_WAIT_S,
    AdmissionLimits,
    AttemptEnded,
    CachedPrefix,
    CloseAttempt,
    Credits,
    DetachedReservation,
    EndReason,
    EpochMessage,
    OpenAttempt,
    PositionRange,
    Prefill,
    PrefixReused,
    RunningPrefix,
    SetStandbys,
    can_admit_blocks,
    count_blocks,
    count_replayable_blocks,
    is_costly_replay,
)
from stagewire.pipeline.priority import Priority
from stagewire.pipeline.stage_messages import (
    BatchFinished,
    CloseSequence,
    FetchProgress,
    OpenSequence,
    SequenceFailed,
    SequenceOpened,
    SetCopyTargets,
)
from stagewire.pipeline.token_archive import TokenArchive, record_token
from stagewire.pipeline.wiring.fence import Wiring

# An attempt runs for this long without credits, so that another entry node can attach to it. It then ends if it has no
# reader, and otherwise pauses, as its entry node may only be slow.
CREDIT_TIMEOUT_S = 5.0
LOST_BATCH_FACTOR = 20  # Multiples of the time that all work in flight needs, after which a micro-batch is lost.


def _count_reserved_blocks(attempt: HeadAttempt) -> int:
    return attempt.reserved_block_count


def _count_filled_blocks(attempt: HeadAttempt) -> int:
    """While it sends drafts, any lap may add their rows. They stay within its reservation."""
    if not attempt.has_uncommitted_rows:
        return count_blocks(attempt.position_count)
    return min(count_blocks(attempt.position_count + MAX_DRAFT_TOKENS), attempt.reserved_block_count)


def _count_blocking_tokens(attempts: set[HeadAttempt], block_count: int) -> int:
    """Return the output tokens after which the remaining `attempts` fit into `block_count` blocks."""
    pairs = sorted((item.spec.sampling.max_tokens - item.output_count, item.reserved_block_count) for item in attempts)
    for token_count, reserved_count in reversed(pairs):
        if (block_count := block_count - reserved_count) < 0:
            return token_count
    return 0


class HeadAttemptTable:
    def __init__(self, context: StageContext, wiring: Wiring, batcher: MicroBatcher, archive: TokenArchive) -> None:
        self.attempts: dict[str, HeadAttempt] = {}
        self.batcher = batcher
        self.outbox = TokenOutbox(context.actor)
        self.reader_table = ReaderTable(self.outbox)
        self.prefixes: list[CachedPrefix] = []  # For the next status.
        self._actor = context.actor
        self._clock = context.environment.clock
        self._wiring = wiring
        self._archive = archive
        self._max_running_count = min(DECODE_WINDOW_BYTES // context.backend.activation_bytes, MAX_RUNNING_ATTEMPTS)
        self._waiting: list[HeadAttempt] = []  # For KV capacity.
        self._prefix_order = PrefixOrder()
        self._reserving_attempt: HeadAttempt | None = None  # The one detached attempt that is not preemptible.

    def open_attempt(self, entry: ActorAddress, request: OpenAttempt) -> None:
        spec, now = request.spec, self._clock.now()
        if (running := self.reader_table.find_attempt(request)) and (reply := build_attachment(running, request)):
            self._actor.send(entry, reply)
            reader = self.reader_table.add_reader(running, entry, request, now)
            self._renew_reader(reader, request.token_limit, request.priority, request.is_preemptible)
            self._start_waiting_attempts()
            self.batcher.send_batches()
            return
        attempt = HeadAttempt(
            spec, request, request.token_limit, now, now, request.priority, request.is_preemptible, request.is_detached
        )
        self._prefix_order.add_attempt(attempt)
        find_base(attempt, self._prefix_order)
        if request.limits is not None and not self._can_admit(attempt, request.limits):
            self._prefix_order.remove_attempt(attempt)
            self.report_end(entry, spec.attempt_id, EndReason.DECLINED)
            return
        self.attempts[spec.attempt_id] = attempt
        self.reader_table.add_attempt(attempt)
        self.reader_table.add_reader(attempt, entry, request, now)
        self._waiting.append(attempt)
        if request.limits is not None and is_waiting_for_base(attempt):  # Admission may wait for this.
            self._actor.send(entry, PrefixReused(spec.attempt_id, attempt.shared_count))
        self._start_waiting_attempts()

    def count_free_blocks(self) -> int:
        """Attempts without a client yield their blocks, so those count as free."""
        attempts = {item for item in self.attempts.values() if not item.is_preemptible}
        return self.batcher.cost.kv_capacity - sum_blocks(attempts, _count_reserved_blocks)

    def compute_detached_reservation(self) -> DetachedReservation:
        """A detached attempt preempts no client's attempt, so admission must let those that block it end.

        A backfilled prompt that blocks it too has at most half of their remaining output, so that series is finite.
        """
        reserving = {item for item in self.attempts.values() if not item.is_preemptible}
        if not (detached := {item for item in reserving if item.is_detached}):
            return DetachedReservation()
        capacity, attached = self.batcher.cost.kv_capacity, reserving - detached
        spare_count = capacity - sum_blocks(detached, _count_reserved_blocks)
        blocking = {item for item in attached if item.reserved_block_count > spare_count}
        # One that has outgrown the spare blocks still counts against them, or a series of those would never end.
        oversized = {item for item in blocking if item.spec.count_reserved_blocks(item.spec.prompt_count) > spare_count}
        return DetachedReservation(
            sum_blocks(reserving, _count_reserved_blocks) - sum_blocks(attached, _count_reserved_blocks),
            capacity - sum_blocks(reserving - oversized, _count_reserved_blocks),
            _count_blocking_tokens(attached, spare_count) // 2,
        )

    def list_running_prefixes(self) -> list[RunningPrefix]:
        attempts = filter(can_share_prefix, self.attempts.values())
        return [item.request.running_prefix for item in attempts if item.request.running_prefix is not None]

    def list_prefills(self) -> list[Prefill]:
        now, position_time_s = self._clock.now(), self.batcher.position_time_s
        preceding_counts = self.batcher.count_preceding_positions()
        return [
            Prefill(
                attempt_id,
                compute_effective_deadline(attempt, position_time_s) - now,
                attempt.expected_count if attempt.is_queued else 0,
                attempt.unopened_count is None and not is_waiting_for_base(attempt),
                now - attempt.waiting_since,
                attempt.unopened_count == 0,
                attempt.spec.input_count - attempt.start_position if attempt.is_queued else 0,
                preceding_counts.get(attempt, 0),
                attempt.priority,
                attempt.is_replay,
                max(attempt.fetch_times.values(), default=0.0),
                attempt.deferred_count if attempt.is_queued else 0,
                attempt.is_detached,
            )
            for attempt_id, attempt in self.attempts.items()
            if not attempt.has_token
        ]

    def list_idle_attempts(self) -> list[str]:
        """Return the ids of the attempts that neither advance nor wait for work that does (I9)."""
        now, active = self._clock.now(), self.batcher.collect_active_attempts()
        opening = (attempt for attempt in self.attempts.values() if attempt.unopened_count)
        active.update(attempt for attempt in opening if now - attempt.fetched_at < MAX_FETCH_SILENCE_S)
        if active:
            active.update(self._waiting)
        return [attempt_id for attempt_id, attempt in self.attempts.items() if attempt not in active]

    def grant_credits(self, entry: ActorAddress, credits: Credits) -> None:
        preemptible_ids, detached_ids = set(credits.preemptible_ids), set(credits.detached_ids)
        for attempt_id, token_limit in credits.token_limits.items():
            if reader := self.reader_table.readers.get(attempt_id):
                priority = credits.priorities.get(attempt_id, Priority.DEFAULT)
                reader.is_detached = attempt_id in detached_ids
                self._renew_reader(reader, token_limit, priority, attempt_id in preemptible_ids)
            else:
                self.report_end(entry, attempt_id, EndReason.EXPIRED)
        self._start_waiting_attempts()
        self.batcher.send_batches()

    def close_attempt(self, entry: ActorAddress, message: CloseAttempt) -> None:
        """The attempt continues if it has another reader, or if it awaits one."""
        attempt_id = message.attempt_id
        if reader := self.reader_table.readers.get(attempt_id):
            attempt, attempt_id = reader.attempt, reader.attempt.spec.attempt_id
            self.reader_table.remove_reader(reader, self._clock.now())
            if not attempt.is_closed and (attempt.readers or message.is_handover):
                return
            if not attempt.is_closed:
                self._remove_attempt(attempt, is_finished=message.is_finished)
                self._start_waiting_attempts()
            self.reader_table.forget_attempt(attempt)
        self._archive.remove_attempt(attempt_id)
        if message.is_finished:  # A repeated `CloseSequence` makes the last stage discard the attempt's tokens.
            wiring = self._wiring
            self._actor.send(wiring.members[-1], CloseSequence(wiring.pipeline, wiring.epoch, attempt_id, True))

    def set_standbys(self, entry: ActorAddress, message: SetStandbys) -> None:
        if (reader := self.reader_table.readers.get(message.attempt_id)) and not reader.attempt.is_closed:
            wiring, spec = self._wiring, reader.attempt.spec
            spec.copy_targets = message.copy_targets
            self._broadcast(SetCopyTargets(wiring.pipeline, wiring.epoch, spec.attempt_id, message.copy_targets))

    def handle_opened(self, sender: ActorAddress, message: SequenceOpened) -> None:
        attempt = self.attempts.get(message.attempt_id)
        if attempt is None or not attempt.unopened_count or sender in attempt.opened_stages:
            return
        attempt.opened_stages.add(sender)
        block_count, row_count = attempt.stored_prefix or (message.block_count, message.row_count)
        row_count = min(row_count, message.row_count) if block_count == message.block_count else 0
        attempt.stored_prefix = min(block_count, message.block_count), row_count
        if message.inherited_count is not None:
            attempt.inherited_count = min(attempt.inherited_count, message.inherited_count)
        attempt.unopened_count -= 1
        attempt.fetch_times.pop(sender, None)
        if not attempt.unopened_count:
            position = attempt.stored_prefix[0] * BLOCK_POSITIONS + row_count
            attempt.start_position = attempt.sent_position = attempt.processed_position = position
            attempt.shared_count = min(attempt.shared_count, position)
            input_s = attempt.remaining_count * self.batcher.position_time_s
            attempt.setup_s = self._clock.now() - attempt.started_at + input_s
            own_count = int(max(0, position - attempt.inherited_count * BLOCK_POSITIONS))
            for reader in attempt.readers:
                self._actor.send(
                    reader.entry, PrefixReused(reader.attempt_id, position, own_count, attempt.is_overlapping)
                )
            self.batcher.add_input(attempt)
            self._start_followers()
            self.batcher.send_batches()

    def handle_fetch_progress(self, sender: ActorAddress, message: FetchProgress) -> None:
        """Blocks beyond another stage's prefix are computed again, so the attempt does not wait for their fetch."""
        attempt = self.attempts.get(message.attempt_id)
        if attempt is None or sender in attempt.opened_stages:
            return
        attempt.fetched_at, attempt.fetch_times[sender] = self._clock.now(), message.remaining_s
        if attempt.stored_prefix is not None and message.block_count > attempt.stored_prefix[0]:
            opened = SequenceOpened(message.pipeline, message.epoch, message.attempt_id, message.block_count, 0)
            self.handle_opened(sender, opened)

    def handle_failed(self, sender: ActorAddress, message: SequenceFailed) -> None:
        if attempt := self.attempts.get(message.attempt_id):
            self._end_attempt(attempt, message.reason, message.positions)
            self._start_waiting_attempts()

    def handle_batch(self, sender: ActorAddress, message: BatchFinished) -> None:
        if message.epoch != self._wiring.epoch:
            return
        batcher, now = self.batcher, self._clock.now()
        batcher.finish_batch(message.number, now)
        has_new_block = has_first_token = False
        drafted: dict[HeadAttempt, None] = {}  # Each may have several tokens.
        for attempt_id, index, token_id, logprobs in message.tokens:
            if (attempt := self.attempts.get(attempt_id)) is None:
                continue
            for reader in attempt.readers:
                self.outbox.add_token(reader.entry, (reader.attempt_id, index, token_id, logprobs))
            record_token(attempt, token_id, logprobs)
            if not attempt.has_token:
                attempt.has_token, attempt.first_token_at, has_first_token = True, now, True
                self._announce_prefix(attempt)
            if attempt.draft_ids:
                drafted[attempt] = None
            if token_id is None or index + 1 >= attempt.spec.sampling.max_tokens:
                attempt.has_end_token = token_id is None
                self._remove_attempt(attempt, is_finished=True)
                self._start_waiting_attempts()
                continue
            attempt.next_token_id, attempt.is_held = token_id, index + 1 >= attempt.token_limit
            if not (attempt.is_held or attempt.draft_ids):
                batcher.add_token(attempt)
            has_new_block |= attempt.position_count % BLOCK_POSITIONS == 1
        for attempt in drafted:
            batcher.drafts.finish_lap(attempt)
            if not (attempt.is_held or attempt.is_closed):
                batcher.add_token(attempt)
        if has_new_block:
            self._preempt_for_growth()
        self._start_followers()
        batcher.send_batches()
        # Prompts have their own connections, so they advance while that of the tokens awaits a retransmission.
        if message.tokens or not batcher.has_overdue_tokens(now):
            self.outbox.report_progress(now, is_urgent=has_first_token)

    def check_deadlines(self) -> None:
        now, batcher = self._clock.now(), self.batcher
        for attempt in [item for item in self.attempts.values() if now - item.renewed_at > CREDIT_TIMEOUT_S]:
            attempt.token_limit, attempt.is_preemptible, attempt.is_reservation_deferred = 0, True, False
            if now - attempt.renewed_at > MAX_TOKEN_WAIT_S or not attempt.readers:
                self._end_attempt(attempt, EndReason.EXPIRED)
        for reader in list(self.reader_table.readers.values()):
            if reader.attempt.renewed_at - reader.renewed_at > CREDIT_TIMEOUT_S:  # Another reader has replaced it.
                self.reader_table.remove_reader(reader, now)
                self.report_end(reader.entry, reader.attempt_id, EndReason.EXPIRED)
        self.reader_table.forget_finished_attempts(now - CREDIT_TIMEOUT_S)
        if batcher.in_flight:
            number, oldest = next(iter(batcher.in_flight.items()))
            position_count = sum(sent.position_count for sent in batcher.in_flight.values())
            work_s = batcher.token_time_s + batcher.cost.predict_round_trip(0, position_count)
            work_s += batcher.drafts.threshold.predict_delay()
            if now - oldest.sent_at > MAX_TOKEN_WAIT_S + LOST_BATCH_FACTOR * work_s:
                batcher.finish_batch(number, now)
                for attempt in oldest.attempts:
                    self._end_attempt(attempt, EndReason.STALLED)
        self._mark_overdue_attempts(now)
        self._preempt_for_copies()
        self._start_waiting_attempts()

    def end_attempts(self) -> None:
        """The entry nodes learn of it from the next status."""
        self.outbox.flush_tokens()
        for attempt in list(self.attempts.values()):
            self._remove_attempt(attempt)

    def remove_entry(self, entry: ActorAddress) -> None:
        """The attempts of a lost entry node continue, for the nodes that take its requests over."""
        for reader in [reader for reader in self.reader_table.readers.values() if reader.entry == entry]:
            self.reader_table.remove_reader(reader, self._clock.now())
        self._start_waiting_attempts()

    def report_end(
        self, entry: ActorAddress, attempt_id: str, reason: EndReason, positions: PositionRange = (0, 1)
    ) -> None:
        self.outbox.flush_tokens(entry)
        self._actor.send(entry, AttemptEnded(attempt_id, reason, positions))

    def _renew_reader(self, reader: Reader, token_limit: int, priority: Priority, is_preemptible: bool) -> None:
        attempt, now, old_priority = reader.attempt, self._clock.now(), reader.attempt.priority
        reader.renewed_at, reader.priority, reader.is_preemptible = now, priority, is_preemptible
        attempt.merge_credits(now)
        if attempt.priority is not old_priority:
            self.batcher.update_plan()
        # A reader that is short of CPU time lowers its limit.
        attempt.token_limit = token_limit if len(attempt.readers) == 1 else max(token_limit, attempt.token_limit)
        if attempt.is_held and not attempt.is_closed and attempt.output_count < attempt.token_limit:
            attempt.is_held = False
            self.batcher.add_token(attempt)

    def _can_admit(self, attempt: HeadAttempt, limits: AdmissionLimits) -> bool:
        """The positions that it shares with its base are its own work, and no backlog."""
        backlog_count = sum(item.expected_count for item in self.attempts.values() if item.is_queued)
        if (base := attempt.base) is not None and base.is_queued:
            backlog_count -= min(base.expected_count, max(0, attempt.shared_count - base.processed_position))
        block_count = attempt.reserved_block_count - attempt.shared_count // BLOCK_POSITIONS
        free_count = self.count_free_blocks() + self.compute_detached_reservation().count_backfill_blocks(
            attempt.reserved_block_count, attempt.spec.sampling.max_tokens, attempt.priority
        )
        has_blocks = can_admit_blocks(self.batcher.cost, free_count, block_count, attempt.priority)
        sequence_count = sum(item.priority >= attempt.priority for item in self.attempts.values())
        return has_blocks and backlog_count <= limits.backlog_count and sequence_count <= limits.sequence_count

    def _mark_overdue_attempts(self, now: float) -> None:
        """Only a higher class makes the mark necessary. Without one, it would reorder the inputs of one class."""
        top_priority = max((attempt.priority for attempt in self.attempts.values()), default=Priority.BATCH)
        for attempt in self.attempts.values():
            if (
                attempt.priority < top_priority
                and attempt.is_replay
                and not (attempt.has_token or attempt.is_preemptible)
            ):
                attempt.is_overdue = now - attempt.waiting_since > MAX_QUEUE_TIME_S

    def _start_followers(self) -> None:
        if self._waiting and any(attempt.base is not None for attempt in self._waiting):
            self._start_waiting_attempts()

    def _assign_detached_reservation(self) -> None:
        """Each entry node requests one for its oldest detached attempt. Their sum could exceed the capacity.

        So one attempt has it until it ends, and the others follow in the order of their opening.
        """
        detached = (item for item in self.attempts.values() if item.is_detached)
        candidates = [item for item in detached if item.is_reservation_deferred or not item.is_preemptible]
        if self._reserving_attempt not in candidates:
            self._reserving_attempt = next(iter(candidates), None)
        for attempt in candidates:
            attempt.is_preemptible = attempt.is_reservation_deferred = attempt is not self._reserving_attempt

    def _start_waiting_attempts(self) -> None:
        self._assign_detached_reservation()
        while self._waiting:
            if (attempt := self._choose_waiting_attempt()) is None:
                return
            # Another may have started its prefix meanwhile.
            find_base(attempt, self._prefix_order, must_be_started=True)
            if is_waiting_for_base(attempt):
                continue
            if not self._has_room(attempt):
                if (victim := self._choose_victim(attempt)) is None:
                    return
                self._end_attempt(victim, EndReason.PREEMPTED)
                continue
            attempt.is_overlapping = is_overlapping_retry(attempt, self.attempts.values(), self._clock.now())
            self._waiting.remove(attempt)
            wiring, cost = self._wiring, self.batcher.cost
            attempt.unopened_count, attempt.started_at = len(wiring.members), self._clock.now()
            spec = attempt.spec
            position_time_s = cost.estimate_position_time(self.batcher.stream_count, spec.input_count / 2)
            self._broadcast(OpenSequence(wiring.pipeline, wiring.epoch, spec, position_time_s, cost.ring_time_s))

    def _choose_waiting_attempt(self) -> HeadAttempt | None:
        candidates = [item for item in self._waiting if not is_waiting_for_base(item)]
        return min(
            list_startable_attempts(candidates, self.attempts.values(), self._clock.now()),
            key=lambda item: (
                item.is_preemptible,
                item.is_detached,
                item.waiting_since + CLASS_OFFSETS_S[item.input_priority],
            ),
            default=None,
        )

    def _has_room(self, attempt: HeadAttempt) -> bool:
        """No attempt starts that `_preempt_for_copies` would end (S8)."""
        attempts = [attempt, *self._list_running_attempts()]
        has_blocks = len(attempts) == 1 or (
            sum_blocks(set(attempts), _count_reserved_blocks) <= self.batcher.cost.kv_capacity
            and not self._evicts_needed_copies(attempts)
        )
        return has_blocks and len(self.attempts) - len(self._waiting) < self._max_running_count

    def _evicts_needed_copies(self, attempts: list[HeadAttempt]) -> bool:
        """Return whether the preemptible `attempts` displace KV copies without which the others would resume late.

        Only the blocks that they have filled count, so `_preempt_for_copies` repeats the check as they grow.
        """
        reserved_counts = [item.reserved_block_count for item in attempts if not item.is_preemptible]
        filled_count = sum(_count_filled_blocks(item) for item in attempts if item.is_preemptible)
        if not (reserved_counts and filled_count):
            return False
        cost, reserved_count = self.batcher.cost, sum(reserved_counts)
        is_replay_late = reserved_count > count_replayable_blocks(cost, max(reserved_counts))
        return is_replay_late and reserved_count + filled_count > cost.kv_capacity / 2

    def _preempt_for_growth(self) -> None:
        """If the attempts outgrow the capacity, end the lowest class and then the newest, so the oldest finishes.

        An attempt starts only if every reservation fits, so a whole reserve is decoded before this recurs.
        """
        running = self._list_running_attempts()
        while len(running) > 1 and sum_blocks(set(running), _count_filled_blocks) > self.batcher.cost.kv_capacity:
            running.remove(
                victim := max(running, key=lambda item: (item.is_preemptible, -item.priority, item.started_at))
            )
            self._end_attempt(victim, EndReason.PREEMPTED)

    def _preempt_for_copies(self) -> None:
        while self._evicts_needed_copies(running := self._list_running_attempts()):
            self._end_attempt(next(item for item in reversed(running) if item.is_preemptible), EndReason.PREEMPTED)

    def _list_running_attempts(self) -> list[HeadAttempt]:
        return [attempt for attempt in self.attempts.values() if attempt.unopened_count is not None]

    def _choose_victim(self, waiting: HeadAttempt) -> HeadAttempt | None:
        """Preemptible attempts yield at once. Others take turns only to keep the promise of a token in 30 s.

        Admission reserves KV, so that happens only after a fault, or if many outputs outgrow their reserves.
        """
        if waiting.is_preemptible:
            return None
        running, now = self._list_running_attempts(), self._clock.now()
        victims = [attempt for attempt in running if attempt.is_preemptible]
        if not victims and waiting.priority is not Priority.BATCH:
            victims = [item for item in running if item.priority is Priority.BATCH and has_finished_turn(item, now)]
        if not (victims or waiting.is_detached):
            position_time_s = self.batcher.cost.estimate_position_time(len(running) - 1, waiting.remaining_count / 2)
            victims = list_turn_victims(waiting, self._waiting, running, position_time_s, now)
        return min(victims, key=lambda attempt: attempt.priority, default=None)

    def _end_attempt(self, attempt: HeadAttempt, reason: EndReason, positions: PositionRange | None = None) -> None:
        if not attempt.is_closed:
            positions = positions or (attempt.processed_position, attempt.processed_position + 1)
            for reader in attempt.readers:
                self.report_end(reader.entry, reader.attempt_id, reason, positions)
            self._remove_attempt(attempt)

    def _remove_attempt(self, attempt: HeadAttempt, *, is_finished: bool = False) -> None:
        spec, wiring, attempt.is_closed = attempt.spec, self._wiring, True
        del self.attempts[spec.attempt_id]
        self._prefix_order.remove_attempt(attempt)
        remove_base(attempt, self.attempts.values())
        if is_finished and attempt.has_token:  # Its lifetime starts now, and its standbys may have changed.
            self._announce_prefix(attempt)
        self._archive.add_attempt(attempt)
        self.reader_table.close_attempt(attempt, self._clock.now(), is_finished=is_finished)
        self.batcher.remove_attempt(attempt)
        if attempt.unopened_count is None:
            self._waiting.remove(attempt)
        else:
            self._broadcast(CloseSequence(wiring.pipeline, wiring.epoch, spec.attempt_id, is_finished))

    def _announce_prefix(self, attempt: HeadAttempt) -> None:
        if (prefix := attempt.request.prefix) is not None:
            if is_costly_replay(attempt.position_count, self.batcher.position_time_s):
                spec = attempt.spec
                prefix = msgspec.structs.replace(prefix, standbys=tuple(spec.copy_targets), request_id=spec.request_id)
            self.prefixes.append(prefix)

    def _broadcast(self, message: EpochMessage) -> None:
        for member in self._wiring.members:
            self._actor.send(member, message)
