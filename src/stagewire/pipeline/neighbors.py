"""Connects stages as soon as a name has a holder. On demand, the handshakes would follow one another."""

from stagewire.actor import CONTROL_LANE
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.links.bulk import BulkLinks
from stagewire.pipeline.messages import DECODE_LANE
from stagewire.pipeline.names import StageName


def open_neighbor_lanes(context: StageContext, links: BulkLinks, name: StageName, changed_stage: int) -> None:
    """Open the lanes from the holder of `name` to that of `changed_stage`, or to every stage if they are the same."""
    holders = context.resolve_holders(name.pipeline)
    for stage, holder in enumerate(holders):
        if holder is None or stage == name.stage or changed_stage not in (stage, name.stage):
            continue
        if 0 in (stage, name.stage) or abs(stage - name.stage) == 1:
            context.actor.open_lane(holder.node_id, CONTROL_LANE)
        if stage == name.stage + 1:
            links.get_link(holder.node_id).is_successor = True  # Its round trip takes several samples.
            context.actor.open_lane(holder.node_id, DECODE_LANE)
        if stage == (name.stage - 1) % len(holders):  # With no other pipeline, a new predecessor fetches from here.
            links.get_link(holder.node_id)
