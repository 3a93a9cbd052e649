"""The messages between planners and stage nodes."""

from stagewire.actor import Message
from stagewire.membership.records import MemberRecord
from stagewire.pipeline.names import StageName
from stagewire.transport.interface import NodeId

CLAIMANT_ACTOR_ID = "claimant"
PLANNER_ACTOR_ID = "planner"
PROBER_ACTOR_ID = "link-prober"
LINK_SURVEY_ACTOR_ID = "link-survey"
MODEL_SELECTOR_ACTOR_ID = "model-selector"


class Suggestion(Message, tag="suggestion"):
    """Asks a node to claim `name`, or to become a spare if it is None.

    It applies only while the node's record has `incarnation`, so a late or ill-informed suggestion has no effect.
    The node's next record is the reply.
    """

    name: StageName | None
    incarnation: int
    records: list[MemberRecord]  # The previous holder of `name`, and the nodes in `notify_ids`.
    notify_ids: list[NodeId]  # Future neighbours, and the successor to the node's current name.
    replaced_id: NodeId | None = None  # The working holder of `name`, which yields once this node has loaded.
    awaits_successor: bool = False  # The node keeps its current name until a successor has loaded.
    preloaded_stage: int | None = None  # With no `name`: the weights to load while the node is a spare.


class SpeedVerdict(Message, tag="speed_verdict"):
    """Tells a holder what to advertise, so that every entry node and every later planner knows it."""

    slowness: str | None  # None if it has measured well again.


class ProbeLink(Message, tag="probe_link"):
    """Asks a stage node to send bulk data to `peer`. The reply is a `LinkRate`."""

    peer: MemberRecord
    is_rate_needed: bool  # If False, one short train tests whether the link passes data at all.


class LinkRate(Message, tag="link_rate"):
    is_reachable: bool
    bytes_per_s: float | None = None  # None if the round trip is too long for a bounded probe.


class ProbeFrame(Message, tag="probe_frame"):
    """Carries the payload of a probe. Sent as a call it has none, and its reply acknowledges the earlier frames."""

    padding: bytes = b""  # The reply repeats it.


class SiteLinkGroups(Message, tag="site_link_groups"):
    """The result of the leader's survey, from which the other planners continue."""

    site: str
    groups: dict[str, int | None]  # By host.
    recent_rates: list[float]


class RetireModel(Message, tag="retire_model"):
    """Asks an entry node to accept no request for a model whose last pipeline drains. The reply is a `RequestCount`."""

    fingerprint: str
    duration_s: float  # 0 only counts the requests, and does not end the retirement that another stage began.
    target_id: str | None = None  # If set, the recipient relays the call to that entry node.


class RequestCount(Message, tag="request_count"):
    count: int  # The model's requests that the entry node drives, plus its undriven ones. -1 if a relay failed.
    silent_addresses: tuple[str, ...] = ()  # Of entry nodes that may be the only holders of further requests.


class CurrentRecord(Message, tag="current_record"):
    """A draining node's call to a claimant, and the reply. Each has its sender's own record."""

    record: MemberRecord
    relayed_to: NodeId | None = (
        None  # The callee passes the call on to this node, and returns its reply if it gets one.
    )
    is_relay_failed: bool = False  # In the reply.


class ListReadyPipelines(Message, tag="list_ready_pipelines"):
    """A call to a planner. The reply is a `ReadyPipelines`."""


class ReadyPipelines(Message, tag="ready_pipelines"):
    pipelines: list[int]


def list_dependent_names(name: StageName, stage_count: int) -> list[StageName]:
    """Return the names whose holders resolve `name` during wiring: the first stage and both neighbours."""
    stages = {0, (name.stage - 1) % stage_count, (name.stage + 1) % stage_count} - {name.stage}
    return [StageName(name.pipeline, stage) for stage in sorted(stages)]
