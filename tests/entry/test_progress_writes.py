"""The bytes that entry nodes write to save the progress of a running request. Times are virtual."""

import msgspec
import pytest
from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.request_log import log_schema
from stagewire.model import synthetic
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from tests.support.entry import EntryCluster

pytestmark = [pytest.mark.extended, pytest.mark.simulations]


def test_logprobs_of_a_running_request_are_not_rewritten_at_each_save(monkeypatch):
    write_metadata, written_sizes = log_schema.write_metadata, []
    sample_token = synthetic._sample_token  # It computes no logprobs.
    monkeypatch.setattr(synthetic, "_sample_token", lambda *items: replace(sample_token(*items), logprobs=bytes(168)))

    def record_write(connection, values):
        written_sizes.extend(map(len, values.values()))
        write_metadata(connection, values)

    with EntryCluster(config=replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=20))).start() as cluster:
        monkeypatch.setattr(log_schema, "write_metadata", record_write)
        state = cluster.accept_request(cluster.entries[0], "request", max_tokens=4000, top_logprobs=20)
        state.subscribe(lambda: None)
        cluster.world.run_for(20)
        logprob_bytes = len(msgspec.msgpack.encode(state.logprobs))
        assert state.outcome is None and logprob_bytes > 100 * len(state.token_ids) > 0
        assert sum(written_sizes) / len(cluster.entries) <= 3 * logprob_bytes
