"""The input and the output of the functions that diagnose the cluster."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import msgspec

from stagewire.api.cluster_view.activity import ClusterActivity
from stagewire.api.cluster_view.load import LoadView
from stagewire.api.cluster_view.members import MemberView
from stagewire.config import Config
from stagewire.entry.request_log.interface import BlockedGroup
from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.advertisement import Advertisement
from stagewire.transport.interface import NodeId

Severity = Literal["critical", "warning", "notice"]
StoreProblem = Literal["unwritable", "backlog", "damaged_file"]
SEVERITIES: tuple[Severity, ...] = ("critical", "warning", "notice")


class Problem(msgspec.Struct):
    severity: Severity  # Critical: calls are refused, or a secret is stale. Warning: less capacity or redundancy.
    message: str
    remedy: str
    command: str | None = None  # The shell command that `remedy` refers to.
    is_outage: bool = False  # This entry node can serve no prompt.


class ModelView(msgspec.Struct):
    model: str
    fingerprint: str  # Shortened by `compute_model_digest`.
    ready_pipelines: int
    stage_nodes: int


@dataclass(frozen=True)
class ClusterSnapshot:
    node_id: NodeId
    config: Config
    config_path: Path | None
    is_key_required: bool
    models: Sequence[ModelView]  # That of `[model]`, then that of `[previous_model]`, if any.
    members: Sequence[MemberView]
    pipelines: Sequence[PipelineSummary]
    spares: Sequence[Advertisement]  # Of the nodes that can take a name, now or once they have loaded.
    expected_pipeline_count: int
    expected_entry_count: int
    activity: ClusterActivity
    refusal_reason: str | None  # The message of a recent 429 `overloaded`.
    health_reason: str | None
    store_problems: Mapping[NodeId, StoreProblem | None]  # By entry node.
    blocked_groups: Sequence[BlockedGroup]  # Of the request log.
    drain_delay_reason: str | None  # Of this entry node.
    load: LoadView
