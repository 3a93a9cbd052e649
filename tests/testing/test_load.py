import time

from stagewire.config import ComputeConfig, Config
from stagewire.launcher.local_cluster import LocalCluster
from stagewire.testing.history import load_history
from stagewire.testing.load import LoadRun
from stagewire.testing.workloads import WorkloadSpec


def test_stop_timeout_saves_the_streams_of_a_stalled_cluster(tmp_path):
    path, workload = tmp_path / "history.jsonl", WorkloadSpec(name="decode", stream_count=3)
    with LocalCluster(pipeline_count=1, entry_count=2) as cluster:
        with LoadRun(cluster.entry_urls, workload, path, warmup_s=0.1, stop_timeout_s=0.5) as load:
            load.wait_for_warmup()
            cluster.find_stage(pipeline=0, stage_index=3).pause()
            stopped_at = load.stop_sending()
        assert time.time() - stopped_at < cluster.config.entry.stall_timeout_s
    history = load_history([path])
    assert history.is_complete
    assert [(stream.outcome, bool(stream.texts)) for stream in history.streams] == [("unfinished", True)] * 3


def test_warmup_that_ends_before_the_first_progress_report_waits_for_the_first_tokens(tmp_path):
    path, workload = tmp_path / "history.jsonl", WorkloadSpec(name="decode", stream_count=3)
    with (
        LocalCluster(Config(compute=ComputeConfig(batch_delay_ms=40)), pipeline_count=1, entry_count=2) as cluster,
        LoadRun(cluster.entry_urls, workload, path, warmup_s=0.001, stop_timeout_s=0) as load,
    ):
        load.wait_for_warmup()
    assert [bool(stream.texts) for stream in load_history([path]).streams] == [True] * 3
