"""The collaborators that every part of a stage shares."""

from dataclasses import dataclass

from stagewire.actor import Actor, ActorAddress
from stagewire.config import Config
from stagewire.membership import Membership
from stagewire.membership.records import MemberRecord
from stagewire.model.interface import ModelBackend
from stagewire.pipeline.host import Host
from stagewire.pipeline.names import StageName
from stagewire.pipeline.wiring.fence import Fence
from stagewire.registry import Registry
from stagewire.transport.interface import Environment


@dataclass(frozen=True, slots=True)
class StageContext:
    actor: Actor
    environment: Environment
    membership: Membership
    registry: Registry
    backend: ModelBackend
    config: Config
    fence: Fence
    host: Host

    def resolve_holders(self, pipeline: int) -> list[ActorAddress | None]:
        stages = range(self.config.model.stage_count)
        return [self.registry.resolve_name(str(StageName(pipeline, stage))) for stage in stages]

    def collect_records(self, pipeline: int) -> list[MemberRecord]:
        """Return the local record, and the newest record of each node that claims a name in `pipeline`."""
        records = {self.environment.node_id: self.membership.local_record}
        for stage in range(self.config.model.stage_count):
            for record in self.registry.get_claimant_records(str(StageName(pipeline, stage))):
                records[record.node_id] = record
        return list(records.values())
