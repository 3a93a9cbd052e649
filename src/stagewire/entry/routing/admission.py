"""Refuses a new request that could not start in time, or that exceeds its caller's fair share of a full cluster."""

import bisect
from collections.abc import Sequence
from operator import attrgetter

from stagewire.config import EntryConfig
from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import RequestRecord
from stagewire.entry.routing.estimate import Estimate, count_free_blocks, estimate_next_token
from stagewire.entry.routing.fair_share import UsageTable
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.stream import Demand
from stagewire.pipeline.messages import MAX_DEADLINE_S, MAX_RUNNING_ATTEMPTS, MAX_TOKEN_WAIT_S

RESERVE_FRACTION = 0.1  # Of the streams. Only callers below their fair share may use it.
MAX_PROMPT_TOKENS = 2**23  # In all the requests that one entry node drives: at most 320 MiB as Python integers.
MAX_DETACHED_PER_USER = 128  # On one entry node.
READING_TOKEN_TIME_S = 1 / 6  # People read about six tokens each second.
MAX_SLOWDOWN = 3  # For a pipeline that is slower than that: the most streams for each of its stages.
MAX_QUEUE_TIME_S = MAX_TOKEN_WAIT_S / 2  # A longer queue would add no throughput, and leave no time for a failover.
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


class AdmissionController:
    def __init__(self, config: EntryConfig, usage: UsageTable) -> None:
        self._config = config
        self._usage = usage

    def check_request(self, record: RequestRecord, views: Sequence[PipelineView]) -> None:
        """Raise `OverloadedError` if this entry node, or the cluster of `views`, has no room for another stream."""
        self._check_memory(record)
        stream_count = sum(view.status.other_sequence_count for view in views) + self._usage.total.stream_count
        if stream_count:
            self._check_streams(record, stream_count, sum(compute_stream_limit(self._config, view) for view in views))

    def list_feasible(self, demand: Demand, views: Sequence[PipelineView], now: float) -> dict[PipelineView, Estimate]:
        """Return the views on which the request would start in time, best first. Raise if there is none."""
        views = [
            view for view in views if min(demand.block_count, view.status.cost.kv_capacity) <= count_free_blocks(view)
        ]
        if not views:
            raise create_refusal(f"no pipeline has {demand.block_count} free KV blocks for the prompt and max_tokens")
        estimates = sorted(
            ((view, estimate_next_token(view, demand, now)) for view in views), key=lambda item: item[1].total_s
        )
        # A prompt that only a much slower pipeline could start at once is better refused.
        max_s = max(MAX_TOKEN_WAIT_S, (1 + MIN_QUEUE_SHARE) * min(item.service_s for _, item in estimates))
        estimates = [(view, item) for view, item in estimates if item.service_s <= max_s]
        if feasible := {view: item for view, item in estimates if self.is_feasible(item)}:
            return feasible
        best = estimates[0][1]
        reason = f"the prompt would wait {best.queue_s:.1f} s for others, and delay {best.overtaken_s:.1f} s of prompts"
        raise create_refusal(f"{reason}; the queue is full", best.queue_s - self.get_queue_limit(best))

    def get_queue_limit(self, estimate: Estimate) -> float:
        target_s = min(self._config.first_token_target_s or MAX_DEADLINE_S, MAX_DEADLINE_S)
        limit_s = min(MAX_QUEUE_TIME_S - estimate.yielded_s, target_s - estimate.service_s)
        return max(limit_s, MIN_QUEUE_SHARE * target_s)

    def is_feasible(self, estimate: Estimate, other_count: int = 0) -> bool:
        """It must start in time and keep the promise to those that it overtakes, beside `other_count` like it."""
        own_s = estimate.own_count * estimate.position_time_s
        has_turn = estimate.queue_s + other_count * own_s <= self.get_queue_limit(estimate)
        return has_turn and (1 + other_count) * own_s <= estimate.slack_s

    def check_paused_request(self, record: RequestRecord, paused_s: float, paused_count: int) -> None:
        """With no pipeline ready: `paused_s` is what one pipeline will need for the waiting requests and this one."""
        self._check_memory(record)
        limit = self._config.max_streams_per_pipeline or MAX_RUNNING_ATTEMPTS
        if paused_count and (paused_s > MAX_TOKEN_WAIT_S or paused_count >= limit):
            reason = f"no pipeline is ready, and {paused_count} requests wait that need {paused_s:.0f} s once one is"
            raise create_refusal(reason, MAX_QUEUE_TIME_S)

    def _check_memory(self, record: RequestRecord) -> None:
        total, user = self._usage.total, self._usage.get_user_usage(record)
        token_limit = MAX_PROMPT_TOKENS * (1 - RESERVE_FRACTION) if any(user) else MAX_PROMPT_TOKENS
        if total.prompt_count and total.prompt_count + len(record.prompt_ids) > token_limit:
            raise create_refusal(f"this entry node holds {total.prompt_count} prompt tokens of unfinished requests")
        if user.detached_count >= MAX_DETACHED_PER_USER:
            raise create_refusal(f"this user has {user.detached_count} unfinished requests without a client")

    def _check_streams(self, record: RequestRecord, stream_count: int, capacity: int) -> None:
        """Shares apply to this entry node's part of the cluster's streams."""
        if stream_count >= capacity:
            raise create_refusal(f"the cluster is at its limit of {capacity} streams")
        reserve, usage = round(capacity * RESERVE_FRACTION), self._usage
        key_count, user_count = usage.get_key_usage(record).stream_count, usage.get_user_usage(record).stream_count
        if stream_count < capacity - reserve or not key_count:
            return
        local_fraction = usage.total.stream_count / stream_count
        local_capacity = (capacity - reserve) * local_fraction
        key_share, user_share = usage.compute_shares(record, local_capacity, attrgetter("stream_count"))
        prefix = f"the cluster is near its limit of {capacity} streams"
        # Half of the reserve lets a key's light users in while its heavy users hold all of its share.
        if key_count >= key_share + reserve / 2 * local_fraction:
            raise create_refusal(f"{prefix}, and this API key uses its fair share")
        if user_count and user_count + 1 > user_share:
            raise create_refusal(f"{prefix}, and this user uses their fair share")
