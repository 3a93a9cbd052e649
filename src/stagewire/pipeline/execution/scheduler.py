"""Chooses a stage's next forward pass: decode first, with a share of device time reserved for prefill."""

import math
from collections import deque
from collections.abc import Sized

from stagewire.config import Config
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.execution.sequence import WorkItem
from stagewire.pipeline.head.prefill_queue import OVERDUE_AGE_S
from stagewire.pipeline.timing import MIN_PASS_TIME_S, choose_batch_size

# While both kinds of work wait, each second of decode earns prefill this many seconds.
PREFILL_RATIO = 0.3
OVERDUE_PREFILL_RATIO = 0.6  # For an interrupted request, or a prompt older than `OVERDUE_AGE_S`.
CRITICAL_PREFILL_RATIO = 3.0  # For an overdue request whose wait would exceed `MAX_TOKEN_WAIT_S` at its current rate.
MAX_TOKEN_WAIT_S = 20.0
MAX_PASS_POSITIONS = 64
MAX_CHARGE_S = 0.5  # For one pass, so that a suspension of the process does not starve prefill afterwards.


class Scheduler:
    def __init__(self, config: Config, sequences: Sized) -> None:
        self._sequences = sequences
        self._config = config
        self._decode_delay_s = config.compute.delay_ms / 1000
        self._prefill_delay_s = config.compute.prefill_delay_ms / 1000
        self._batch_delay_s = config.compute.batch_delay_ms / 1000
        self._urgent: deque[WorkItem] = deque()
        self._decode: deque[WorkItem] = deque()
        self._prefill: deque[WorkItem] = deque()
        self._prefill_credit_s = 0.0
        self._position_count = 0  # Of the latest prefill pass.
        self._position_time_s = math.inf  # Measured in the latest prefill pass.

    def has_work(self) -> bool:
        return bool(self._decode or self._prefill or self._urgent)

    def add_item(self, item: WorkItem) -> None:
        if item.is_decode:
            self._decode.append(item)
        elif item.sequence.spec.is_short_replay(item.activation.reused_block_count):
            self._urgent.append(item)
        else:
            self._prefill.append(item)

    def take_batch(self) -> tuple[list[WorkItem], float]:
        """Return waiting items of one kind, and the configured duration of their pass in seconds."""
        decode, prefill = self._decode, self._prefill
        if decode and not self._urgent and not (prefill and self._prefill_credit_s > 0):
            if not self._batch_delay_s:
                return [decode.popleft()], self._decode_delay_s
            batch = _take_items(decode, choose_batch_size(self._config, len(self._sequences)))
            return batch, self._batch_delay_s + len(batch) * self._decode_delay_s
        batch = self._take_chunks()
        return batch, self._batch_delay_s + self._position_count * self._prefill_delay_s

    def charge_pass(self, is_decode: bool, started_at: float, now: float) -> None:
        """Account for a finished pass. Only time during which the other kind of work waited counts."""
        elapsed_s = now - started_at
        if not is_decode:
            self._position_time_s = max(elapsed_s, MIN_PASS_TIME_S) / self._position_count
        if not self._prefill:
            self._prefill_credit_s = max(self._prefill_credit_s, MIN_PASS_TIME_S) if is_decode else 0.0
        elif is_decode:
            ratio = _choose_prefill_ratio(self._prefill[0], now)
            self._prefill_credit_s = min(self._prefill_credit_s, 0.0) + max(elapsed_s, MIN_PASS_TIME_S) * ratio
        elif self._decode:
            self._prefill_credit_s -= min(max(elapsed_s, MIN_PASS_TIME_S), MAX_CHARGE_S)
        else:
            self._prefill_credit_s = 0.0

    def take_all(self) -> list[WorkItem]:
        queues = self._urgent, self._decode, self._prefill
        return [item for queue in queues for item in _take_items(queue, len(queue))]

    def _take_chunks(self) -> list[WorkItem]:
        queue = self._urgent or self._prefill
        if self._batch_delay_s or self._urgent:
            position_limit: float = MAX_PASS_POSITIONS
        elif self._decode:  # Spend the credit in one pass, whose outputs are then sent during the next decode pass.
            position_limit = min(self._prefill_credit_s / self._position_time_s, MAX_PASS_POSITIONS)
        else:  # One chunk at a time stays in the CPU's cache, and reaches the next stage soonest.
            position_limit = 1
        batch: list[WorkItem] = []
        self._position_count = 0
        while queue and (not batch or self._position_count < position_limit):
            batch.append(item := queue.popleft())
            self._position_count += len(item.activation.token_ids)
        return batch


def _choose_prefill_ratio(item: WorkItem, now: float) -> float:
    sequence, position = item.sequence, item.next_position
    elapsed_s = now - sequence.opened_at
    waited_s = sequence.spec.waited_s + elapsed_s
    if waited_s <= OVERDUE_AGE_S:
        return OVERDUE_PREFILL_RATIO if sequence.spec.is_resumed else PREFILL_RATIO
    computed_count = position - item.activation.reused_block_count * BLOCK_POSITIONS
    remaining_s = elapsed_s / computed_count * (sequence.input_count - position)
    return CRITICAL_PREFILL_RATIO if waited_s + remaining_s > MAX_TOKEN_WAIT_S else OVERDUE_PREFILL_RATIO


def _take_items(queue: deque[WorkItem], max_count: int) -> list[WorkItem]:
    return [queue.popleft() for _ in range(min(max_count, len(queue)))]
