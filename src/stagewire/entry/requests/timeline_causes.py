"""Names the node that interrupted or delayed a request, from the pipeline's status and from membership."""

from typing import NamedTuple

from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.stream import AttemptReason
from stagewire.entry.timeline import Cause
from stagewire.membership import Membership, MemberStatus
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import Location
from stagewire.pipeline.summary import PipelineSummary
from stagewire.placement.advertisement import SLOWNESS_TAG, UNAVAILABLE_TAG
from stagewire.transport.interface import NodeId

MAX_PAUSE_RATIO = 2.0  # Between a gap and the pause of a process that explains it, either way.


class Ring(NamedTuple):
    """The wiring on which an attempt ran. `view` may have a later one."""

    view: PipelineView
    pipeline: int
    epoch: int
    location: Location


def find_failover_cause(membership: Membership, ring: Ring, reason: AttemptReason) -> Cause | None:
    """Return why an attempt with `reason` replaced the one on `ring`, or None while no evidence names a node."""
    if reason is AttemptReason.REBALANCE:
        return find_slow_stage(membership, ring)
    if reason in (AttemptReason.PREEMPTED, AttemptReason.EXPIRED, AttemptReason.TAKEOVER):
        return None
    status, causes = ring.view.status, list[tuple[str, NodeId | None]]()
    records = [record for node_id in ring.location if (record := membership.get_member(node_id))]
    leaving_ids = [item.node_id for item in records if item.status is MemberStatus.LEFT or UNAVAILABLE_TAG in item.tags]
    draining = [("stage_draining", node_id) for node_id in leaving_ids]
    if reason is AttemptReason.DRAIN:
        causes += draining
    elif reason is AttemptReason.LINK_LOST:
        causes.append(("stage_unreachable", ring.location[0]))
    else:
        if status.epoch == ring.epoch:
            causes += (("stage_failed", ring.location[stage]) for stage in status.failures)
            causes.append(("link_blocked", status.blocked_link and status.blocked_link[1]))
            causes.append(("stage_unreachable", status.unreachable_id))
        silent = (item for item in records if item.status in (MemberStatus.SUSPECT, MemberStatus.DEAD))
        causes += (("stage_unreachable", item.node_id) for item in silent)
        causes += draining
        if reason is AttemptReason.SILENCE and (pause := _find_longest_pause(ring)) and pause[0] > NOTICEABLE_DELAY_S:
            causes.append(("stage_paused", pause[1]))
    named = (_name_stage(membership, ring, code, node_id) for code, node_id in causes if node_id in ring.location)
    return next(named, None)


def find_outage_cause(membership: Membership, pipelines: list[PipelineSummary]) -> Cause | None:
    """Return None if a pipeline is ready."""

    def list_lost_stages(pipeline: PipelineSummary) -> list[Cause]:
        records = enumerate(membership.get_member(node_id or "") for node_id in pipeline.stages)
        lost = (stage for stage, record in records if record is None or record.status is not MemberStatus.ALIVE)
        return [Cause("no_pipeline", stage=stage, pipeline=pipeline.pipeline) for stage in lost]

    if any(pipeline.ready for pipeline in pipelines):
        return None
    causes: list[Cause] = min(map(list_lost_stages, pipelines), key=len, default=[])
    return causes[0] if causes else Cause("no_pipeline")


def find_paused_stage(membership: Membership, ring: Ring, gap_s: float) -> Cause | None:
    if (pause := _find_longest_pause(ring)) and explains_gap(pause[0], gap_s):
        return _name_stage(membership, ring, "stage_paused", pause[1])
    return None


def find_slow_stage(membership: Membership, ring: Ring) -> Cause | None:
    for node_id in ring.location:
        if (record := membership.get_member(node_id)) and SLOWNESS_TAG in record.tags:
            return _name_stage(membership, ring, "stage_slow", node_id)
    return None


def explains_gap(pause_s: float, gap_s: float) -> bool:
    return gap_s / MAX_PAUSE_RATIO <= pause_s <= gap_s * MAX_PAUSE_RATIO


def _find_longest_pause(ring: Ring) -> tuple[float, NodeId] | None:
    if ring.view.location != ring.location:
        return None
    pauses = (speed.pause_s for speed in ring.view.status.stage_speeds)
    return max(zip(pauses, ring.location, strict=False), default=None)


def _name_stage(membership: Membership, ring: Ring, code: str, node_id: NodeId) -> Cause:
    record = membership.get_member(node_id)
    address = record.qualified_address if record else None
    return Cause(code, node_id, address, ring.location.index(node_id), ring.pipeline)
