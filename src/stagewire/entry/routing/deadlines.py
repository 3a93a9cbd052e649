"""When a request's next token is due (S2). Fair shares set the deadlines of prompts, and deadlines order all work."""

from collections.abc import Sequence

from stagewire.config import EntryConfig
from stagewire.entry.records import RequestRecord
from stagewire.entry.routing.fair_share import UsageTable
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.pipeline.cost import TOKEN_INTERVAL_FACTOR
from stagewire.pipeline.messages import MAX_DEADLINE_S, MAX_TOKEN_WAIT_S

FIRST_TOKEN_FACTOR = 2  # The default first-token target, as a multiple of the prompt's time with no queue.


def compute_token_interval(config: EntryConfig, view: PipelineView) -> float:
    return config.token_interval_target_s or TOKEN_INTERVAL_FACTOR * view.token_time_s


def compute_first_token_time(
    config: EntryConfig,
    record: RequestRecord,
    position_count: int,
    views: Sequence[PipelineView],
    usage: UsageTable,
    entry_count: int,
) -> float:
    """Return the seconds until the first token of a prompt with `position_count` uncached positions is due.

    A user's earlier prompts postpone it by the time that fair queueing needs for them, as in VTC (arXiv 2401.00588).
    So a burst waits behind the prompts of all lighter users, although each pipeline only compares deadlines.
    """
    typical = sorted(views, key=lambda view: view.status.cost.predict_position_time())[len(views) // 2]
    position_time_s = typical.status.cost.estimate_position_time(typical.sequence_count, len(record.prompt_ids) / 2)
    service_s = position_count * position_time_s + compute_token_interval(config, typical)
    # The same user may just have sent such a prompt to each other entry node.
    default_s = FIRST_TOKEN_FACTOR * (service_s + (entry_count - 1) * position_count * position_time_s / len(views))
    backlog_s = usage.count_preceding_positions(record) * entry_count * position_time_s / len(views)
    target_s = min(config.first_token_target_s or default_s, MAX_DEADLINE_S)
    return min(target_s + FIRST_TOKEN_FACTOR * backlog_s, MAX_TOKEN_WAIT_S)
