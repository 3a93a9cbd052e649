"""Diagnoses prompts that get 429. It names no API key, because every key can read the cluster view."""

from collections.abc import Iterator

from stagewire.api.body_reader import BUDGET_MESSAGE
from stagewire.api.cluster_view.activity import PROMPT_WINDOW_S
from stagewire.api.cluster_view.phrases import format_count
from stagewire.api.cluster_view.snapshot import ClusterSnapshot, Problem, Severity
from stagewire.api.compilation_queue import QUEUE_MESSAGE
from stagewire.entry.demand import WINDOW_S

WARNING_SHARE = 0.05  # Of all prompts.
MAJORITY_SHARE = 0.5


def find_refusal_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    counts = snapshot.activity.prompts
    total_count = counts.accepted + counts.overloaded + counts.limited

    def describe_share(count: int) -> str:
        prompts = format_count(total_count, "prompt")
        return f"{count / total_count:.0%} of prompts got 429 in the last {PROMPT_WINDOW_S:g} s ({count} of {prompts})"

    if counts.overloaded:
        share = counts.overloaded / total_count
        severity: Severity = "critical" if share > MAJORITY_SHARE else "warning" if share > WARNING_SHARE else "notice"
        cause = f', the latest with the message "{snapshot.refusal_reason}"' if snapshot.refusal_reason else ""
        remedy = "Add pipelines, or send fewer prompts at once."
        if snapshot.refusal_reason == BUDGET_MESSAGE:
            remedy = "Add entry nodes, or upload fewer large bodies at once."
        elif snapshot.refusal_reason == QUEUE_MESSAGE:
            remedy = "Add entry nodes, or send fewer distinct schemas at once."
        elif limit := snapshot.config.entry.max_streams_per_pipeline:
            remedy += f" entry.max_streams_per_pipeline = {limit} also limits the streams."
        if snapshot.load.utilization is not None and snapshot.load.utilization < snapshot.load.target_utilization:
            remedy += f" Utilization is a mean of {WINDOW_S:g} s, so a burst or a brief outage barely raises it."
        yield Problem(severity, f"Overloaded. {describe_share(counts.overloaded)}{cause}.", remedy)
    if counts.limited:
        yield Problem(
            "warning" if counts.limited / total_count > MAJORITY_SHARE else "notice",
            f"{describe_share(counts.limited)} because an API key is at its own limit.",
            'On an entry node\'s --metrics port, stagewire_http_responses_total{status="429"} names the key. '
            "If the load is intended, raise its max_streams or max_tokens_per_minute, and send SIGHUP.",
        )
