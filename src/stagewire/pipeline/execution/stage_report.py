"""Applies the settings that a heartbeat carries, and adds this stage's costs and health to it."""

from msgspec.structs import replace

from stagewire.model.interface import SamplingParams
from stagewire.pipeline.cost import PassCost
from stagewire.pipeline.execution.health import StageHealth
from stagewire.pipeline.execution.worker import Worker
from stagewire.pipeline.links.bulk import BulkLinks
from stagewire.pipeline.links.ring_links import RingLinks
from stagewire.pipeline.messages import RingReport
from stagewire.pipeline.wiring.fence import Wiring


class StageReporter:
    def __init__(self, worker: Worker, health: StageHealth, bulk_links: BulkLinks, ring_links: RingLinks) -> None:
        self.worker = worker
        self.failure: str | None = None
        self.sampling_fields = list(SamplingParams.__struct_fields__)
        self._health = health
        self._bulk_links = bulk_links
        self._ring_links = ring_links

    def update_report(self, wiring: Wiring, report: RingReport, interval_s: float) -> None:
        worker, table, links = self.worker, self.worker.table, self._ring_links
        self._bulk_links.queue_delay_s, table.sender.copy_interval_s = report.queue_delay_s, report.copy_interval_s
        worker.reads_rows = report.copies_rows
        if wiring.stage:
            links.check_inbound(wiring, report, interval_s)
        links.report_outbound(wiring, report)
        cost, link_s = self._get_pass_cost(), links.get_activation_time()
        report.cost.add_stage(cost, link_s, table.manager.capacity)
        report.stage_speeds.append(worker.statistics.speed_meter.measure_speed(cost.fixed_s + cost.token_s, link_s))
        report.kv_usage = report.kv_usage.add_stage(table.usage)
        report.is_stalled |= self._health.is_stalled
        report.verifies_drafts &= worker.loaded is not None and worker.loaded.verifies_drafts
        if self.failure is not None:
            report.failures[wiring.stage] = self.failure
        if report.sampling_fields is not None:
            report.sampling_fields = [name for name in report.sampling_fields if name in self.sampling_fields]
        if request_ids := table.copies.list_uncopied_requests() + table.conversations.list_uncopied_requests():
            report.uncopied_request_ids = list(dict.fromkeys(report.uncopied_request_ids + request_ids))
        report.unreachable_standby_ids += table.copies.list_unreachable_targets()

    def _get_pass_cost(self) -> PassCost:
        cost, sequences = self.worker.cost, self.worker.sequences.values()
        context_count = sum(len(sequence.chain.token_ids) for sequence in sequences) / max(1, len(sequences))
        # The queued pass hides as much of the overhead as it lasts. Larger micro-batches pay the rest less often.
        fixed_s = max(cost.fixed_s, self.worker.statistics.overhead_s - cost.token_s)
        return replace(cost, fixed_s=fixed_s, token_s=cost.token_s + context_count * cost.context_s)
