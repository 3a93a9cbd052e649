"""Runs the draft model on its own thread, so that the event loop and the stage never wait for it."""

import itertools
import queue
import threading
import time
from collections import deque
from collections.abc import Callable, Sequence
from concurrent.futures import Future
from dataclasses import dataclass
from functools import partial

from stagewire.model.interface import SamplingParams
from stagewire.model.llama.drafting.acceptance import AcceptanceTable
from stagewire.model.llama.drafting.context import DraftContext
from stagewire.model.llama.drafting.draft_model import DraftModel
from stagewire.model.llama.load_monitor import write_event
from stagewire.model.llama.stage import StageActivity
from stagewire.model.suffix_drafts import SuffixMatcher

CHUNK_ROWS = 64  # Of one pass that catches up. A request with more pending tokens gets only suffix drafts.
IDLE_DELAY_S = 0.002  # A stage with queued work starts its next pass sooner.
BUSY_SHARE = 1 / 8  # Of the time, for catching up beside a stage that is never idle.
MIN_REPEAT_PROBABILITY = 0.1  # A repeated token costs one row of a step, and can save a whole step.
PROBE_SHARE = 1 / 128  # Of the time, for steps that do not pay. They keep the rates and the step time current.
_TIMED_STEP_COUNT = 4  # The quickest of them is the estimate, which no single stall can raise.
_AVERAGE_WEIGHT = 1 / 8


class LlamaDraftSequence:
    """A `DraftSequence`. The event loop only reads `context`."""

    def __init__(self, drafter: "LlamaDrafter", token_ids: Sequence[int]) -> None:
        self.context: DraftContext | None = None  # None again after `close` or an error.
        self.lap_s = self.lap_tokens = 0.0  # Averages.
        self._drafter = drafter
        self._token_count = len(token_ids)
        self._suffix_matcher = SuffixMatcher(token_ids)
        self._requested_at: float | None = None

    def request_drafts(self, new_ids: Sequence[int], max_count: int, min_probability: float) -> Future[list[int]]:
        self._token_count += len(new_ids)
        previous_at, self._requested_at = self._requested_at, time.monotonic()
        if previous_at is not None:
            self.lap_s += _AVERAGE_WEIGHT * (self._requested_at - previous_at - self.lap_s)
            self.lap_tokens += _AVERAGE_WEIGHT * (len(new_ids) - self.lap_tokens)
        job, context = _Job(self, Future(), max_count, min_probability), self.context
        self._suffix_matcher.append_tokens(new_ids)
        if max_count > 0:
            job.suffix_ids = self._suffix_matcher.propose_drafts(max_count, min_probability)
            job.repeated_ids = self._suffix_matcher.propose_drafts(max_count - 1, MIN_REPEAT_PROBABILITY)
        if max_count <= 0 or self._token_count - (context.processed_count if context else 0) > CHUNK_ROWS:
            job.finish()
        self._drafter.submit_request(job, list(new_ids))
        return job.result

    def close(self) -> None:
        self._drafter.close_sequence(self)


@dataclass(eq=False)
class _Job:
    sequence: LlamaDraftSequence
    result: Future[list[int]]
    max_count: int
    min_probability: float
    suffix_ids: Sequence[int] = ()  # The drafts if no step runs.
    repeated_ids: Sequence[int] = ()  # The first step checks them all.

    def finish(self, draft_ids: list[int] | None = None) -> None:
        if not self.result.done() and self.result.set_running_or_notify_cancel():
            self.result.set_result(list(self.suffix_ids) if draft_ids is None else draft_ids)


class LlamaDrafter:
    """Each step serves all open requests, and a request ends as soon as its own drafts are complete.

    A sequence is processed only after drafts were requested for it, so it costs nothing on a pipeline that wants none.
    """

    def __init__(self, model: DraftModel, activity: StageActivity) -> None:
        self._model = model
        self._activity = activity
        self._commands: queue.SimpleQueue[Callable[[], None] | None] = queue.SimpleQueue()
        self._is_stopped = False
        self._is_late = False  # A request was cancelled during the thread's present work, which may never end.
        # Only the thread uses the remaining attributes.
        self._acceptance = AcceptanceTable()
        self._contexts: dict[LlamaDraftSequence, DraftContext] = {}
        self._jobs: dict[LlamaDraftSequence, _Job] = {}
        self._lagging: dict[LlamaDraftSequence, None] = {}  # In the order in which they catch up.
        self._step_times_s = deque([0.0], _TIMED_STEP_COUNT)
        self._probe_due_at = 0.0
        self._chunk_due_at = 0.0
        threading.Thread(target=self._run_commands, name="drafter", daemon=True).start()

    def open_sequence(
        self, sampling: SamplingParams, token_ids: Sequence[int], prompt_count: int
    ) -> LlamaDraftSequence:
        sequence = LlamaDraftSequence(self, token_ids)
        self._submit_command(partial(self._open_context, sequence, sampling, token_ids[:], prompt_count))
        return sequence

    def submit_request(self, job: _Job, new_ids: list[int]) -> None:
        if self._is_stopped or self._is_late:
            job.finish()
        job.result.add_done_callback(self._handle_result)
        self._submit_command(partial(self._start_job, job, new_ids))

    def close_sequence(self, sequence: LlamaDraftSequence) -> None:
        self._submit_command(partial(self._close_context, sequence))

    def stop(self) -> None:
        """End the thread, which refers to the weights."""
        self._is_stopped = True
        self._commands.put(None)

    def _handle_result(self, result: Future[list[int]]) -> None:
        if result.cancelled():
            self._is_late = True

    def _submit_command(self, command: Callable[[], None]) -> None:
        if not self._is_stopped:
            self._commands.put(command)

    def _run_commands(self) -> None:
        timeout_s: float | None = None
        while True:
            try:
                if not self._run_next_work(timeout_s):
                    break
                has_work = self._jobs or (self._lagging and self._may_catch_up())
                timeout_s = 0.0 if has_work else IDLE_DELAY_S if self._lagging else None
            except Exception as error:
                write_event("draft_model_failed", detail=type(error).__name__)
                for sequence in list(self._jobs or self._lagging):
                    self._close_context(sequence)
        for sequence in list(self._contexts):
            self._close_context(sequence)

    def _run_next_work(self, timeout_s: float | None) -> bool:
        """Return False after `stop`."""
        try:
            command = self._commands.get(timeout=timeout_s)
        except queue.Empty:
            command = self._run_step if self._jobs else self._catch_up
        if command is not None:
            self._is_late = False
            command()
        return command is not None

    def _open_context(
        self, sequence: LlamaDraftSequence, sampling: SamplingParams, token_ids: Sequence[int], prompt_count: int
    ) -> None:
        sequence.context = self._contexts[sequence] = DraftContext(sampling, token_ids, prompt_count, self._acceptance)

    def _close_context(self, sequence: LlamaDraftSequence) -> None:
        sequence.context = None
        self._contexts.pop(sequence, None)
        self._remove_work(sequence)

    def _remove_work(self, sequence: LlamaDraftSequence) -> None:
        self._lagging.pop(sequence, None)
        if job := self._jobs.pop(sequence, None):
            job.finish()

    def _start_job(self, job: _Job, new_ids: list[int]) -> None:
        sequence = job.sequence
        if previous_job := self._jobs.pop(sequence, None):
            previous_job.finish()
        if (context := sequence.context) is None:
            job.finish()
            return
        self._jobs[sequence] = job
        context.append_tokens(new_ids)
        is_useful = time.monotonic() >= self._probe_due_at or self._does_step_pay(job, context, 1.0)
        if not (job.max_count > 0 and is_useful and self._model.reserve_cache(context, self._contexts.values())):
            self._remove_work(sequence)
        elif context.pending_count > CHUNK_ROWS:
            self._lagging[sequence] = None
            self._jobs.pop(sequence).finish()
        else:
            self._lagging.pop(sequence, None)
            job.max_count = min(job.max_count, self._model.max_draft_count)
            job.repeated_ids = job.repeated_ids[: job.max_count - 1]

    def _does_step_pay(self, job: _Job, context: DraftContext, probability: float) -> bool:
        """`probability` is that of accepting all guesses so far. The unit of cost is the time per token."""
        sequence = job.sequence
        step_cost = min(self._step_times_s) * sequence.lap_tokens / sequence.lap_s if sequence.lap_s else 0.0
        return probability * context.acceptance_rate.value >= job.min_probability + step_cost

    def _run_step(self) -> None:
        self._jobs = {sequence: job for sequence, job in self._jobs.items() if not job.result.done()}
        if not (jobs := list(self._jobs.values())):
            return
        started_at, contexts = time.monotonic(), [self._contexts[job.sequence] for job in jobs]
        all_rows = self._model.compute_logits(contexts, [job.repeated_ids for job in jobs])
        for job, context in zip(jobs, contexts, strict=True):
            rows = itertools.islice(all_rows, 1 + len(job.repeated_ids))
            may_continue = context.add_guesses(self._model.sampler, rows, job.repeated_ids)
            deque(rows, maxlen=0)
            context.discard_rows(len(context.state.token_ids) - 1)
            job.repeated_ids = ()
            self._finish_if_complete(job, context, may_continue)
        self._step_times_s.append(time.monotonic() - started_at)
        self._probe_due_at = started_at + min(self._step_times_s) / PROBE_SHARE

    def _finish_if_complete(self, job: _Job, context: DraftContext, may_continue: bool) -> None:
        draft_ids, probability = [], 1.0
        for guess in context.guesses:
            if (probability := probability * self._acceptance.estimate_acceptance(guess)) >= job.min_probability:
                draft_ids.append(guess.token_id)
        if not (may_continue and len(draft_ids) < job.max_count and self._does_step_pay(job, context, probability)):
            self._jobs.pop(job.sequence).finish(draft_ids)

    def _may_catch_up(self) -> bool:
        now = time.monotonic()
        return now >= min(self._activity.idle_since + IDLE_DELAY_S, self._chunk_due_at)

    def _catch_up(self) -> None:
        if not (self._lagging and self._may_catch_up()):
            return
        started_at, context = time.monotonic(), self._contexts[sequence := next(iter(self._lagging))]
        self._model.process_tokens(context, min(CHUNK_ROWS, context.pending_count - 1))
        self._chunk_due_at = started_at + (time.monotonic() - started_at) / BUSY_SHARE
        if context.pending_count == 1:
            del self._lagging[sequence]
