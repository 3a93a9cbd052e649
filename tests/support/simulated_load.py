"""Load on simulated clusters of the default model's size. These measure scheduling, so the arithmetic is skipped."""

import bisect
import itertools
import random
from collections import Counter

from stagewire.config import Config
from stagewire.model.interface import Sample, SamplingParams
from stagewire.model.synthetic import SyntheticBackend, SyntheticStage
from stagewire.testing import checks
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.traces import sample_trace
from stagewire.testing.workloads import MAX_OUTPUT_TOKENS, USER_COUNT, ZIPF_EXPONENT

REFILL_INTERVAL_S = 0.02
ACTIVATIONS = memoryview(bytearray(2**28))  # No page of it is ever written.


class ConstantStage(SyntheticStage):
    def embed_tokens(self, token_ids):
        return ACTIVATIONS[: len(token_ids) * self._activation_bytes]

    def sample_tokens(self, states, activations):
        return [Sample(7) for _ in states]

    def _transform_position(self, cache, activation):
        cache.append_row(bytes(self._row_bytes))


class ConstantBackend(SyntheticBackend):
    def load_stage(self, stage_index):
        return ConstantStage(self._config, stage_index)


def create_cluster(seed=0, config=None, cluster_type=SimulatedCluster):
    cluster = cluster_type(seed, config or Config())
    cluster.create_backend = lambda _: ConstantBackend(cluster.config.model)
    return cluster


def submit_prompt(cluster, prompt_tokens, output_tokens, **options):
    """The prompt shares no prefix with any other."""
    sampling = SamplingParams(max_tokens=output_tokens, ignore_eos=True)
    return cluster.submit_request([1000 + len(cluster.clients)] * prompt_tokens, sampling, **options)


class ChatTraffic:
    """The lengths and users of the `chat` workload."""

    def __init__(self, cluster, seed=0):
        self._cluster = cluster
        self._random = random.Random(seed)
        self._rows = itertools.cycle(sample_trace(seed))
        self._user_weights = list(itertools.accumulate(rank**-ZIPF_EXPONENT for rank in range(1, USER_COUNT + 1)))

    def submit_request(self):
        row = next(self._rows)
        user = bisect.bisect(self._user_weights, self._random.random() * self._user_weights[-1])
        output_tokens = min(max(row.output_tokens, 1), MAX_OUTPUT_TOKENS)
        return submit_prompt(self._cluster, max(row.prompt_tokens, 1), output_tokens, user=str(user))


def start_closed_loop(cluster, submit_request, stream_count, ramp_s):
    """Keep `stream_count` requests open. Their number rises linearly for `ramp_s`."""
    world, started_at, clients = cluster.world, cluster.world.now, []

    def refill_clients():
        clients[:] = [client for client in clients if not client.is_finished]
        expected_count = min(stream_count, 1 + int(stream_count * (world.now - started_at) / ramp_s))
        clients.extend([submit_request() for _ in range(expected_count - len(clients))])
        world.call_later(REFILL_INTERVAL_S, refill_clients)

    refill_clients()


def list_gaps(cluster, start, end):
    """Return every wait for a later token that overlaps the interval, including those that have not ended."""
    return [
        later - earlier
        for client in cluster.clients
        for earlier, later in itertools.pairwise(
            [*client.stream.token_times, *([] if client.is_finished else [cluster.world.now])]
        )
        if start < later and earlier < end
    ]


def count_attempts(cluster):
    return Counter(event["reason"] for event in cluster.world.get_events("attempt_started"))


def count_refusals(cluster):
    return Counter(code for client in cluster.clients for code in client.error_codes)


def assert_no_failure(cluster):
    streams = [client.stream for client in cluster.clients]
    assert [stream.error_code for stream in streams if stream.outcome == "failed"] == []
    assert checks.find_order_violations(streams) + checks.find_epoch_violations(cluster.world.events) == []
    assert cluster.find_actor_failures() == []
