"""Chooses a stage's next forward pass (S2).

Short replays precede prompt chunks, and each kind runs in its order of arrival. While tokens wait too, each kind gets
no more than its share of the stage.
"""

from collections import deque
from dataclasses import dataclass, field

from stagewire.pipeline.cost import REPLAY_SHARE, PassCost
from stagewire.pipeline.execution.forward_pass import WorkItem

# The process works while the device runs, and the busier one delays tokens. They need less of the process's time.
PROCESS_TIME_WEIGHT = 2 / 3


@dataclass(slots=True)
class _InputQueue:
    items: deque[WorkItem] = field(default_factory=deque)
    # The decode time that these inputs have not yet matched with their share. It is predicted time, so that a
    # suspension of the process charges nobody.
    credit_s: float = 0.0


class WorkQueue:
    def __init__(self) -> None:
        self.work_count = 0
        self.sending_s = 0.0  # For one position.
        self._tokens: deque[WorkItem] = deque()
        self._inputs = self._replays, self._chunks = _InputQueue(), _InputQueue()
        self._credited_count: int | None = None  # Another pass of this many tokens would leave each credit as it is.

    def add_work(self, work: WorkItem) -> None:
        self.work_count += 1
        if work.batch.prefill_share:
            self._chunks.items.append(work)
        else:
            (self._replays.items if work.position_count else self._tokens).append(work)

    def take_items(self, cost: PassCost) -> list[WorkItem]:
        inputs = self._replays if self._replays.items else self._chunks
        if not self._tokens:  # One chunk at a time stays in the CPU's cache, and reaches the next stage soonest.
            inputs.credit_s, self._credited_count = max(inputs.credit_s, 0.0), None
            items = [inputs.items.popleft()]
        elif not inputs.items or inputs.credit_s <= 0:
            items = [work := self._tokens.popleft()]
            if work.token_count != self._credited_count:
                duration_s = _predict_work(cost, work)
                for queue in self._inputs:
                    queue.credit_s = min(queue.credit_s, 0.0) + duration_s
                is_full = self._replays.credit_s == self._chunks.credit_s == duration_s
                self._credited_count = work.token_count if is_full else None
        else:
            items, self._credited_count = [], None
            while inputs.items and inputs.credit_s > 0:
                items.append(work := inputs.items.popleft())
                process_s = 2 * work.position_count * self.sending_s  # Receiving takes as long as sending.
                duration_s = max(_predict_work(cost, work), PROCESS_TIME_WEIGHT * process_s)
                share = work.batch.prefill_share or REPLAY_SHARE
                inputs.credit_s -= duration_s * (1 - share) / share
        self.work_count -= len(items)
        return items

    def take_all(self) -> list[WorkItem]:
        queues, self.work_count = (self._tokens, self._replays.items, self._chunks.items), 0
        return [queue.popleft() for queue in queues for _ in range(len(queue))]


def _predict_work(cost: PassCost, work: WorkItem) -> float:
    return cost.predict_pass(1, work.token_count, work.position_count, work.context_count)
