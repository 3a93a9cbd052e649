"""The entry process shares the GIL between its event loop and the request log's thread."""

import gc
import sys

from stagewire.cli import entry


def test_entry_node_runs_with_a_switch_interval_below_one_event_loop_iteration(monkeypatch, tmp_path):
    intervals_s = []

    def record_interval(serve_node):
        serve_node.close()
        intervals_s.append(sys.getswitchinterval())

    monkeypatch.setattr(entry, "run_node_process", record_interval)
    monkeypatch.setattr(entry, "load_cluster_keys", lambda: None)
    switch_interval_s, thresholds = sys.getswitchinterval(), gc.get_threshold()
    addresses = ["--listen", "127.0.0.1:1", "--seeds", "127.0.0.1:1", "--http", "127.0.0.1:0"]
    try:
        entry.run_entry([*addresses, "--data-dir", str(tmp_path)])
    finally:
        sys.setswitchinterval(switch_interval_s)
        gc.set_threshold(*thresholds)
    assert len(intervals_s) == 1 and intervals_s[0] < 0.0005
