"""Counts the work that an entry node's callers ask for, including that of the prompts that admission refuses."""

import heapq
import math
from collections import OrderedDict
from collections.abc import Iterable, Sequence

import msgspec
import xxhash
from msgspec.structs import astuple

from stagewire.entry.records import RequestRecord, encode_record
from stagewire.entry.requests.finish_reporter import FinishedRequest
from stagewire.pipeline.messages import count_reserved_tokens
from stagewire.pipeline.priority import Priority
from stagewire.transport.interface import Clock

AVERAGED_REQUEST_COUNT = 64
WINDOW_S = 30.0  # Of all rates. A prompt that is refused again within it counts once.
REFUSAL_SAMPLE_SIZE = 256  # The estimate's standard error is then 6%.
HASH_COUNT = 2**32
MAX_REMEMBERED_PROMPTS = 16384
COMPARED_TOKEN_COUNT = 256  # At the end of a prompt. They and its length identify a retry.


class Work(msgspec.Struct, array_like=True, gc=False):
    """Totals or rates, in the units of a `PassCost`. Replays and drafts are no caller's work."""

    token_count: float = 0.0
    position_count: float = 0.0
    context_count: float = 0.0

    def add_prompt(self, prompt_count: int, uncached_count: float) -> None:
        self.position_count += uncached_count
        self.context_count += uncached_count * (prompt_count - uncached_count / 2)


# The recent prompts with the lowest hashes of their caller and tokens: the work of each, or None if it was accepted.
RefusalSample = dict[int, Work | None]


class _RecentMean:
    def __init__(self) -> None:
        self.value = 0.0
        self._sample_count = 0

    def add_sample(self, sample: float) -> None:
        self._sample_count = min(self._sample_count + 1, AVERAGED_REQUEST_COUNT)
        self.value += (sample - self.value) / self._sample_count


class DemandMeter:
    """A refused request is assumed to have the cached share and the output length of recent ones."""

    def __init__(self, clock: Clock) -> None:
        self.accepted = Work()  # Without tokens, which count as they arrive.
        self._clock = clock
        self._output_count, self._cached_share = _RecentMean(), _RecentMean()
        self._prompts: OrderedDict[int, tuple[float, Work | None]] = OrderedDict()  # With their times, oldest first.
        self._refused_at = -math.inf

    def record_acceptance(self, record: RequestRecord, uncached_count: int) -> None:
        self.accepted.add_prompt(len(record.prompt_ids), uncached_count)
        self._cached_share.add_sample(1 - uncached_count / max(1, len(record.prompt_ids)))
        self._record_prompt(record, None)

    def record_finish(self, request: FinishedRequest) -> None:
        if request.outcome.status == "completed":
            self._output_count.add_sample(len(request.token_ids))

    def record_refusal(self, record: RequestRecord) -> None:
        """The batch class asks only for spare capacity."""
        if record.priority is Priority.BATCH:
            return
        prompt_count, max_count = len(record.prompt_ids), count_reserved_tokens(0, record.sampling.max_tokens)
        work = Work(min(max_count, self._output_count.value or max_count))
        work.add_prompt(prompt_count, prompt_count * (1 - self._cached_share.value))
        self._refused_at = self._clock.now()
        self._record_prompt(record, work)

    def sample_refusals(self) -> RefusalSample:
        if self._clock.now() - self._refused_at > WINDOW_S:
            return {}
        self._remove_old_prompts()
        return {key: self._prompts[key][1] for key in heapq.nsmallest(REFUSAL_SAMPLE_SIZE, self._prompts)}

    def _record_prompt(self, record: RequestRecord, refused_work: Work | None) -> None:
        identity = record.principal, record.user, len(record.prompt_ids), record.prompt_ids[-COMPARED_TOKEN_COUNT:]
        key = xxhash.xxh32_intdigest(encode_record(identity))
        self._remove_old_prompts()
        self._prompts[key] = self._prompts[key][0] if key in self._prompts else self._clock.now(), refused_work

    def _remove_old_prompts(self) -> None:
        prompts, min_time = self._prompts, self._clock.now() - WINDOW_S
        while prompts and (len(prompts) > MAX_REMEMBERED_PROMPTS or next(iter(prompts.values()))[0] < min_time):
            prompts.popitem(last=False)


def estimate_refused_rate(samples: Sequence[RefusalSample]) -> Work:
    """Return the work of the distinct prompts that entry nodes have only refused, for each second.

    A retry has the same hash on every node, so the lowest hashes of all nodes are a uniform sample without duplicates.
    """
    limit = min((max(sample) for sample in samples if len(sample) >= REFUSAL_SAMPLE_SIZE), default=HASH_COUNT)
    items = [(key, work) for sample in samples for key, work in sample.items() if key < limit]
    accepted_keys = {key for key, work in items if work is None}
    distinct = {key: work for key, work in items if work is not None and key not in accepted_keys}
    return sum_work(distinct.values(), HASH_COUNT / limit / WINDOW_S)


def sum_work(items: Iterable[Work], factor: float = 1.0) -> Work:
    return Work(*(factor * sum(column) for column in zip(*map(astuple, items), strict=True)))
