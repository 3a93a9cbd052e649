"""Conversations of several turns in a simulated cluster."""

from msgspec.structs import replace

from stagewire.config import ComputeConfig, StageConfig
from stagewire.model.interface import BLOCK_POSITIONS, SamplingParams
from stagewire.pipeline.kv_cache.budget import BLOCK_OVERHEAD_BYTES
from stagewire.pipeline.messages import MIN_COSTLY_POSITIONS
from stagewire.testing.simulation.cluster import SMALL_CONFIG

PROMPT_COUNT = MIN_COSTLY_POSITIONS + 200
CONTEXT_TOKENS = PROMPT_COUNT + 400
ROW_BYTES = 2048
CONFIG = replace(
    SMALL_CONFIG,
    model=replace(
        SMALL_CONFIG.model,
        stage_count=2,
        activation_bytes=8192,
        kv_bytes_per_token=ROW_BYTES,
        max_context_tokens=CONTEXT_TOKENS,
    ),
    compute=ComputeConfig(delay_ms=5, prefill_delay_ms=0.5),
)


def limit_memory(config, context_count, **options):
    block_count = context_count * -(-CONTEXT_TOKENS // BLOCK_POSITIONS)
    budget_mib = block_count * (BLOCK_POSITIONS * ROW_BYTES + BLOCK_OVERHEAD_BYTES) / 2**20
    return replace(config, stage=StageConfig(kv_budget_mib=budget_mib, **options))


def sum_statistic(cluster, name):
    return sum(stage.node.get_statistics()[name] for stage in cluster.stages)


class Conversation:
    def __init__(self, cluster, user="user", prompt_count=PROMPT_COUNT):
        self.cluster, self.user, self.prompt_ids = cluster, user, list(range(prompt_count))
        self.pipeline = None

    def run_turn(self, entry=None):
        """Return the positions of the previous prompt that were computed again. The output must be right."""
        cluster, previous_count = self.cluster, len(self.prompt_ids)
        self.prompt_ids += range(40)
        entry = entry or cluster.entries[len(cluster.clients) % len(cluster.entries)]
        sampling = SamplingParams(max_tokens=4, ignore_eos=True)
        client = cluster.submit_request(self.prompt_ids, sampling, entry=entry, user=self.user)
        cluster.wait_until(lambda: client.is_finished, 120)
        expected = cluster.reference.generate(self.prompt_ids, sampling)
        assert (client.stream.outcome, "".join(client.stream.texts)) == ("completed", expected.text)
        assert cluster.find_actor_failures() == []
        self.first_token_s = client.stream.token_times[0] - client.stream.sent_at
        self.pipeline = cluster.world.get_events("attempt_started")[-1]["pipeline"]
        cached_count = client.stream.cached_tokens
        return max(0, previous_count // BLOCK_POSITIONS * BLOCK_POSITIONS - cached_count)
