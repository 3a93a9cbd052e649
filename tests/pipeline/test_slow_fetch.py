"""A fetch of KV blocks that takes longer than `FETCH_TIMEOUT_S` in all. Durations are virtual."""

from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.kv_cache import block_transfer
from stagewire.testing.simulation.links import LinkConditions
from tests.support.pipelines import count_processed_positions, get_attempt_reasons, start_streams


def test_advancing_fetch_causes_neither_a_takeover_nor_a_replay(cluster, monkeypatch):
    monkeypatch.setattr(block_transfer, "MAX_FLUSH_BYTES", BLOCK_POSITIONS * cluster.config.model.kv_bytes_per_token)
    prompt_count, max_tokens = 4000, 400
    start_streams(cluster.start(), 1, prompt_count, max_tokens)
    cluster.world.run_for(1)
    monkeypatch.setattr(block_transfer, "BACKLOG_INTERVAL_S", 0.06)  # 250 blocks take 15 s.
    cluster.find_holder(0, 1).process.kill()
    cluster.network.add_conditions(LinkConditions(delay_s=0.2), cluster.start_stage(1, 0).host)
    cluster.verify_completion(timeout_s=300)
    assert "takeover" not in get_attempt_reasons(cluster)
    assert count_processed_positions(cluster) <= prompt_count + max_tokens + 2 * BLOCK_POSITIONS
