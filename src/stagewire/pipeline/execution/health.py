"""Decides whether a failed or hung pass is the fault of the stage or of a request (S6)."""

import asyncio
from collections.abc import Callable
from copy import copy

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S, PassCost
from stagewire.pipeline.execution.cost_model import correct_pass_cost, expire_pass_cost, predict_pass
from stagewire.pipeline.execution.forward_pass import ForwardPass, WorkItem
from stagewire.pipeline.execution.probes import load_model, measure_cost, measure_prefill, run_probe
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.messages import EndReason, PositionRange
from stagewire.transport.event_log import RateLimitedLog

OVERDUE_FACTOR = 4  # A pass that takes this multiple of its predicted time is no longer progress, so streams move.
HANG_FACTOR = 20  # At this multiple it is abandoned.
MIN_HANG_TIMEOUT_S = 3.0  # Any process can lose a few seconds to its machine.
CHECK_INTERVAL_S = 0.5
RETRY_INTERVAL_S = 1.0
MAX_MEASUREMENT_INTERVAL_S = 600.0
MAX_MEASUREMENT_SHARE = 1 / 200  # Of the device's time.


class StageHealth:
    """A stage has failed only if a known-good pass raises or hangs too. `set_failure` receives the reason, or None.

    An abandoned pass may still be running, so the known-good pass that follows it uses a newly loaded model.
    """

    def __init__(self, context: StageContext, worker: Worker, set_failure: Callable[[str | None], None]) -> None:
        self.stage_index: int | None = None  # Whose weights are loaded.
        self._context = context
        self._clock = context.environment.clock
        self._worker = worker
        self._set_failure = set_failure
        self._log = RateLimitedLog(context.environment)
        self._check_task: asyncio.Task[None] | None = None
        self._measurement_task: asyncio.Task[None] | None = None
        self._load_time_s = 0.0
        self._initial_cost = PassCost()
        self._watched: ForwardPass | asyncio.Task[None] | None = None
        self._watched_s = 0.0  # Counted in timer intervals, which leaves out a suspension of the process.
        context.actor.call_every(CHECK_INTERVAL_S, self._check_progress)

    @property
    def is_stalled(self) -> bool:
        worker = self._worker
        if worker.running is None or worker.loaded is None:
            return worker.loaded is None
        allowed_s = OVERDUE_FACTOR * (predict_pass(worker.cost, worker.running) + worker.statistics.overhead_s)
        return self._clock.now() - worker.running.started_at > allowed_s + NOTICEABLE_DELAY_S / 2

    async def load_model(self, stage_index: int) -> None:
        """Load and measure the weights of `stage_index`. Raise the error of the load or of a known-good pass."""
        if stage_index != self.stage_index or self._check_task is not None:
            self._cancel_check()
            self.stage_index = None
            self._worker.unload_model()
            await self._replace_model(stage_index)
            self.stage_index = stage_index
            self._finish_check()

    def handle_error(self, work: WorkItem) -> None:
        self._log.count_event("model_failed", error=type(work.error).__name__)
        self._add_suspects([work])
        if self._check_task is None:
            self._start_check()

    def _add_suspects(self, items: list[WorkItem]) -> None:
        ranges: dict[str, PositionRange] = {}
        for attempt_id, position, count, _ in (segment for work in items for segment in work.batch.segments):
            ranges[attempt_id] = ranges.get(attempt_id, (position,))[0], position + count
        reason = EndReason.MODEL_ERROR if len(ranges) == 1 else EndReason.BATCH_ERROR
        for attempt_id, positions in ranges.items():
            self._worker.suspects.setdefault(attempt_id, (reason, positions))

    def _check_progress(self) -> None:
        worker = self._worker
        if not worker.sequences:
            expire_pass_cost(worker.cost, self._initial_cost, CHECK_INTERVAL_S)
        watched = worker.running if worker.loaded is not None else self._check_task
        self._watched_s = self._watched_s + CHECK_INTERVAL_S if watched is self._watched else 0.0
        self._watched = watched
        if watched is None:
            return
        if not isinstance(watched, ForwardPass):
            if self._watched_s >= max(MIN_HANG_TIMEOUT_S, OVERDUE_FACTOR * self._load_time_s):
                self._report_failure("its forward pass does not return")
            return
        timeouts = HANG_FACTOR * predict_pass(worker.cost, watched), 2 * worker.longest_abandoned_pass_s
        if self._watched_s >= max(MIN_HANG_TIMEOUT_S, *timeouts):
            self._log.count_event("model_hung")
            self._add_suspects([] if worker.is_probing else watched.items)
            worker.unload_model()
            self._start_check()

    def _start_check(self) -> None:
        self._cancel_check()
        self._check_task = self._context.actor.spawn_critical_task(self._check_model())

    def _cancel_check(self) -> None:
        for task in (self._check_task, self._measurement_task):
            if task is not None:
                task.cancel()
        self._check_task = self._measurement_task = None

    async def _check_model(self) -> None:
        """Repeat the known-good passes until they succeed."""
        assert self.stage_index is not None
        while True:
            try:
                if (loaded := self._worker.loaded) is None:
                    await self._replace_model(self.stage_index)
                else:
                    await run_probe(self._worker, loaded, 2)
                    await run_probe(self._worker, loaded, 0)
                break
            except Exception as error:  # Its text could quote a prompt.
                self._report_failure(f"its forward pass raises {type(error).__name__}")
                await asyncio.sleep(RETRY_INTERVAL_S)
        self._finish_check()

    def _finish_check(self) -> None:
        self._check_task, self._measurement_task = None, self._context.actor.spawn_task(self._repeat_measurement())
        self._set_failure(None)
        self._end_suspects(None)

    async def _repeat_measurement(self) -> None:
        """Time known-good passes ever more rarely, because other processes may have slowed the earlier ones."""
        interval_s, previous = RETRY_INTERVAL_S, (self._worker.cost.fixed_s, self._worker.cost.position_s)
        while True:
            await asyncio.sleep(interval_s)
            loaded = self._worker.loaded
            assert loaded is not None
            try:
                times = await measure_prefill(self._worker, loaded)
            except Exception:
                self._measurement_task = None
                self._start_check()
                return
            correct_pass_cost(self._worker.cost, *map(min, times, previous))  # Noise only lengthens a pass.
            min_interval_s = BLOCK_POSITIONS * sum(times) / MAX_MEASUREMENT_SHARE
            interval_s, previous = max(min(2 * interval_s, MAX_MEASUREMENT_INTERVAL_S), min_interval_s), times

    async def _replace_model(self, stage_index: int) -> None:
        context, worker, started_at = self._context, self._worker, self._clock.now()
        loaded = await load_model(context.backend, stage_index, context.config.model.stage_count)
        worker.cost = await measure_cost(worker, loaded, context.backend.max_context_tokens)
        self._initial_cost = copy(worker.cost)
        worker.loaded, self._load_time_s = loaded, self._clock.now() - started_at

    def _report_failure(self, failure: str) -> None:
        self._set_failure(failure)
        self._end_suspects(EndReason.NOT_READY)

    def _end_suspects(self, reason: EndReason | None) -> None:
        suspects, self._worker.suspects = self._worker.suspects, {}
        for attempt_id, (own_reason, positions) in suspects.items():
            self._worker.fail_sequence(attempt_id, reason or own_reason, positions)
