"""Describes the progress of a change from `[previous_model]` to `[model]`."""

from collections.abc import Iterator, Sequence

from stagewire.api.cluster_view.members import MemberView
from stagewire.api.cluster_view.phrases import format_count
from stagewire.api.cluster_view.snapshot import ClusterSnapshot, ModelView, Problem
from stagewire.model.interface import ModelBackend
from stagewire.pipeline.names import STAGE_ROLE
from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.advertisement import compute_model_digest


def describe_model(
    backend: ModelBackend, members: Sequence[MemberView], pipelines: Sequence[PipelineSummary]
) -> ModelView:
    digest = compute_model_digest(backend.fingerprint)
    return ModelView(
        backend.model_id,
        digest,
        sum(pipeline.ready and pipeline.fingerprint == backend.fingerprint for pipeline in pipelines),
        sum(member.role == STAGE_ROLE and member.is_live and member.fingerprint == digest for member in members),
    )


def find_model_change_problems(snapshot: ClusterSnapshot) -> Iterator[Problem]:
    if len(snapshot.models) < 2:
        return
    new, previous = snapshot.models
    message = f"Model change: {_describe_capacity('new', new)}, and {_describe_capacity('previous', previous)}."
    if previous.stage_nodes:
        remedy = "Drain each stage node of the previous model, and start it with this entry node's [model] table."
    else:
        remedy = (
            f"After entry.retention_s = {snapshot.config.entry.retention_s:g} s, "
            "remove [previous_model] and restart the entry nodes."
        )
    if previous.ready_pipelines and not new.ready_pipelines:
        yield Problem("warning", f"{message} Only the previous model answers prompts.", remedy)
    else:
        yield Problem("notice", message, remedy)


def _describe_capacity(adjective: str, model: ModelView) -> str:
    pipelines = format_count(model.ready_pipelines, "ready pipeline")
    return f"the {adjective} model {model.model} has {pipelines} and {format_count(model.stage_nodes, 'stage node')}"
