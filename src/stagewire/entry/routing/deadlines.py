"""When a request's next token is due (S2). Fair shares set the deadlines of prompts, and deadlines order all work."""

from collections.abc import Sequence

from stagewire.config import EntryConfig
from stagewire.entry.records import RequestRecord
from stagewire.entry.routing.fair_share import UsageTable
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.stream import Demand
from stagewire.pipeline.cost import TOKEN_INTERVAL_FACTOR
from stagewire.pipeline.messages import MAX_DEADLINE_S, MAX_TOKEN_WAIT_S

FIRST_TOKEN_FACTOR = 2  # The default first-token target, as a multiple of the prompt's time with no queue.


def compute_token_interval(config: EntryConfig, view: PipelineView) -> float:
    return config.token_interval_target_s or TOKEN_INTERVAL_FACTOR * view.token_time_s


def set_first_token_deadline(
    config: EntryConfig,
    record: RequestRecord,
    demand: Demand,
    views: Sequence[PipelineView],
    usage: UsageTable,
    entry_count: int,
) -> None:
    """A user's earlier prompts postpone it by the time that fair queueing needs for them, as in VTC (arXiv 2401.00588).

    So a burst waits behind the prompts of all lighter users, although each pipeline only compares deadlines.
    """
    typical = sorted(views, key=lambda view: view.status.cost.predict_position_time())[len(views) // 2]
    position_time_s = typical.status.cost.estimate_position_time(typical.sequence_count, demand.position_count / 2)
    prefill_s = (demand.position_count - demand.stored_count) * position_time_s
    # The same user may just have sent such a prompt to each other entry node.
    default_s = prefill_s * (1 + (entry_count - 1) / len(views)) + compute_token_interval(config, typical)
    target_s = min(config.first_token_target_s or FIRST_TOKEN_FACTOR * default_s, MAX_DEADLINE_S)
    backlog_s = usage.count_preceding_positions(record) * entry_count * position_time_s / len(views)
    demand.due_at = demand.started_at + min(target_s + FIRST_TOKEN_FACTOR * backlog_s, MAX_TOKEN_WAIT_S)
    if usage.get_user_usage(record).stream_count < usage.total.stream_count:
        demand.yielded_s = backlog_s
