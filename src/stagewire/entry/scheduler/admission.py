"""Refuses a new request that could not start in time, or that exceeds its caller's fair share of a full cluster."""

import bisect
from collections.abc import Sequence
from operator import itemgetter

from stagewire.config import EntryConfig
from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import RequestRecord
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.router import Candidate
from stagewire.entry.scheduler.stream import Stream
from stagewire.entry.tenancy.fair_share import Usage, UsageTable
from stagewire.entry.tenancy.stream_shares import StreamShares
from stagewire.pipeline.cost import REPLAY_SHARE
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S, MAX_RUNNING_ATTEMPTS, MAX_TOKEN_WAIT_S, can_admit_blocks

RESERVE_FRACTION = 0.1  # Of the streams. Only callers below their fair share may use it.
MAX_PROMPT_TOKENS = 2**23  # In all the requests that one entry node drives: at most 320 MiB as Python integers.
READING_TOKEN_TIME_S = 1 / 6  # People read about six tokens each second.
MAX_SLOWDOWN = 3  # For a pipeline that is slower than that: the most streams for each of its stages.
MAX_FIRST_TOKEN_TARGET_S = 15.0
MAX_PAUSED_TOKEN_TIME_S = MAX_TOKEN_WAIT_S * (1 - REPLAY_SHARE)  # Replays leave tokens only that share of a stage.
MIN_QUEUE_SHARE = 0.1  # Of the first-token target. Behind a shorter queue, a prompt of any length is admitted.


def create_refusal(reason: str, retry_after_s: float = 1.0) -> OverloadedError:
    return OverloadedError("overloaded", reason, max(1.0, retry_after_s))


def compute_stream_limit(config: EntryConfig, view: PipelineView) -> int:
    """Return the number of streams at which the pipeline's token time reaches the longest acceptable one."""
    if config.max_streams_per_pipeline is not None:
        return config.max_streams_per_pipeline
    if view.stream_limit is None:
        cost = view.status.cost
        compute_s = cost.stage_count * cost.predict_occupancy(1)
        default_s = max(READING_TOKEN_TIME_S, MAX_SLOWDOWN * compute_s, cost.predict_round_trip())
        max_token_time_s = max(config.token_interval_target_s or default_s, cost.predict_round_trip())
        counts = range(1, MAX_RUNNING_ATTEMPTS + 1)
        view.stream_limit = max(1, bisect.bisect_right(counts, max_token_time_s, key=view.predict_token_time))
    return view.stream_limit


def _has_blocks(view: PipelineView, stream: Stream) -> bool:
    return can_admit_blocks(view.status.cost, view.status.free_block_count, stream.block_count)


class AdmissionController:
    def __init__(self, config: EntryConfig, usage: UsageTable) -> None:
        self._config = config
        self._usage = usage
        self.stream_shares = StreamShares(usage)

    def check_request(self, record: RequestRecord, views: Sequence[PipelineView]) -> None:
        """Raise `OverloadedError` if this entry node, or the cluster of `views`, has no room for another stream."""
        self._check_memory(record)
        stream_count = sum(view.status.other_sequence_count for view in views) + self._usage.total.stream_count
        if stream_count:
            self._check_streams(record, stream_count, sum(compute_stream_limit(self._config, view) for view in views))

    def update_usage(self, stream: Stream, *, is_waiting: bool = True) -> None:
        usage, is_detached = Usage(), stream.detached_since is not None
        if not stream.is_stopped:
            waiting_count = stream.uncached_count if is_waiting and not (stream.token_ids or is_detached) else 0
            usage = Usage(int(not is_detached), int(is_detached), waiting_count, len(stream.record.prompt_ids))
        self._usage.set_usage(stream, stream.record, usage)

    def compute_postponement(self, stream: Stream, views: Sequence[PipelineView]) -> float:
        """Return the time that fair queueing needs for the user's other prompts, as in VTC (arXiv 2401.00588).

        So a burst waits behind the prompts of all lighter users, although each pipeline only compares deadlines.
        """
        self.update_usage(stream, is_waiting=False)
        preceding_count = self._usage.count_preceding_positions(stream.record)
        self.update_usage(stream)
        if not preceding_count:
            return 0.0
        rate = sum(1 / view.position_time_s for view in views)
        # The user's share of this entry node's waiting positions is taken as their share of the cluster's.
        scale = max(1.0, sum(view.backlog_count for view in views) / self._usage.total.waiting_count)
        return min(2 * preceding_count * scale / rate, MAX_TOKEN_WAIT_S)

    def choose_candidate(self, stream: Stream, candidates: list[Candidate]) -> tuple[Candidate, float]:
        """Return the first of `candidates` that starts `stream` in time, and the further queue that it may have.

        A longer queue would make it late, or another candidate better by a token time. If no candidate is in time,
        the result is negative. Raise `OverloadedError` if none has the KV blocks.
        """
        # A prompt that only a much slower pipeline could start at once is better refused.
        max_s = max(MAX_TOKEN_WAIT_S, (1 + MIN_QUEUE_SHARE) * min(item.estimate.service_s for item in candidates))
        candidates = [
            item for item in candidates if item.estimate.service_s <= max_s and _has_blocks(item.view, stream)
        ]
        if not candidates:
            raise create_refusal(f"no pipeline has {stream.block_count} free KV blocks for the prompt and max_tokens")
        headrooms = [(item, self.compute_headroom(stream, item)) for item in candidates]
        feasible = [item for item in headrooms if item[1] >= 0]
        if len(feasible) < 2:
            return max(headrooms, key=itemgetter(1))
        (best, headroom_s), (second, _), *_ = feasible
        return best, min(headroom_s, max(0.0, second.cost_s - best.cost_s) + best.view.token_time_s)

    def check_paused_request(
        self, record: RequestRecord, paused_s: float, token_s: float, paused_count: int, waiting_count: int
    ) -> None:
        """With no pipeline ready: `paused_s` is what one pipeline will need for the waiting requests and this one.

        `token_s` is their token time afterwards. This node has `paused_count` of them, and all have `waiting_count`
        positions.
        """
        self._check_memory(record)
        limit = self._config.max_streams_per_pipeline or MAX_RUNNING_ATTEMPTS
        is_late = paused_s > MAX_TOKEN_WAIT_S or token_s > MAX_PAUSED_TOKEN_TIME_S
        if waiting_count and (is_late or paused_count >= limit):
            reason = f"no pipeline is ready, and the waiting requests will need {paused_s + token_s:.0f} s"
            raise create_refusal(reason, MAX_QUEUE_TIME_S)

    def compute_headroom(self, stream: Stream, candidate: Candidate) -> float:
        """A postponed prompt leaves room for those that will overtake it, unless its user is alone."""
        usage, estimate = self._usage, candidate.estimate
        is_alone = usage.get_user_usage(stream.record).stream_count == usage.total.stream_count
        limit_s = MAX_QUEUE_TIME_S - (0.0 if is_alone else stream.postponement_s / 2)
        target_s = min(self._config.first_token_target_s or MAX_FIRST_TOKEN_TARGET_S, MAX_FIRST_TOKEN_TARGET_S)
        limit_s = max(min(limit_s, target_s - estimate.service_s), MIN_QUEUE_SHARE * target_s)
        return min(limit_s - estimate.queue_s, estimate.slack_s)

    def _check_memory(self, record: RequestRecord) -> None:
        total, user = self._usage.total, self._usage.get_user_usage(record)
        token_limit = MAX_PROMPT_TOKENS * (1 - RESERVE_FRACTION) if any(user) else MAX_PROMPT_TOKENS
        if total.prompt_count and total.prompt_count + len(record.prompt_ids) > token_limit:
            raise create_refusal(f"this entry node holds {total.prompt_count} prompt tokens of unfinished requests")

    def _check_streams(self, record: RequestRecord, stream_count: int, capacity: int) -> None:
        if stream_count >= capacity:
            raise create_refusal(f"the cluster is at its limit of {capacity} streams")
        reserve = round(capacity * RESERVE_FRACTION)
        if stream_count < capacity - reserve:
            return
        shares = self.stream_shares.compute_shares(record, stream_count, capacity - reserve)
        prefix = f"the cluster is near its limit of {capacity} streams"
        # Half of the reserve lets a key's light users in while its heavy users hold all of its share.
        if shares.key_count and shares.key_count >= shares.key_share + reserve / 2 * shares.known_fraction:
            raise create_refusal(f"{prefix}, and this caller uses its fair share")
        if shares.user_count and shares.user_count + 1 > shares.user_share:
            raise create_refusal(f"{prefix}, and this user uses their fair share")
