import itertools
import json

import pytest

from stagewire.launcher.event_logs import load_event_logs, select_events
from stagewire.testing.degradation import FLAP_CYCLE, STUTTER_CYCLE, measure_recovery_time
from tests.support.commands import run_command


@pytest.mark.parametrize(
    ("gaps", "expected_s"),
    [
        ([0.1] * 50, 0),
        ([0.1] * 20 + [0.5] + [0.1] * 20, 0),
        ([0.1] * 20 + [1.0] * 3 + [0.1] * 20, 3),
        ([0.1] * 20 + [1.0] * 3 + [0.1] * 20 + [2.0] + [0.1] * 20, 7),
        ([0.1] * 20 + [1.5] * 20, 10.5),
    ],
    ids=["normal", "one-late-token", "recovers", "relapses", "never-recovers"],
)
def test_recovery_ends_with_the_last_slow_token_of_the_fault(gaps, expected_s):
    token_times = [0, *itertools.accumulate(gaps)]
    assert measure_recovery_time(token_times, 0.1, start=2, end=12) == pytest.approx(expected_s)


@pytest.mark.extended
@pytest.mark.parametrize(
    ("kind", "min_gap_s"), [("slow", 0.5), ("stutter", 0.9 * STUTTER_CYCLE.stopped_s), ("flap", FLAP_CYCLE.stopped_s)]
)
def test_chaos_degrades_the_only_pipeline_and_verifies_it(tmp_path, kind, min_gap_s):
    cluster = "--pipelines 1 --spares 0 --workload decode --streams 2 --warmup 1 --duration 0 --cancel-at-end"
    faults = f"--faults {kind} --slowdown 100 --interval 1 --fault-duration 14"
    result = run_command("chaos", *cluster.split(), *faults.split(), "--json", "--output", tmp_path)
    assert result.returncode == 0, result.stdout + result.stderr
    assert json.loads(result.stdout)["report"]["faults"][kind]["gap"]["max_ms"] >= 1000 * min_gap_s
    assert bool(select_events(load_event_logs([tmp_path / "logs"]), "member_dead")) == (kind == "flap")
