"""Calls to the entry service of simulated nodes."""

import itertools
from collections import Counter

import msgspec
import pytest
from msgspec.structs import replace

from stagewire.entry.errors import UnavailableError
from stagewire.entry.records import Outcome, RequestRecord, encode_record
from stagewire.entry.request_log import view_change, views
from stagewire.entry.request_log.ids import get_shard, parse_request_id
from stagewire.entry.request_log.interface import Content
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG, SimulatedCluster
from stagewire.testing.simulation.disk import SimulatedDisk
from stagewire.testing.simulation.storage_checks import count_durable_copies, read_durable_rows

PRINCIPAL = "principal"
UNIX_TIME = 1_800_000_000.0
MEMBER_DEATH_S = 20  # Membership has then declared a silent process dead.


def create_record(
    request_id, *, principal=PRINCIPAL, user="", fingerprint="model", prompt_length=20, is_stored=True, **sampling
):
    sampling = SamplingParams(**{"max_tokens": 30, "ignore_eos": True} | sampling)
    prompt_ids = [*request_id.encode(), *[7] * prompt_length]
    return RequestRecord(request_id, principal, user, 0.0, fingerprint, prompt_ids, sampling, is_stored=is_stored)


def get_key(request_id):
    return parse_request_id(request_id)[0]


def create_key_in_shard(key):
    """Return another key of the shard of `key`."""
    candidates = (f"{key}-{index}" for index in itertools.count())
    return next(candidate for candidate in candidates if get_shard(candidate) == get_shard(key))


def shorten_tombstones(monkeypatch):
    """A tombstone is then dropped within about `retention_s` + 6 s of its request's expiry."""
    monkeypatch.setattr(view_change, "TOMBSTONE_MARGIN_S", 1.0)
    monkeypatch.setattr(view_change, "MAX_VIEW_AGE_S", 4.0)
    monkeypatch.setattr(views, "MIN_BUCKET_S", 1.0)


def list_missing_addresses(entry):
    return entry.node.service.list_missing_addresses()


def list_hosts(machines):
    return [machine.host for machine in machines]


class EntryCluster(SimulatedCluster):
    """The methods run the world until the call returns, and attach no client.

    They take a request's id, or its key. As a client does, they send the id once an acceptance has returned it.
    """

    def __init__(self, seed=0, config=SMALL_CONFIG, **entry_settings):
        super().__init__(seed, replace(config, entry=replace(config.entry, **entry_settings)))
        self._records = {}  # By key, and by id once accepted. A decided request no longer stores its prompt.
        self._request_ids = {}

    def __exit__(self, *exception_info):
        super().__exit__(*exception_info)
        assert not self.find_actor_failures()

    def start(self, *arguments, **options):
        """Also run until the entry nodes know each other, which a node's health does not require."""
        super().start(*arguments, **options)
        self.wait_until(lambda: self.sum_statistic("stores_writable") == len(self.entries) ** 2)
        return self

    def create_record(self, key, **fields):
        self._records[key] = create_record(key, fingerprint=self.reference.backend.fingerprint, **fields)
        return self._records[key]

    def get_request_id(self, key):
        client_ids = {client.record.request_id: client.request_id for client in self.clients}
        return (client_ids | self._request_ids).get(key, key)

    def submit_record(self, entry, record, *, is_idempotent=True, is_best_effort=True, **options):
        """By default the key is like one that the proxy generates. A caller's own key is not `is_best_effort`."""
        record = replace(record, is_key_best_effort=is_best_effort)
        call = entry.node.service.submit_request(record, is_idempotent=is_idempotent, **options)
        state = entry.process.run_until_complete(call)
        self._request_ids.setdefault(record.request_id, state.record.request_id)
        self._records.setdefault(state.record.request_id, record)
        return state

    def accept_request(self, entry, key, *, is_idempotent=False, is_best_effort=True, **fields):
        record = self.create_record(key, **fields)
        return self.submit_record(entry, record, is_idempotent=is_idempotent, is_best_effort=is_best_effort)

    def complete_requests(self, request_count, prefix="finished"):
        """Return their keys."""
        keys = [f"{prefix}-{index}" for index in range(request_count)]
        entries = itertools.cycle(self.entries)
        states = [self.accept_request(next(entries), key, max_tokens=3) for key in keys]
        self.wait_until(lambda: all(state.outcome for state in states))
        return keys

    def create_groups(self, entry, keys):
        """Give the shards of `keys` their groups, as earlier requests would have."""
        for key in keys:
            entry.process.run_until_complete(entry.node.service.log.locate_request(key, is_idempotent=False))
        self.world.run_for(1)

    def store_records(self, entry, records, **content):
        """Write `records` to the log with no driver. With `content`, also decide them as completed."""
        log = entry.node.service.log

        async def store_record(record):
            location = await log.locate_request(record.request_id, is_idempotent=False)
            self._request_ids[record.request_id] = location.request_id
            encoded_record = encode_record(replace(record, request_id=location.request_id))
            request = await log.create_request(location, encoded_record)
            if content:
                decision = Content(encoded_record, Outcome("completed", "length"), **content)
                await log.decide_request(request, decision, self.config.entry.retention_s)

        tasks = [entry.process.spawn(store_record(record)) for record in records]
        self.wait_until(lambda: all(task.done() for task in tasks))

    def find_request(self, entry, key, principal=PRINCIPAL):
        return entry.process.run_until_complete(entry.node.service.find_request(self.get_request_id(key), principal))

    def resume_request(self, entry, key, principal=PRINCIPAL, **options):
        call = entry.node.service.resume_request(self.get_request_id(key), principal, **options)
        return entry.process.run_until_complete(call)

    def resume_with_prompt(self, entry, state, last_event_id=None):
        """Resume the request that another node accepted as `state`, as a POST with its body and digest does."""
        request_id = state.record.request_id

        async def rebuild_record():
            return replace(self._records[request_id], request_id=request_id)

        options = {"last_event_id": last_event_id, "digest": state.digest, "rebuild_record": rebuild_record}
        return self.resume_request(entry, request_id, **options)

    def cancel_request(self, entry, key, principal=PRINCIPAL):
        return entry.process.run_until_complete(entry.node.service.cancel_request(self.get_request_id(key), principal))

    def delete_request(self, entry, key, principal=PRINCIPAL):
        entry.process.run_until_complete(entry.node.service.delete_request(self.get_request_id(key), principal))

    def restart_entry(self, entry, disk=None):
        entry.process.kill()
        restarted = self.start_entry(disk or entry.disk, host=entry.host, site=entry.site)
        self.wait_until(lambda: restarted.is_started)
        return restarted

    def create_disk(self):
        return SimulatedDisk(self.world)

    def forget_stores(self, entry, lost_entries):
        """Check that `entry` names exactly the addresses of `lost_entries` as missing, and forget them."""
        addresses = sorted(each.process.address for each in lost_entries)
        self.world.run_until(lambda: list_missing_addresses(entry) == addresses, 10, 0.1)
        assert list_missing_addresses(entry) == addresses
        deadline = self.world.now + MEMBER_DEATH_S  # The command refuses while membership reports a node as alive.
        while errors := entry.process.run_until_complete(entry.node.forget_stores(addresses)).errors:
            assert self.world.now < deadline, errors
            self.world.run_for(1)

    def assert_unavailable_until_forgotten(self, entry, key, lost_entries):
        with pytest.raises(UnavailableError, match="forget"):
            self.find_request(entry, key)
        self.forget_stores(entry, lost_entries)

    def isolate_machines(self, *machines):
        hosts = list_hosts(machines)
        return self.network.partition(hosts, [other.host for other in self.machines if other.host not in hosts])

    def count_copies(self, entries=None):
        """Return the number of fsynced copies by key."""
        copy_counts = count_durable_copies(entry.disk for entry in entries or self.entries)
        return Counter(map(get_key, copy_counts.elements()))

    def list_holders(self, key):
        return [entry for entry in self.entries if self.count_copies([entry])[get_key(key)]]

    def get_finish_events(self, key):
        return [event for event in self.world.get_events("request_finished") if get_key(event["request_id"]) == key]

    def get_driver(self, entry):
        (driver,) = entry.node.service.actor.driver_table.drivers.values()
        return driver

    def sum_statistic(self, name):
        return sum(entry.node.service.get_statistics()[name] for entry in self.entries)

    def count_drivers(self):
        return self.sum_statistic("num_requests_running") + self.sum_statistic("num_requests_waiting")

    def generate_reference(self, key):
        records = {client.record.request_id: client.record for client in self.clients} | self._records
        record = records.get(self.get_request_id(key)) or records[get_key(key)]
        return self.reference.generate(record.prompt_ids, record.sampling)

    def verify_request(self, entry, key):
        state, expected = self.find_request(entry, key), self.generate_reference(key)
        assert state.status == "completed"
        assert (state.texts, state.outcome.finish_reason) == (expected.texts, expected.finish_reason)
        assert "".join(state.texts) + state.final_text == expected.text

    def read_stored_body(self, entry, key):
        (body,) = {row.body for row in read_durable_rows(entry.disk) if get_key(row.request_id) == get_key(key)}
        return body

    def verify_stored_request(self, entry, key):
        """Verify the row on the disk of `entry`, without which a lookup may succeed too."""
        content = msgspec.msgpack.decode(self.read_stored_body(entry, key), type=Content)
        expected = self.generate_reference(key)
        assert (content.token_ids, content.outcome.finish_reason) == (expected.token_ids, expected.finish_reason)
        self.verify_request(entry, key)
