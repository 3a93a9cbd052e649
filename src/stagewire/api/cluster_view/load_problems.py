"""Tells when load makes the cluster slow, which it does long before the first 429."""

from collections.abc import Iterator

from stagewire.api.cluster_view.load import Bottleneck
from stagewire.api.cluster_view.phrases import format_count
from stagewire.api.cluster_view.snapshot import ClusterSnapshot, Problem
from stagewire.entry.timeline_report import format_duration
from stagewire.pipeline.messages import MAX_QUEUE_TIME_S

FULL_UTILIZATION = 0.9
WARNING_SLOWDOWN = 3.0
WARNING_QUEUE_S = MAX_QUEUE_TIME_S / 2
BOTTLENECK_NAMES: dict[Bottleneck, str] = {"tokens": "output tokens", "prompts": "prompts", "kv_memory": "KV memory"}


def find_load_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    load, delays = snapshot.load, []
    if load.utilization is None or load.bottleneck is None:
        return
    is_full = load.utilization >= FULL_UTILIZATION
    if load.token_time_s and load.slowdown >= WARNING_SLOWDOWN:
        delays.append(f"a token takes {format_duration(load.token_time_s)}, {load.slowdown:.1f} times its idle time")
    if is_full and load.queue_s >= WARNING_QUEUE_S:
        delays.append(f"a prompt has waited {format_duration(load.queue_s)} behind others")
    if not (delays or is_full):
        return
    message = f"Utilization is {load.utilization:.0%}, mostly by {BOTTLENECK_NAMES[load.bottleneck]}."
    if delays:
        message = f"Load makes the cluster slow: {', and '.join(delays)}. {message}"
    ready_count = sum(pipeline.ready for pipeline in snapshot.pipelines)
    remedy = f"Add {format_count(max(1, load.pipelines_needed - ready_count), 'pipeline')}, or send less work."
    if load.bottleneck == "kv_memory":
        remedy += " A larger stage.kv_budget_mib helps too."
    yield Problem("warning" if delays else "notice", message, remedy)
