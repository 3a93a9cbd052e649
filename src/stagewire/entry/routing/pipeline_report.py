"""Explains the state of each pipeline, from the registry and the statuses of first stages."""

from collections.abc import Mapping, Sequence

from stagewire.actor import ActorAddress
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.pipeline.names import StageName, parse_stage_name
from stagewire.pipeline.summary import PipelineSummary
from stagewire.registry import Registry
from stagewire.transport.interface import NodeId


def summarize_pipelines(
    registry: Registry, views: Mapping[ActorAddress, PipelineView], stage_count: int, fingerprint: str
) -> list[PipelineSummary]:
    holders: dict[int, list[ActorAddress | None]] = {}
    for text, address in registry.get_names().items():
        if (name := parse_stage_name(text)) and name.stage < stage_count:
            holders.setdefault(name.pipeline, [None] * stage_count)[name.stage] = address
    summaries = []
    for pipeline, addresses in sorted(holders.items()):
        summary = PipelineSummary(pipeline, 0, False, [address.node_id if address else None for address in addresses])
        view = views.get(addresses[0]) if addresses[0] else None
        if view is not None and view.status.pipeline != pipeline:
            view = None
        summary.epoch = registry.get_highest_epoch(str(StageName(pipeline, 0)))
        if view is not None:
            summary.epoch = max(summary.epoch, view.status.epoch)
            summary.sequence_count, summary.blocked_link = view.sequence_count, view.status.blocked_link
            summary.token_time_s, summary.ring_time_s = view.token_time_s, view.status.ring_time_s
        summary.reason = _find_reason(summary.stages, view, fingerprint)
        summary.ready = summary.reason is None
        summaries.append(summary)
    return summaries


def _find_reason(stages: Sequence[NodeId | None], view: PipelineView | None, fingerprint: str) -> str | None:
    if None in stages:
        return "vacant: " + ", ".join(f"stage {index}" for index, node_id in enumerate(stages) if node_id is None)
    if view is None:
        return "stage 0 sends no status to this entry node"
    if view.can_serve(fingerprint):
        return None
    if view.is_ready:
        return f"its model fingerprint is {view.wiring.fingerprint}, expected {fingerprint}"
    if link := view.status.blocked_link:
        source, target = (f"stage {stages.index(node)}" if node in stages else f"node {node}" for node in link)
        return f"the link from {source} to {target} is blocked"
    return view.status.refusal or "its stages are being wired"
