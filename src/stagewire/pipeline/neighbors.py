"""Connects stages as soon as a name has a holder. On demand, the handshakes would follow one another."""

from stagewire.actor import CONTROL_LANE
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.execution.sequence_table import SequenceTable
from stagewire.pipeline.messages import DECODE_LANE, PREFILL_LANES
from stagewire.pipeline.names import StageName


def open_neighbor_lanes(context: StageContext, table: SequenceTable, name: StageName, changed_stage: int) -> None:
    """Open the lanes from the holder of `name` to that of `changed_stage`, or to every stage if they are the same."""
    holders = context.resolve_holders(name.pipeline)
    for stage, holder in enumerate(holders):
        if holder is None or stage == name.stage or changed_stage not in (stage, name.stage):
            continue
        if 0 in (stage, name.stage) or abs(stage - name.stage) == 1:
            context.actor.open_lane(holder.node_id, CONTROL_LANE)
        if stage == name.stage + 1:
            for lane in (DECODE_LANE, *PREFILL_LANES):
                context.actor.open_lane(holder.node_id, lane)
        if stage == (name.stage - 1) % len(holders) and table.manager.blocks:  # A new predecessor may fetch some.
            table.transfer.open_lanes(holder.node_id)
