"""Calls to the entry service of simulated nodes, and request logs on real disks."""

from contextlib import asynccontextmanager
from random import Random
from types import SimpleNamespace

from msgspec.structs import replace

from stagewire.entry.records import RequestRecord
from stagewire.entry.request_log.copies import RequestCopy, decode_record, encode_record
from stagewire.entry.request_log.disk import open_disk
from stagewire.entry.request_log.request_log import RequestLog
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.storage_checks import count_durable_copies

PRINCIPAL = "principal"
UNIX_TIME = 1_800_000_000.0
MEMBER_DEATH_S = 20  # A store is lost only after membership has declared its process dead.


def create_record(
    request_id, *, principal=PRINCIPAL, user="", fingerprint="model", prompt_length=20, is_stored=True, **sampling
):
    sampling = SamplingParams(**{"max_tokens": 30, "ignore_eos": True} | sampling)
    prompt_ids = [*request_id.encode(), *[7] * prompt_length]
    return RequestRecord(request_id, principal, user, 0.0, fingerprint, prompt_ids, sampling, is_stored=is_stored)


def create_copy(request_id, holders=("a", "b"), *, is_stored=True, **fields):
    return RequestCopy(request_id, encode_record(create_record(request_id, is_stored=is_stored)), holders, **fields)


@asynccontextmanager
async def open_log(data_directory, run_id="run", unix_time=UNIX_TIME):
    """The log's clock stands still."""
    environment = SimpleNamespace(
        node_id=run_id,
        random=Random(),
        clock=SimpleNamespace(get_unix_time=lambda: unix_time, now=lambda: 0.0),
        log=SimpleNamespace(write_event=lambda event, **fields: None),
    )
    disk = open_disk(data_directory)
    try:
        log = RequestLog(disk, environment, retention_s=60)
        await log.open()
        yield log
    finally:
        await disk.close()


class EntryCluster(SimulatedCluster):
    """The methods run the world until the call returns, and attach no client."""

    def __init__(self, seed=0, config=SMALL_CONFIG, **entry_settings):
        super().__init__(seed, replace(config, entry=replace(config.entry, **entry_settings)))

    def __exit__(self, *exception_info):
        super().__exit__(*exception_info)
        assert not self.find_actor_failures()

    def create_record(self, request_id, **fields):
        return create_record(request_id, fingerprint=self.reference.backend.fingerprint, **fields)

    def accept_request(self, entry, request_id, *, is_idempotent=False, **fields):
        record = self.create_record(request_id, **fields)
        return entry.process.run_until_complete(entry.node.service.submit_request(record, is_idempotent=is_idempotent))

    def complete_requests(self, request_count, prefix="finished"):
        states = [
            self.accept_request(self.entries[index % len(self.entries)], f"{prefix}-{index}", max_tokens=3)
            for index in range(request_count)
        ]
        self.wait_until(lambda: all(state.outcome for state in states))
        return [state.record.request_id for state in states]

    def find_request(self, entry, request_id, principal=PRINCIPAL):
        return entry.process.run_until_complete(entry.node.service.find_request(request_id, principal))

    def resume_request(self, entry, request_id, principal=PRINCIPAL):
        return entry.process.run_until_complete(entry.node.service.resume_request(request_id, principal))

    def cancel_request(self, entry, request_id, principal=PRINCIPAL):
        return entry.process.run_until_complete(entry.node.service.cancel_request(request_id, principal))

    def delete_request(self, entry, request_id, principal=PRINCIPAL):
        entry.process.run_until_complete(entry.node.service.delete_request(request_id, principal))

    def restart_entry(self, entry, disk=None):
        entry.process.kill()
        restarted = self.start_entry(disk or entry.disk, host=entry.host)
        self.wait_until(lambda: restarted.is_started)
        return restarted

    def isolate_machines(self, *machines):
        hosts = [machine.host for machine in machines]
        return self.network.partition(hosts, [other.host for other in self.machines if other.host not in hosts])

    def count_copies(self, entries=None):
        return count_durable_copies(entry.disk for entry in entries or self.entries)

    def list_holders(self, request_id):
        return [entry for entry in self.entries if self.count_copies([entry])[request_id]]

    def sum_statistic(self, name):
        return sum(entry.node.service.get_statistics()[name] for entry in self.entries)

    def count_drivers(self):
        return self.sum_statistic("num_requests_running") + self.sum_statistic("num_requests_waiting")

    def verify_request(self, entry, request_id):
        state = self.find_request(entry, request_id)
        expected = self.reference.generate(state.record.prompt_ids, state.record.sampling)
        assert state.status == "completed"
        assert (state.texts, state.outcome.finish_reason) == (expected.texts, expected.finish_reason)
        assert "".join(state.texts) + state.final_text == expected.text

    def verify_stored_request(self, entry, request_id):
        """Verify the row on the disk of `entry`, which a lookup would merge with the other stores' rows."""
        (copy,) = entry.process.run_until_complete(entry.node.service.actor.log.read_copies([request_id], 1)).copies
        record = decode_record(copy.record)
        expected = self.reference.generate(record.prompt_ids, record.sampling)
        assert (copy.token_ids, copy.outcome.finish_reason) == (expected.token_ids, expected.finish_reason)
        self.verify_request(entry, request_id)
