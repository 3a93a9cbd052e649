"""Names each problem of the cluster once, with its remedy."""

from collections import Counter
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Literal

import msgspec

from stagewire.api.cluster_view.activity import ClusterActivity
from stagewire.api.cluster_view.members import MemberState, MemberView
from stagewire.api.cluster_view.phrases import format_count, format_list
from stagewire.api.cluster_view.vacancies import Vacancy, list_unfillable_vacancies
from stagewire.api.health import explain_health_reason
from stagewire.config import Config
from stagewire.pipeline.names import ENTRY_ROLE, StageName
from stagewire.pipeline.summary import PipelineState, PipelineSummary
from stagewire.placement.advertisement import Advertisement

Severity = Literal["critical", "warning", "notice"]
SEVERITIES: tuple[Severity, ...] = ("critical", "warning", "notice")

# The other states are reported as a vacancy, or as the state of a member.
_PIPELINE_REMEDIES: dict[PipelineState, str] = {
    "unresponsive": "Wait: probes name a dead or frozen stage within seconds.",
    "blocked": "Allow TCP between the `--listen` ports of the two nodes.",
    "wiring": "If this lasts, check TCP between the `--listen` ports of these stages and this entry node.",
}
_MEMBER_REMEDIES: dict[MemberState, tuple[Severity, str, str]] = {
    "unresponsive": (
        "warning",
        "not answering",
        "Check its process and network. A node that stays silent is declared dead within 20 s.",
    ),
    "failed": ("warning", "unable to work", "Read the node's log, correct the cause, and restart or replace it."),
    "other_model": (
        "notice",
        "with another model fingerprint, unable to serve this model",
        "Restart each with this entry node's [model] table and model files, or add its model as [previous_model].",
    ),
    "loading": ("notice", "still loading", "Wait. If this lasts, check the node's disk and its model download."),
    "draining": ("notice", "draining", "Wait: a drain takes at most 25 s."),
}
_HEALTH_REMEDIES = {
    "insufficient_entry_nodes": "Start entry nodes, or restore the network and the free disk space of those that run.",
    "draining": "Use another entry node.",
}


class Problem(msgspec.Struct):
    severity: Severity  # Critical: prompts are refused or not served. Warning: capacity or redundancy is reduced.
    message: str
    remedy: str


@dataclass(frozen=True)
class ClusterSnapshot:
    config: Config
    members: Sequence[MemberView]
    pipelines: Sequence[PipelineSummary]
    spares: Sequence[Advertisement]  # Of the nodes that can take a name, now or once they have loaded.
    expected_pipeline_count: int
    expected_entry_count: int
    activity: ClusterActivity
    health_reason: str | None


def list_problems(snapshot: ClusterSnapshot) -> list[Problem]:
    """Return the problems, the most severe first."""
    problems = [
        *_find_outages(snapshot),
        *_find_member_problems(snapshot),
        *_find_vacancies(snapshot),
        *_find_pipeline_problems(snapshot),
        *_find_entry_problems(snapshot),
        *_find_mixed_versions(snapshot.members),
    ]
    return sorted(problems, key=lambda problem: SEVERITIES.index(problem.severity))


def _find_outages(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    if remedy := _HEALTH_REMEDIES.get(snapshot.health_reason or ""):
        severity: Severity = "warning" if snapshot.health_reason == "draining" else "critical"
        yield Problem(severity, explain_health_reason(str(snapshot.health_reason)), remedy)
    if any(pipeline.ready for pipeline in snapshot.pipelines):
        return
    message = "No pipeline is ready."
    if waiting_count := snapshot.activity.waiting_request_count:
        message += f" Waiting: {format_count(waiting_count, 'request')}."
    timeout_s = snapshot.config.entry.stall_timeout_s
    yield Problem("critical", message, f"Restore one pipeline: a request fails once it has waited {timeout_s:g} s.")


def _find_vacancies(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    stage_count = snapshot.config.model.stage_count
    names = [
        StageName(pipeline.pipeline, stage)
        for pipeline in snapshot.pipelines
        for stage, node_id in enumerate(pipeline.stages)
        if node_id is None
    ]
    missing_count = max(snapshot.expected_pipeline_count, 1) - len(snapshot.pipelines)
    vacancies = [Vacancy(*name) for name in names]
    vacancies += [Vacancy(None, stage) for stage in range(stage_count)] * missing_count
    if not vacancies:
        return
    sentences = []
    if not snapshot.expected_pipeline_count:
        sentences.append(f"No pipeline has formed: one needs {format_count(stage_count, 'stage node')}.")
    elif missing_count:
        sentences.append(f"Missing entirely: {missing_count} of {snapshot.expected_pipeline_count} pipelines.")
    if names:
        pipelines = format_count(len({name.pipeline for name in names}), "pipeline")
        listed_names = format_list([str(name) for name in names])
        sentences.append(f"{format_count(len(names), 'vacant stage')} in {pipelines}: {listed_names}.")
    if unfillable := list_unfillable_vacancies(vacancies, snapshot.spares):
        remedy = _recommend_nodes(unfillable, snapshot.members)
    else:
        remedy = "Wait: enough spares exist, and each takes a name once it has loaded its weights."
    yield Problem("warning", " ".join(sentences), remedy)


def _recommend_nodes(vacancies: Sequence[Vacancy], members: Sequence[MemberView]) -> str:
    remedy = f"Start {format_count(len(vacancies), 'stage node')} with this entry node's [model] table."
    if any(member.state == "other_model" and member.role != ENTRY_ROLE for member in members):
        remedy += " Nodes with another model fingerprint cannot fill a vacancy."
    return remedy


def _find_pipeline_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    suspect_ids = {member.node_id for member in snapshot.members if member.state == "unresponsive"}
    unexplained_pipelines = [pipeline for pipeline in snapshot.pipelines if suspect_ids.isdisjoint(pipeline.stages)]
    for state, remedy in _PIPELINE_REMEDIES.items():
        if pipelines := [pipeline for pipeline in unexplained_pipelines if pipeline.state == state]:
            replacement = _describe_replacement(snapshot) if state == "blocked" else ""
            yield Problem("warning", f"Not ready: {_format_reasons(pipelines)}.", remedy + replacement)


def _format_reasons(pipelines: Sequence[PipelineSummary]) -> str:
    """State each distinct reason once, after the pipelines that have it."""
    labels_by_reason: dict[str | None, list[str]] = {}
    for pipeline in pipelines:
        labels_by_reason.setdefault(pipeline.reason, []).append(f"pipeline {pipeline.pipeline}")
    return format_list([f"{format_list(labels)}: {reason}" for reason, labels in labels_by_reason.items()], "; ")


def _find_member_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    for state, (severity, predicate, remedy) in _MEMBER_REMEDIES.items():
        if members := [member for member in snapshot.members if member.state == state]:
            labels = format_list([_label_member(member) for member in members])
            needs_spare = severity == "warning" and any(member.name for member in members)
            replacement = _describe_replacement(snapshot) if needs_spare else ""
            yield Problem(
                severity, f"{format_count(len(members), 'node')} {predicate}: {labels}.", remedy + replacement
            )


def _describe_replacement(snapshot: ClusterSnapshot) -> str:
    return " A spare can take the name." if snapshot.spares else " No spare exists, so start a stage node."


def _label_member(member: MemberView) -> str:
    label = f"{member.name or f'{member.role} node'} at {member.address}"
    return f"{label} ({member.description})" if member.state == "failed" else label


def _find_entry_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    live_count = sum(member.role == ENTRY_ROLE and member.state not in ("dead", "left") for member in snapshot.members)
    if (missing_count := snapshot.expected_entry_count - live_count) > 0:
        message = (
            f"Missing: {missing_count} of {snapshot.expected_entry_count} entry nodes. Accepting a prompt takes 2."
        )
        yield Problem("warning", message, f"Start {format_count(missing_count, 'entry node')}.")
    if snapshot.activity.entry_count < live_count:
        message = f"The traffic figures cover only {snapshot.activity.entry_count} of {live_count} entry nodes."
        yield Problem("notice", message, "If this lasts, check TCP between the `--listen` ports of the entry nodes.")


def _find_mixed_versions(members: Sequence[MemberView]) -> Iterator[Problem]:
    counts = Counter(member.version or "unknown" for member in members if member.state not in ("dead", "left"))
    if len(counts) > 1:
        versions = format_list([f"{version} on {format_count(count, 'node')}" for version, count in counts.items()])
        yield Problem("notice", f"Versions differ: {versions}.", "Finish the upgrade.")
