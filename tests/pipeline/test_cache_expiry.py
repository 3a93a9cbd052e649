"""The prefix cache confirms a prompt only until its request expires. All durations are virtual."""

import pytest
from msgspec.structs import replace

from stagewire.entry.errors import RequestNotFoundError
from tests.support.entry import EntryCluster

PROMPT_IDS = list(range(65))


def start_request(cluster, request_id, prompt_ids=PROMPT_IDS, **fields):
    entry, record = cluster.entries[0], replace(cluster.create_record(request_id, **fields), prompt_ids=prompt_ids)
    return cluster.submit_record(entry, record, is_idempotent=False)


def count_cached_tokens(cluster, request_id, prompt_ids=PROMPT_IDS, **fields):
    state = start_request(cluster, request_id, prompt_ids, max_tokens=2, **fields)
    cluster.wait_until(lambda: state.outcome)
    return state.outcome.cached_token_count


@pytest.mark.parametrize(("is_stored", "retention_s", "expected_count"), [(True, 2, 32), (False, 9, 32), (True, 9, 64)])
def test_block_expires_with_the_last_request_that_contains_it(monkeypatch, is_stored, retention_s, expected_count):
    monkeypatch.setattr("stagewire.entry.request_log.interface.ERASURE_DELAY_S", 2)
    with EntryCluster(retention_s=retention_s).start(entry_count=2) as cluster:
        assert count_cached_tokens(cluster, "first", is_stored=is_stored) == 0
        cluster.world.run_for(1.2)
        assert count_cached_tokens(cluster, "half", PROMPT_IDS[:33], is_stored=is_stored) == 32
        cluster.world.run_for(1.2)
        assert count_cached_tokens(cluster, "guess") == expected_count


@pytest.mark.extended
@pytest.mark.parametrize(("retention_s", "expected_count"), [(2, 0), (60, 64)])
def test_standby_copy_expires_with_its_request(retention_s, expected_count):
    with EntryCluster(retention_s=retention_s).start(2) as cluster:
        state = start_request(cluster, "first")
        cluster.wait_until(lambda: state.outcome)
        for stage_index in range(cluster.config.model.stage_count):
            cluster.find_holder(state.pipeline, stage_index).process.kill()
        cluster.world.run_for(3)
        assert count_cached_tokens(cluster, "guess") == expected_count


@pytest.mark.extended
@pytest.mark.parametrize(("retention_s", "expected_count"), [(10, 0), (60, 64)])
def test_block_expires_while_its_pipeline_is_paused(retention_s, expected_count):
    with EntryCluster(retention_s=retention_s, stall_timeout_s=3).start() as cluster:
        state = start_request(cluster, "first", max_tokens=400)
        cluster.wait_until(lambda: state.texts)
        for stage in cluster.stages:
            stage.process.pause()
        cluster.wait_until(lambda: state.outcome)
        cluster.world.run_for(11)
        for stage in cluster.stages:
            stage.process.resume()
        assert count_cached_tokens(cluster, "guess") == expected_count


@pytest.mark.extended
@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize("is_lowered_first", [False, True])
def test_block_expires_with_its_request_after_the_retention_is_lowered(is_lowered_first, is_restored):
    """A request keeps the retention of the node that accepted it, and so do its blocks."""

    def set_retention(retention_s):
        cluster.config = replace(cluster.config, entry=replace(cluster.config.entry, retention_s=retention_s))
        for entry in cluster.entries:
            cluster.restart_entry(entry)
            cluster.world.run_for(2)

    with EntryCluster(retention_s=60) as cluster:
        cluster.start()
        if is_lowered_first:
            set_retention(2)
        assert [count_cached_tokens(cluster, request_id) for request_id in ("first", "second")] == [0, 64]
        if not is_lowered_first:
            set_retention(2)
        cluster.world.run_for(10)
        if is_restored:
            set_retention(60)
        if not is_lowered_first:
            assert cluster.find_request(cluster.entries[0], "first").status == "completed"
            cluster.world.run_for(45)
        with pytest.raises(RequestNotFoundError):
            cluster.find_request(cluster.entries[0], "first")
        assert count_cached_tokens(cluster, "guess") == 0
