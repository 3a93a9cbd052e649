"""Chooses a stage's next forward pass (S2).

Micro-batches on the decode lane run by their deadlines, and prompt chunks in the order that stage 0 gave them. While
both kinds wait, the device's time is divided by the share that the chunks carry.
"""

import heapq
import itertools
from collections import deque

from stagewire.pipeline.cost import PassCost
from stagewire.pipeline.execution.forward_pass import Work


class WorkQueue:
    def __init__(self) -> None:
        self.work_count = 0
        self._decode: list[tuple[float, int, Work]] = []
        self._chunks: deque[Work] = deque()
        self._counter = itertools.count()
        self._prefill_credit_s = 0.0  # In predicted time, so that a suspension of the process charges neither kind.

    def add_work(self, work: Work) -> None:
        self.work_count += 1
        if work.batch.prefill_share:
            self._chunks.append(work)
        else:
            heapq.heappush(self._decode, (work.due_at, next(self._counter), work))

    def take_works(self, cost: PassCost) -> list[Work]:
        decode, chunks = self._decode, self._chunks
        self.work_count -= 1
        if not decode:  # One chunk at a time stays in the CPU's cache, and reaches the next stage soonest.
            self._prefill_credit_s = 0.0
            return [chunks.popleft()]
        if not chunks:
            return [heapq.heappop(decode)[2]]
        if self._prefill_credit_s <= 0:
            work, share = heapq.heappop(decode)[2], chunks[-1].batch.prefill_share
            self._prefill_credit_s += _predict_work(cost, work) * share / (1 - share)
            return [work]
        works: list[Work] = []
        while chunks and self._prefill_credit_s > 0:
            works.append(chunks.popleft())
            self._prefill_credit_s -= _predict_work(cost, works[-1])
        self.work_count -= len(works) - 1
        return works

    def take_all(self) -> list[Work]:
        works = [*(work for _, _, work in self._decode), *self._chunks]
        self._decode.clear()
        self._chunks.clear()
        self.work_count = 0
        return works


def _predict_work(cost: PassCost, work: Work) -> float:
    variable_s = work.token_count * cost.token_s + work.position_count * cost.position_s
    return cost.fixed_s + variable_s + work.context_count * cost.context_s
