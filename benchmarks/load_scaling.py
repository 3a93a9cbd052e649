"""Shows how the cost of four kinds of ordinary traffic grows, at one size and at ten times that.

    python -m benchmarks.load_scaling [CASE ...]

A simulated cluster runs the real nodes, so the CPU time is that of all nodes and the simulator, without HTTP.
Each cost is divided by the work that is due. The command fails if such a cost grows by more than `MAX_GROWTH`.
"""

import argparse
import contextlib
import gc
import sys
import time
from unittest import mock

from msgspec.structs import replace

from stagewire.config import ComputeConfig
from stagewire.entry.errors import OverloadedError
from stagewire.entry.request_log import log_schema
from stagewire.entry.tenancy.key_policy import KeyPolicy
from stagewire.entry.tenancy.quotas import Quotas
from stagewire.model import synthetic
from stagewire.model.interface import SamplingParams
from stagewire.testing.simulation.cluster import SMALL_CONFIG
from tests.support import conversations
from tests.support.entry import EntryCluster

MAX_GROWTH = 2.0
LOGPROB_BYTES = 168  # For 20 alternatives.


@contextlib.contextmanager
def measure_costs(cluster, unit_count):
    """Yield a dictionary, which gets the block's costs for each of `unit_count` units of work."""

    def count_sent_bytes():
        return sum(entry.process.endpoint.sent_bytes for entry in cluster.entries)

    costs = {}
    gc.collect()
    gc.disable()  # A full collection would also scan the simulator's record of all events and clients.
    started_at, initial_bytes = time.process_time(), count_sent_bytes()
    yield costs
    costs["cpu_ms"] = 1000 * (time.process_time() - started_at) / unit_count
    costs["sent_bytes"] = (count_sent_bytes() - initial_bytes) / unit_count
    gc.enable()


def measure_closed_streams(stream_count):
    """Cost of a second, after `stream_count` users have closed their streams."""
    config = replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=0.02, batch_delay_ms=100, prefill_delay_ms=0))
    with EntryCluster(config=config).start() as cluster:
        sampling, closed_count = SamplingParams(max_tokens=4000, ignore_eos=True), 0
        while closed_count < stream_count:
            users = map(str, range(closed_count, closed_count + 50))
            clients = [cluster.submit_request(None, sampling, entry=cluster.entries[0], user=user) for user in users]
            cluster.world.run_for(0.5)
            closed_count += sum(client.is_accepted for client in clients)
            for client in clients:
                client.disconnect()
        cluster.world.run_for(15)
        cluster.submit_request(None, SamplingParams(max_tokens=1), entry=cluster.entries[0])
        cluster.world.run_for(15)
        with measure_costs(cluster, 10) as costs:
            cluster.world.run_for(10)
        return {"cpu_ms": costs["cpu_ms"]}


def measure_shared_prefix(request_count):
    """Cost of a request, among `request_count` that start together with one cached prefix."""
    config = replace(conversations.CONFIG, compute=ComputeConfig(delay_ms=0.01))
    with EntryCluster(config=config).start() as cluster:
        prefix, sampling = [index % 251 for index in range(5000)], SamplingParams(max_tokens=2, ignore_eos=True)
        first_client = cluster.submit_request(prefix, sampling, user="agent")
        cluster.wait_until(lambda: first_client.is_finished, 600)
        with measure_costs(cluster, request_count) as costs:
            clients = [
                cluster.submit_request([*prefix, *divmod(index, 256)], sampling, user="agent")
                for index in range(request_count)
            ]
            while not all(client.is_finished for client in clients):
                cluster.world.run_for(0.5)
        assert not any(client.stream.error_code for client in clients)
        return costs


def measure_key_limits(name_count):
    """Cost of a request, after each of `name_count` limited names has been used on the measured node."""
    policies = {str(index): KeyPolicy(max_streams=8, max_tokens_per_minute=600_000) for index in range(name_count)}
    with EntryCluster().start() as cluster:
        entry, quotas = cluster.entries[0], []
        for each in cluster.entries:
            node = each.node
            quotas.append(each.process.run(Quotas, node.service, node.exchange, lambda: policies, each.process.clock))

        def submit_request(key, key_name):
            record = replace(cluster.create_record(key, max_tokens=2), key_name=key_name)
            return entry.process.run_until_complete(quotas[0].submit_request(record, is_idempotent=False))

        refusal = mock.AsyncMock(side_effect=OverloadedError("overloaded", "A refused prompt is the cheapest use."))
        with mock.patch.object(entry.node.dispatcher, "reserve_capacity", refusal):
            for name in policies:
                with contextlib.suppress(OverloadedError):
                    submit_request(f"refused-{name}", name)
        cluster.world.run_for(60)
        with measure_costs(cluster, request_count := 300) as costs:
            for index in range(request_count):
                submit_request(f"request-{index}", str(index))
                cluster.world.run_for(1 / 33)
        return costs


def measure_saved_progress(token_count):
    """Cost of a token with logprobs, in an answer of `token_count` tokens."""
    sample_token, write_metadata, sizes = synthetic._sample_token, log_schema.write_metadata, []

    def add_logprobs(*arguments):
        return replace(sample_token(*arguments), logprobs=bytes(LOGPROB_BYTES))

    def record_write(connection, values):
        sizes.extend(map(len, values.values()))
        write_metadata(connection, values)

    config = replace(SMALL_CONFIG, compute=ComputeConfig(delay_ms=5))
    with (
        mock.patch.object(synthetic, "_sample_token", add_logprobs),
        mock.patch.object(log_schema, "write_metadata", record_write),
        EntryCluster(config=config).start() as cluster,
    ):
        with measure_costs(cluster, token_count) as costs:
            state = cluster.accept_request(cluster.entries[0], "request", max_tokens=token_count, top_logprobs=20)
            state.subscribe(lambda: None)
            cluster.wait_until(lambda: state.outcome, 3600)
        assert len(state.token_ids) == token_count
        return costs | {"saved_bytes": sum(sizes) / len(cluster.entries) / token_count}


CASES = {
    "closed_streams": (measure_closed_streams, 1000),
    "shared_prefix": (measure_shared_prefix, 300),
    "key_limits": (measure_key_limits, 1200),
    "saved_progress": (measure_saved_progress, 400),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("cases", nargs="*", metavar="CASE", default=list(CASES), help=", ".join(CASES))
    max_growth = 0.0
    for name in parser.parse_args().cases:
        measure_case, size = CASES[name]
        small_costs, large_costs = measure_case(size), measure_case(10 * size)
        print(f"{name}, {size} and {10 * size}. {measure_case.__doc__}")
        for unit, cost in small_costs.items():
            max_growth = max(max_growth, growth := large_costs[unit] / cost)
            print(f"  {unit}: {cost:.1f} and {large_costs[unit]:.1f}, a factor of {growth:.2f}", flush=True)
    sys.exit(max_growth > MAX_GROWTH)


if __name__ == "__main__":
    main()
