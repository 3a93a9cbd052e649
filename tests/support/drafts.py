"""A simulated cluster whose streams have draft tokens."""

from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.compute_checks import ComputeChecker


def create_draft_config(acceptance, row_ms=0.5):
    """Most of a pass is its fixed cost, as with a real model."""
    model = replace(SMALL_CONFIG.model, draft_acceptance=acceptance)
    return replace(SMALL_CONFIG, model=model, compute=ComputeConfig(row_ms, row_ms, 10.0))


class CheckedCluster(SimulatedCluster):
    """It also compares every pass, and everything that a stage reads from a cache, with the reference run."""

    def __init__(self, config):
        super().__init__(config=config)
        self.violations = []
        self._checker = ComputeChecker(self, self.violations)

    def submit_request(self, *arguments, **options):
        client = super().submit_request(*arguments, **options)
        self._checker.add_reference_states(client)
        return client

    def verify_completion(self, timeout_s=60.0):
        super().verify_completion(timeout_s)
        assert self.violations == []

    def get_draft_counters(self, pipeline=0):
        return self.find_holder(pipeline, 0).node.stage.worker.table.draft_counters

    def list_drafting_attempts(self):
        tables = (head.table for stage in self.stages if (head := stage.node.stage.head) and head.table)
        return [attempt for table in tables for attempt in table.attempts.values() if attempt.draft_ids]
