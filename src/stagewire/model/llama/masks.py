"""Computes the token masks of a stage's sequences on other threads, so that no forward pass waits for a grammar.

A mask depends only on the grammar and the tokens. llguidance frees no states and does not report their size, so CPU
time estimates a matcher's memory, unless the whole heap has grown by less. CPU time also chooses the thread.
"""

import functools
import threading
import time
import weakref
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from llguidance import LLTokenizer

from stagewire.model.fork_server import STACK_BYTES
from stagewire.model.llama.heap_usage import read_heap_bytes
from stagewire.model.llama.matcher import create_matcher, replay_tokens
from stagewire.model.llama.output_matcher import OutputMatcher, find_extension_bits

SLOW_MASK_S = 0.003  # Above the cost of visiting a vocabulary, a mask's time goes into building lexer states.
SLOWEST_MASK_S = 0.1  # Only ambiguous patterns take longer.
REPLAY_SLICE_S = 0.05  # After this much CPU time, a replay queues behind the others.
STATE_BYTES_PER_S = 100 * 2**20  # The most that a second of CPU time leaves.
MAX_CACHED_WORK_S = 1.0  # Of the slow masks of all sequences together.
MAX_MATCHER_WORK_S = 4.0  # Of a matcher's masks before it is rebuilt, and of its replay before the sequence fails.
_THREAD_STACK_BYTES = 2 * STACK_BYTES  # The entry node compiled the grammar within `STACK_BYTES`.


class SequenceMasks:
    """`next_mask` is for the token after those in `token_ids`. At most one mask is being computed at a time."""

    next_mask: Future[bytes]

    def __init__(self, grammar: str, token_ids: list[int]) -> None:
        self.grammar = grammar
        self.token_ids = token_ids
        self.matcher: OutputMatcher | None = None  # It has consumed all tokens before the latest one.
        self.replay: tuple[OutputMatcher, Iterator[None]] | None = None  # The next `matcher`, and its remaining steps.
        self.is_replay_exact = False
        self.work_s = 0.0  # Of `replay`, or else of the masks of `matcher`.
        self.cached_work_s = 0.0  # Of the slow masks of `matcher`.
        self.last_work_s = 0.0
        self.initial_heap_bytes: int | None = None  # When `work_s` was 0.

    def discount_work(self, heap_bytes: int | None) -> None:
        """Count only the CPU time that the heap's growth confirms. A slow CPU, or a wide schema, builds far less."""
        if heap_bytes is not None and self.initial_heap_bytes is not None:
            if heap_bytes < self.initial_heap_bytes:  # Other threads have freed memory, which hides the growth.
                self.initial_heap_bytes = heap_bytes
            max_work_s = (heap_bytes - self.initial_heap_bytes) / STATE_BYTES_PER_S
            self.work_s, self.cached_work_s = min(self.work_s, max_work_s), min(self.cached_work_s, max_work_s)

    def has_excess_work(self) -> bool:
        if self.work_s > MAX_MATCHER_WORK_S:
            self.discount_work(read_heap_bytes())
        return self.work_s > MAX_MATCHER_WORK_S


class MaskScheduler:
    """Compilations, replays and masks of three speeds have one thread each, so that none waits for a slower kind."""

    def __init__(self, tokenizer: LLTokenizer) -> None:
        self._tokenizer = tokenizer
        threading.stack_size(_THREAD_STACK_BYTES)  # It applies to all later threads. Only used pages cost memory.
        kinds = ("compile", "replay", "quick", "slow", "slowest")
        self._executors = {kind: ThreadPoolExecutor(1, f"grammar-{kind}") for kind in kinds}
        self._slow_sequences: weakref.WeakSet[SequenceMasks] = weakref.WeakSet()
        self._lock = threading.Lock()

    @functools.cached_property
    def _extension_bits(self) -> int:
        return find_extension_bits(self._tokenizer)

    def open_sequence(self, grammar: str, token_ids: list[int]) -> SequenceMasks:
        masks = SequenceMasks(grammar, token_ids)
        self._start_mask(masks, "replay" if token_ids else "compile")
        return masks

    def append_token(self, masks: SequenceMasks, token_id: int) -> None:
        """Start the next mask, which is usually ready before the token has crossed the stages."""
        masks.token_ids.append(token_id)
        if masks.last_work_s > SLOWEST_MASK_S:
            kind = "slowest"
        else:
            kind = "slow" if masks.last_work_s > SLOW_MASK_S or masks.matcher is None else "quick"
        self._start_mask(masks, kind)

    def _start_mask(self, masks: SequenceMasks, kind: str) -> None:
        masks.next_mask = Future()
        self._executors[kind].submit(self._run_slice, masks, masks.next_mask)

    def _run_slice(self, masks: SequenceMasks, result: Future[bytes]) -> None:
        """`result` stays pending until it is complete, so its cancellation ends a replay."""
        try:
            if result.cancelled():
                masks.replay = None
            elif (mask := self._compute_mask(masks)) is None:
                self._executors["replay"].submit(self._run_slice, masks, result)
            elif result.set_running_or_notify_cancel():
                result.set_result(mask)
        except BaseException as error:  # A panic in llguidance is no `Exception`.
            if result.set_running_or_notify_cancel():
                result.set_exception(error.with_traceback(None))  # Its frames would retain the matcher.

    def _compute_mask(self, masks: SequenceMasks) -> bytes | None:
        """Return None if a replay needs another slice."""
        matcher, token_ids = masks.matcher, masks.token_ids
        is_new = matcher is None
        if matcher is None and (matcher := self._advance_replay(masks)) is None:
            return None
        started_at = time.thread_time()
        if token_ids:
            matcher.consume_token(token_ids[-1])
        mask = matcher.compute_bitmask()
        self._record_work(masks, time.thread_time() - started_at)
        if not matcher.is_error():
            masks.is_replay_exact = False
            return mask
        if masks.is_replay_exact or not token_ids:
            raise ValueError(f"the grammar's matcher failed with {matcher.stop_reason()}")
        masks.matcher = None  # The limit on lexer states counts those of earlier masks too.
        masks.is_replay_exact = is_new
        return None

    def _advance_replay(self, masks: SequenceMasks) -> OutputMatcher | None:
        """Run one slice. Return the matcher once it has consumed all tokens before the latest one."""
        if masks.replay is None:
            text_matcher = create_matcher(self._tokenizer, masks.grammar, bool(masks.token_ids))
            matcher = OutputMatcher(self._tokenizer, self._extension_bits, masks.grammar, text_matcher)
            masks.replay = matcher, replay_tokens(matcher, masks.token_ids[:-1], masks.is_replay_exact)
            masks.work_s, masks.initial_heap_bytes = 0.0, read_heap_bytes()
        (matcher, steps), started_at = masks.replay, time.thread_time()
        if all(time.thread_time() <= started_at + REPLAY_SLICE_S for _ in steps):
            masks.matcher, masks.replay, masks.work_s, masks.cached_work_s = matcher, None, 0.0, 0.0
            masks.initial_heap_bytes = read_heap_bytes() if len(masks.token_ids) > 1 else masks.initial_heap_bytes
            return matcher
        masks.work_s += time.thread_time() - started_at
        if masks.has_excess_work():
            masks.replay = None
            raise ValueError(
                f"the schema is too expensive: its state after {len(masks.token_ids)} tokens needs over "
                f"{MAX_MATCHER_WORK_S:g} s of CPU time and about {MAX_MATCHER_WORK_S * STATE_BYTES_PER_S / 2**20:g} MiB"
            )
        return None

    def _record_work(self, masks: SequenceMasks, work_s: float) -> None:
        masks.last_work_s = work_s
        masks.work_s += work_s
        if masks.has_excess_work():
            masks.matcher = None
        if work_s > SLOW_MASK_S:
            with self._lock:
                masks.cached_work_s += work_s
                self._slow_sequences.add(masks)
                if self._has_excess_cached_work():
                    heap_bytes = read_heap_bytes()
                    for item in self._slow_sequences:
                        item.discount_work(heap_bytes)
                if self._has_excess_cached_work():
                    largest = max(self._slow_sequences, key=lambda item: item.cached_work_s)
                    largest.matcher, largest.cached_work_s = None, 0.0

    def _has_excess_cached_work(self) -> bool:
        return sum(item.cached_work_s for item in self._slow_sequences) > MAX_CACHED_WORK_S
