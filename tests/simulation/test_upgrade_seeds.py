"""Seeded runs whose entry nodes start on the disks of formats 1 to 3, and import them under faults and load."""

import dataclasses
from random import Random
from types import SimpleNamespace

import pytest

from stagewire.entry.errors import RequestNotFoundError, UnavailableError
from stagewire.entry.records import Outcome, RequestRecord
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.client import capture_response
from stagewire.testing.simulation.clock import START_UNIX_TIME
from stagewire.testing.simulation.run import SeededRun
from stagewire.testing.simulation.shape import FIRST_STORE_SEED, choose_shape
from tests.support.old_formats import OldRow, count_old_rows, create_old_disk

# None of these destroys a disk, because the injector cannot tell when the import would survive that.
FAULT_KINDS = ("pause", "power_loss", "full_disk", "slow_disk", "failing_disk", "tcp_reject", "tcp_cut", "partition")
REQUEST_COUNT = 24


class UpgradeRun(SeededRun):
    def __init__(self, seed):
        self.random, shape = Random(f"upgrade {seed}"), choose_shape(seed)
        fault_weights = dict.fromkeys(self.random.sample(FAULT_KINDS, 4), 1)
        super().__init__(seed, dataclasses.replace(shape, fault_weights=fault_weights, request_count=8))
        self.version, self.expected_texts, self.running_ids, self.served_count = seed % 3 + 1, {}, [], 0
        row_lists = [[] for _ in range(shape.entry_count)]
        for index in range(REQUEST_COUNT):
            self.add_old_request(f"old-{index}", row_lists)
        self.old_disks = [
            create_old_disk(self._world, self.version, index, len(row_lists), rows, START_UNIX_TIME)
            for index, rows in enumerate(row_lists)
        ]
        unused_disks, start_entry = (
            {f"entry-{index}": each for index, each in enumerate(self.old_disks)},
            self.cluster.start_entry,
        )
        self.cluster.start_entry = lambda disk=None, **options: start_entry(
            disk or unused_disks.pop(options.get("host"), None), **options
        )
        self._world.call_later(0, self.start_lookups)

    def add_old_request(self, request_id, row_lists):
        """Its last write is on two holders. The third has that, an earlier one or none."""
        random, reference = self.random, self.cluster.reference
        prompt_ids, sampling = random.choices(range(4096), k=20), SamplingParams(max_tokens=20, ignore_eos=True)
        record = RequestRecord(
            request_id, "old", "", START_UNIX_TIME, reference.backend.fingerprint, prompt_ids, sampling
        )
        output, holders = (
            reference.generate(prompt_ids, sampling),
            tuple(random.sample(range(len(row_lists)), min(len(row_lists), 3))),
        )
        running = row = OldRow(record, holders)
        for add_reference_states in self._workload.submit_callbacks:
            add_reference_states(SimpleNamespace(record=record))
        self.expected_texts[request_id] = output.texts
        match random.choice(("running", "completed", "deleted")[: self.version + 1]):
            case "completed":
                row = OldRow(
                    record, holders, Outcome("completed", "length", finished_at=START_UNIX_TIME), output.token_ids
                )
            case "deleted":
                row = OldRow(record, holders, Outcome("cancelled", erasure_reason="deleted"))
                self.expected_texts[request_id] = None
            case _:
                self.running_ids.append(request_id)
        for index, copy in zip(holders, [row, row, random.choice([None, running, row])], strict=False):
            row_lists[index] += filter(None, [copy])

    def start_lookups(self):
        if entries := [entry for entry in self.cluster.entries if entry.is_started]:
            entry = self.random.choice(entries)
            entry.process.spawn(self.check_request(entry, self.random.choice(list(self.expected_texts))))
        if self._world.now < self.shape.fault_phase_s:
            self._world.call_later(self.random.expovariate(4), self.start_lookups)

    async def check_request(self, entry, request_id, *, is_final=False):
        response = await capture_response(entry.node.service.find_request(request_id, "old"))
        expected = self.expected_texts[request_id]
        if isinstance(response, UnavailableError):
            is_right = not is_final
        elif expected is None or isinstance(response, RequestNotFoundError):
            is_right = expected is None and isinstance(response, RequestNotFoundError)
        elif response.outcome is None:
            is_right = (
                not is_final and request_id in self.running_ids and response.texts == expected[: len(response.texts)]
            )
        elif response.status == "completed":
            is_right = response.texts == expected
        else:
            is_right = request_id in self.running_ids and response.outcome.error_code == "stage_unavailable"
        self.served_count += not isinstance(response, UnavailableError)
        if not is_right:
            self._violations.append(
                f"I7: at {self._world.now:.1f} s, {entry.host} reports {request_id} as {response!r}"
            )

    def _run_liveness_phase(self):
        super()._run_liveness_phase()
        entries = self.cluster.entries
        self.cluster.wait_until(lambda: self._violations or not any(count_old_rows(entry.disk) for entry in entries))
        self.cluster.wait_until(
            lambda: self._violations or not any(each.node.service.log.unfinished_ids for each in entries)
        )
        for request_id in self.expected_texts:
            entry = self.random.choice(entries)
            entry.process.run_until_complete(self.check_request(entry, request_id, is_final=True))


@pytest.mark.extended
@pytest.mark.parametrize("seed", [FIRST_STORE_SEED + offset for offset in (1, 2, 12, 24, 26)])
def test_upgrade_under_faults_serves_and_completes_every_old_request(seed):
    run = UpgradeRun(seed)
    assert run.execute().violations == []
    assert run.served_count > REQUEST_COUNT and run.running_ids
