"""The message from the planner to a stage node."""

from stagewire.actor import Message
from stagewire.membership.records import MemberRecord
from stagewire.pipeline.names import StageName
from stagewire.transport.interface import NodeId

CLAIMANT_ACTOR_ID = "claimant"
PLANNER_ACTOR_ID = "planner"


class Suggestion(Message, tag="suggestion"):
    """Asks a node to claim `name`, or to become a spare if it is None.

    It applies only while the node's record has `incarnation`, so a late or ill-informed suggestion has no effect.
    The node's next record is the reply.
    """

    name: StageName | None
    incarnation: int
    records: list[MemberRecord]  # The previous holder of `name`, and the nodes in `notify_ids`.
    notify_ids: list[NodeId]  # Future neighbours, and the successor to the node's current name.


def list_dependent_names(name: StageName, stage_count: int) -> list[StageName]:
    """Return the names whose holders resolve `name` during wiring: the first stage and both neighbours."""
    stages = {0, (name.stage - 1) % stage_count, (name.stage + 1) % stage_count} - {name.stage}
    return [StageName(name.pipeline, stage) for stage in sorted(stages)]
