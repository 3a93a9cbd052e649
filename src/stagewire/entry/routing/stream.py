"""One request's token list on the entry node that drives it, and the rules for appending to it (I8, I9)."""

import json
import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Literal, Protocol

from stagewire.actor import ActorAddress
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.copies import STAGE_UNAVAILABLE
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.stall_timer import StallTimer
from stagewire.model.interface import FinishReason
from stagewire.pipeline.messages import pack_token_ids

CACHE_BYPASS_FAILURE_COUNT = 2
MAX_FAILURE_COUNT = 5  # Consecutive failed attempts on ready pipelines.


class StreamListener(Protocol):
    @property
    def has_client(self) -> bool: ...

    def handle_token(self, token_id: int, logprobs: bytes) -> None: ...

    def handle_finish(self, finish_reason: FinishReason) -> None: ...

    def handle_error(self, code: str, message: str) -> None: ...


@dataclass(slots=True, eq=False)
class Attempt:
    attempt_id: str
    stream: "Stream"
    view: PipelineView
    reason: str
    token_limit: int
    opened_at: float
    progress_at: float
    copy_targets: list[ActorAddress] | None
    previous_checkpoint: Checkpoint  # Where the blocks are if the pipeline declines this attempt.
    move_reason: str | None = None  # If set, the stream moves to its standby after its next token.
    copy_started_at: float = -math.inf  # When `copy_targets` last changed.
    slow_since: float | None = None  # When its pipeline became much slower than its standby.
    has_changed_standby: bool = False  # For a drain, which does that only once.
    is_confirmed: bool = False  # The pipeline has reported it queued or advancing.
    has_token: bool = False
    remaining_count: int | None = None  # Prefill positions, as last reported.


class Stream:
    def __init__(
        self,
        spec: RequestRecord,
        token_ids: Sequence[int],
        checkpoint: Checkpoint,
        stall_timer: StallTimer,
        listener: StreamListener,
        handle_stop: Callable[["Stream"], None],
    ) -> None:
        self.spec = spec
        self.token_ids = list(token_ids)
        self.attempt: Attempt | None = None
        self.hedge: Attempt | None = None
        self.packed_prompt = pack_token_ids(spec.prompt_ids)
        self.cache_namespace = spec.cache_namespace or json.dumps([spec.principal, spec.user])
        self.pipeline = checkpoint.pipeline
        self.standby = checkpoint.standby
        self.cached_token_count = checkpoint.cached_token_count
        self.reason = "takeover" if token_ids or checkpoint.pipeline is not None else "new"  # For the next attempt.
        self.former_standby: int | None = None  # Set until `standby` has all blocks.
        self.failure_count = 0
        self.move_count = 0  # Away from a prefill backlog.
        self.is_stopped = False
        self.is_queued = False  # It has no attempt because the usable pipelines have a backlog.
        self.waited_s = checkpoint.waited_s  # For the next token, with a usable pipeline.
        self.stall_timer = stall_timer
        self.is_finished = False  # The request needs no further attempt on any entry node.
        self._listener: StreamListener | None = listener
        self._handle_stop = handle_stop

    @property
    def status(self) -> Literal["queued", "running", "paused"]:
        if self.attempt is None:
            return "queued" if self.is_queued else "paused"
        return "running" if self.token_ids else "queued"

    @property
    def position_count(self) -> int:
        return len(self.spec.prompt_ids) + len(self.token_ids)

    @property
    def is_pending(self) -> bool:
        """Whether it is still missing from the backlog that the pipelines report."""
        return self.is_queued or not (self.token_ids or self.attempt is None or self.attempt.is_confirmed)

    def get_checkpoint(self) -> Checkpoint:
        return Checkpoint(
            self.pipeline, self.standby, self.stall_timer.stalled_s, self.cached_token_count, self.waited_s
        )

    def set_standby(self, standby: int | None) -> None:
        if standby != self.standby:
            self.former_standby, self.standby = self.standby, standby

    def stop(self, *, is_finished: bool = True) -> None:
        """Unless `is_finished`, stages keep the request's KV blocks for another stream."""
        if not self.is_stopped:
            self.is_stopped, self.is_finished = True, is_finished
            self._listener = None  # A reference cycle would keep the prompt in memory until a full garbage collection.
            self._handle_stop(self)

    def accept_token(self, index: int, token_id: int | None) -> None:
        """Append the next token, or compare an earlier one. `token_id` None is the end of the sequence."""
        if index < len(self.token_ids):
            if token_id != self.token_ids[index]:
                self._fail("token_mismatch", f"two attempts produced different tokens at index {index}")
        elif token_id is None:
            self._finish("stop")
        elif self._listener is not None:
            self.token_ids.append(token_id)
            self.waited_s, self.failure_count = 0.0, 0
            self.stall_timer.reset()
            self._listener.handle_token(token_id, b"")
            self.check_length()

    def check_length(self) -> None:
        if len(self.token_ids) >= self.spec.sampling.max_tokens:
            self._finish("length")

    def record_failure(self, reason: str) -> None:
        self.failure_count += 1
        if self.failure_count == CACHE_BYPASS_FAILURE_COUNT:
            self.cache_namespace = f"{self.cache_namespace}/{self.spec.request_id}/{len(self.token_ids)}"
        if self.failure_count >= MAX_FAILURE_COUNT:
            self._fail("generation_failed", f"{self.failure_count} attempts failed, the last with reason {reason}")

    def advance_timers(self, elapsed_s: float, is_stalled: bool) -> None:
        if not is_stalled:
            self.waited_s += elapsed_s
        timer = self.stall_timer
        timer.record_interval(elapsed_s, is_stalled)
        if timer.has_expired:
            self._fail(STAGE_UNAVAILABLE, f"no pipeline had all of its stages available for {timer.timeout_s:g} s")

    def _finish(self, finish_reason: FinishReason) -> None:
        if (listener := self._listener) is not None:
            self.stop()
            listener.handle_finish(finish_reason)

    def _fail(self, code: str, message: str) -> None:
        if (listener := self._listener) is not None:
            self.stop()
            listener.handle_error(code, message)
