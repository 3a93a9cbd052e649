"""Chooses the draft tokens that follow a stream's token on its next lap (docs/speculation.md)."""

import asyncio
from array import array
from collections.abc import Callable
from concurrent.futures import Future
from dataclasses import dataclass

from stagewire.actor import Actor
from stagewire.config import MAX_DRAFT_TOKENS
from stagewire.model.interface import Drafter, DraftSequence
from stagewire.model.suffix_drafts import SuffixMatcher
from stagewire.pipeline.cost import PipelineCost
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.head.draft_threshold import DraftThreshold
from stagewire.pipeline.priority import Priority
from stagewire.transport.interface import Timer

LAP_WEIGHT = 1 / 8  # Of a stream's latest lap in its averages.
DRAFT_TIMEOUT_S = 0.5  # Or one lap. It only guards against a hang: the draft model decides how many steps pay.


@dataclass(slots=True)
class _Stream:
    source: SuffixMatcher | DraftSequence
    known_count: int  # Of the attempt's own tokens, which `source` has.
    mean_draft_count: float = 0.0  # In one lap.
    mean_accepted_count: float = 0.0
    timely_count: float = MAX_DRAFT_TOKENS  # That the draft model finishes in time. Each timeout halves it.
    mean_offered_count: float = 0.0  # The suffix drafts that would pay if every stream had as many.


class DraftPlanner:
    def __init__(self, actor: Actor, max_count: int, worker: Worker) -> None:
        self.threshold = DraftThreshold()
        self.is_supported = False  # By the model of every stage.
        self.is_active = False  # Otherwise not even a certain draft would pay, and streams cost nothing here.
        self.max_count = max_count
        self.waiting: dict[HeadAttempt, tuple[Future[list[int]], Timer]] = {}  # For the draft model.
        self.handle_drafts: Callable[[list[HeadAttempt]], None] = lambda attempts: None  # Their wait has ended.
        self._actor = actor
        self._worker = worker
        self._streams: dict[HeadAttempt, _Stream] = {}
        self._offered_count = 0.0  # The sum of `mean_offered_count`.

    def update_plan(self, cost: PipelineCost, stream_count: int, batch_size: int, lap_s: float) -> None:
        self.threshold.update_plan(cost, stream_count, batch_size, lap_s)
        is_enabled = self.is_supported and self.max_count > 0
        self.is_active = is_enabled and self.threshold.compute_min_probability(0.0, 0.0) < 1

    def count_mean_drafts(self, priority: Priority) -> int:
        """Return the drafts that the streams of `priority` together send in one lap."""
        counts = (stream.mean_draft_count for attempt, stream in self._streams.items() if attempt.priority is priority)
        return round(sum(counts)) if self.is_active else 0

    def add_input(self, attempt: HeadAttempt) -> None:
        """The draft model processes the input while the pipeline does."""
        if self.is_active and self._get_drafter() is not None:
            self._get_stream(attempt)

    def remove_attempt(self, attempt: HeadAttempt) -> None:
        if attempt in self.waiting:
            self._end_wait(attempt)
        if stream := self._streams.pop(attempt, None):
            self._offered_count -= stream.mean_offered_count
            if not isinstance(stream.source, SuffixMatcher):
                stream.source.close()

    def choose_drafts(self, attempt: HeadAttempt) -> bool:
        """Set `attempt.draft_ids` and return True, or else set them later and then call `handle_drafts`."""
        stream, threshold = self._get_stream(attempt), self.threshold
        new_ids, stream.known_count = attempt.token_ids[stream.known_count :], len(attempt.token_ids)
        min_probability = threshold.compute_min_probability(stream.mean_draft_count, stream.mean_accepted_count)
        max_count = min(self._count_allowed_drafts(attempt), threshold.compute_max_count(stream.mean_draft_count))
        max_count = int(max_count) if min_probability < 1 else 0
        forced_ids = attempt.spec.sampling.forced_token_ids[attempt.output_count : attempt.output_count + max_count]
        if isinstance(stream.source, SuffixMatcher):
            stream.source.append_tokens(new_ids)
            attempt.draft_ids = list(forced_ids) or self._match_suffix(
                stream, stream.source, max_count, min_probability
            )
        stream.mean_draft_count *= 1 - LAP_WEIGHT
        stream.mean_accepted_count *= 1 - LAP_WEIGHT
        if isinstance(stream.source, SuffixMatcher):
            return True
        max_count = 0 if forced_ids else min(max_count, int(stream.timely_count))
        stream.timely_count = min(stream.timely_count + LAP_WEIGHT, MAX_DRAFT_TOKENS)
        future = stream.source.request_drafts(new_ids, max_count, min_probability)
        if future.done() or not max_count:
            attempt.draft_ids = future.result() if max_count else list(forced_ids)
            return True
        self._wait_for_drafts(attempt, future)
        return False

    def finish_lap(self, attempt: HeadAttempt) -> None:
        """Call it once `attempt` has all the tokens of a lap with drafts. Its next segment replaces the rest."""
        draft_count, next_position = len(attempt.draft_ids), attempt.position_count - 1
        accepted_count = max(0, draft_count - (attempt.sent_position - next_position))
        attempt.draft_ids, attempt.sent_position = [], next_position
        self._worker.table.draft_counters.record_lap(draft_count, accepted_count)
        if stream := self._streams.get(attempt):
            stream.mean_draft_count += LAP_WEIGHT * draft_count
            stream.mean_accepted_count += LAP_WEIGHT * accepted_count

    def _match_suffix(
        self, stream: _Stream, matcher: SuffixMatcher, max_count: int, min_probability: float
    ) -> list[int]:
        """`min_probability` assumes that all streams have drafts. With suffixes, this one may be the only one."""
        offered_count = len(matcher.propose_drafts(max_count, min_probability)) if max_count else 0
        other_count = max(0.0, self._offered_count - stream.mean_offered_count)
        stream.mean_offered_count += LAP_WEIGHT * (offered_count - stream.mean_offered_count)
        self._offered_count = other_count + stream.mean_offered_count
        if not offered_count:
            return []
        own_count = max(1.0, stream.mean_offered_count)
        counts = stream.mean_draft_count, stream.mean_accepted_count, own_count / (own_count + other_count)
        min_probability = self.threshold.compute_min_probability(*counts)
        if len(self._streams) > 1:  # Short matches then gain almost nothing, and lose if a row costs more than fitted.
            min_probability = 2 * min_probability / (1 + min_probability)  # Twice the odds.
        return matcher.propose_drafts(offered_count, min_probability)

    def _count_allowed_drafts(self, attempt: HeadAttempt) -> int:
        """After a fault, an attempt first passes the positions that its predecessor may have had in flight.

        Entry nodes blame a request for faults that recur with no token in between. With drafts, each retry would yield
        one token and then reach the failing position again.
        """
        follows_fault = attempt.request.deadline.was_interrupted or attempt.spec.is_isolated
        if follows_fault and attempt.is_replay and len(attempt.token_ids) <= MAX_DRAFT_TOKENS:
            return 0
        output_limit = min(attempt.spec.sampling.max_tokens, attempt.token_limit)
        return max(0, min(self.max_count, output_limit - attempt.output_count - 1))

    def _get_drafter(self) -> Drafter | None:
        loaded = self._worker.loaded
        return getattr(loaded.model, "drafter", None) if loaded else None

    def _get_stream(self, attempt: HeadAttempt) -> _Stream:
        """A stream changes to the draft model once that has loaded."""
        stream = self._streams.get(attempt)
        if stream is not None and not isinstance(stream.source, SuffixMatcher):
            return stream
        if (drafter := self._get_drafter()) is not None or stream is None:
            self.remove_attempt(attempt)
            spec = attempt.spec
            token_ids = array("I", spec.packed_token_ids) + attempt.token_ids
            source = (
                SuffixMatcher(token_ids)
                if drafter is None
                else drafter.open_sequence(spec.sampling, token_ids, spec.prompt_count)
            )
            stream = self._streams[attempt] = _Stream(source, len(attempt.token_ids))
        return stream

    def _wait_for_drafts(self, attempt: HeadAttempt, future: Future[list[int]]) -> None:
        timeout_s = max(self.threshold.lap_s, DRAFT_TIMEOUT_S)
        self.waiting[attempt] = future, self._actor.call_later(timeout_s, self._end_waits, attempt)
        asyncio.wrap_future(future).add_done_callback(lambda _: self._actor.call_later(0, self._end_waits, None))

    def _end_waits(self, late_attempt: HeadAttempt | None) -> None:
        """Streams that were drafted together leave together, so that they can share a micro-batch."""
        if late_attempt is not None:
            self._streams[late_attempt].timely_count /= 2
        attempts = [item for item, (future, _) in self.waiting.items() if future.done() or item is late_attempt]
        for attempt in attempts:
            attempt.draft_ids = self._end_wait(attempt)
        if attempts:
            self.handle_drafts(attempts)

    def _end_wait(self, attempt: HeadAttempt) -> list[int]:
        future, timer = self.waiting.pop(attempt)
        timer.cancel()
        return future.result() if not future.cancel() and future.done() else []
