"""Explains the state of each pipeline, from the registry and the statuses of first stages."""

from collections.abc import Mapping, Sequence

from stagewire.actor import ActorAddress
from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.membership.records import MemberStatus
from stagewire.pipeline.names import StageName, parse_stage_name
from stagewire.pipeline.summary import PipelineState, PipelineSummary
from stagewire.registry import Registry


def summarize_pipelines(
    registry: Registry, views: Mapping[ActorAddress, PipelineView], stage_count: int, fingerprints: Sequence[str]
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
            summary.fingerprint = view.wiring.fingerprint or None
            summary.sequence_count, summary.failures = view.sequence_count, view.status.failures
            summary.is_head_reachable = view.link.is_usable
            summary.stage_speeds, summary.kv_usage = view.status.stage_speeds, view.status.kv_usage
            summary.token_time_s, summary.ring_time_s = view.token_time_s, view.status.ring_time_s
            replays = (item for item in view.status.prefills if item.is_replay and view.is_responsive)
            summary.replay_wait_s = max((item.waited_s for item in replays), default=0.0)
        summary.state, summary.reason = _find_state(registry, summary, view, fingerprints)
        summary.ready = summary.state == "ready"
        if view is not None and summary.state == "blocked":
            summary.blocked_link = view.status.blocked_link
        summaries.append(summary)
    return summaries


def _find_state(
    registry: Registry, summary: PipelineSummary, view: PipelineView | None, fingerprints: Sequence[str]
) -> tuple[PipelineState, str | None]:
    """Membership is consulted before the status, in which a dead neighbor looks like a blocked link."""
    stages = summary.stages
    if vacant_stages := [stage for stage, node_id in enumerate(stages) if node_id is None]:
        return "vacant", f"vacant: {_format_stages(vacant_stages)}"
    if view is not None and view.is_ready:
        if view.wiring.fingerprint in fingerprints:
            return "ready", None
        return (
            "other_model",
            f"its model fingerprint is {view.wiring.fingerprint}, expected {' or '.join(fingerprints)}",
        )
    if suspect_stages := _list_suspect_stages(registry, summary):
        return "unresponsive", f"no answer from {_format_stages(suspect_stages)}"
    if view is None:
        return "wiring", "stage 0 sends no status to this entry node"
    if view.link.is_blocked:
        return "blocked", "the link between this entry node and stage 0 is blocked"
    if failures := sorted(summary.failures.items()):
        return "failed", "; ".join(f"stage {stage} cannot work: {reason}" for stage, reason in failures)
    if (link := view.status.blocked_link) and all(node_id in stages for node_id in link):
        return "blocked", f"the link from stage {stages.index(link[0])} to stage {stages.index(link[1])} is blocked"
    if view.status.refusal:
        return "wiring", f"a stage refused the wiring: {view.status.refusal.replace('_', ' ')}"
    if [member.node_id for member in view.wiring.members] == stages:
        return "unresponsive", "its heartbeats stopped, and probes have not identified the stage yet"
    return "wiring", "its stages are being wired"


def _list_suspect_stages(registry: Registry, summary: PipelineSummary) -> list[int]:
    return [
        stage
        for stage, node_id in enumerate(summary.stages)
        for record in registry.get_claimant_records(str(StageName(summary.pipeline, stage)))
        if record.node_id == node_id and record.status is MemberStatus.SUSPECT
    ]


def _format_stages(stages: Sequence[int]) -> str:
    return ", ".join(f"stage {stage}" for stage in stages)
