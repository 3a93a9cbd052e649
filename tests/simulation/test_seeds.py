import os
import subprocess
import sys

import pytest
import typer

from stagewire.cli.simulate import parse_seed_range, run_simulate
from stagewire.entry.request_log import view_change
from stagewire.errors import UsageError
from stagewire.testing.simulation.run import run_seed
from stagewire.testing.simulation.shape import (
    FIRST_DEGRADATION_SEED,
    FIRST_DRAFT_SEED,
    FIRST_EXPIRY_SEED,
    FIRST_RECOVERY_SEED,
    FIRST_REQUEST_LOG_SEED,
    FIRST_STORE_SEED,
)
from tests.support import mutations

DEGRADATION_SEEDS = range(FIRST_DEGRADATION_SEED, FIRST_DEGRADATION_SEED + 100)
REQUEST_LOG_SEEDS = range(FIRST_REQUEST_LOG_SEED, FIRST_REQUEST_LOG_SEED + 100)
STORE_SEEDS = range(FIRST_STORE_SEED, FIRST_STORE_SEED + 30)
EXPIRY_SEEDS = range(FIRST_EXPIRY_SEED, FIRST_EXPIRY_SEED + 12)
DRAFT_SEEDS = range(FIRST_DRAFT_SEED, FIRST_DRAFT_SEED + 25)
RECOVERY_SEEDS = range(FIRST_RECOVERY_SEED, FIRST_RECOVERY_SEED + 20)
QUICK_SEEDS = (*range(10), *DEGRADATION_SEEDS[:3], *REQUEST_LOG_SEEDS[:3], STORE_SEEDS[0], DRAFT_SEEDS[0])
EXTENDED_SEEDS = (
    *range(500),
    *DEGRADATION_SEEDS,
    *REQUEST_LOG_SEEDS,
    *STORE_SEEDS,
    *EXPIRY_SEEDS,
    *DRAFT_SEEDS,
    *RECOVERY_SEEDS,
    100116,
    100167,
    100177,
    100443,
    820185,
)


@pytest.mark.parametrize(
    "seed",
    [pytest.param(seed, marks=[pytest.mark.extended] * (seed not in QUICK_SEEDS)) for seed in EXTENDED_SEEDS],
)
def test_seed_keeps_every_invariant(seed):
    assert run_seed(seed).violations == []


@pytest.mark.extended
@pytest.mark.parametrize("seed", STORE_SEEDS[:8])
def test_seed_keeps_every_invariant_while_views_age_and_groups_retire(monkeypatch, seed):
    monkeypatch.setattr(view_change, "MAX_VIEW_AGE_S", 5.0)
    assert run_seed(seed).violations == []


@pytest.mark.extended
@pytest.mark.parametrize("seed", [100565, 100678])
def test_seed_with_two_lost_disks_and_a_full_restart_keeps_every_invariant(seed):
    assert run_seed(seed).violations == []


@pytest.mark.parametrize("seed", [3, 5, *(pytest.param(seed, marks=pytest.mark.extended) for seed in range(10, 30))])
def test_seed_replays_exactly_in_a_process_with_other_hashes(seed, capsys):
    run_simulate(str(seed), events=True)
    expected = capsys.readouterr().out
    assert "client_finished" in expected
    for hash_seed in ("1", "2"):
        command = [sys.executable, "-m", "stagewire", "simulate", "--seeds", str(seed), "--events"]
        assert subprocess.check_output(command, env=os.environ | {"PYTHONHASHSEED": hash_seed}, text=True) == expected


@pytest.mark.extended
def test_command_runs_a_range_in_parallel():
    command = [sys.executable, "-m", "stagewire", "simulate", "--seeds", "0:2", "--jobs", "2"]
    assert subprocess.check_output(command, text=True).startswith("2 of 2 seeds passed")


def test_command_reports_a_violation_and_how_to_replay_it(monkeypatch, capsys):
    mutations.remove_second_copy(monkeypatch)
    with pytest.raises(typer.Exit) as error:
        run_simulate("0", events=True)
    output = capsys.readouterr().out
    assert error.value.exit_code == 1
    assert "seed 0: I7:" in output
    assert "stagewire simulate --seeds 0 --events" in output


@pytest.mark.parametrize("text", ["", "a:b", "-1", "5:5", "9:3", "1:2:3", "0:2000000"])
def test_invalid_seed_range_is_refused(text):
    with pytest.raises(UsageError, match="--seeds"):
        parse_seed_range(text)
