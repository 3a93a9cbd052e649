"""Real processes on too few cores, with no fault. Each test needs the machine to itself."""

import json
import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import psutil
import pytest

from stagewire.launcher.processes import ProcessGroup, get_core_count
from stagewire.testing.checks import MAX_STALL_S
from tests.support.known_bugs import KnownBugError, expect_symptom

pytestmark = [
    pytest.mark.extended,
    pytest.mark.timeout(900),
    pytest.mark.skipif(sys.platform != "linux", reason="needs CPU affinity and /proc"),
]

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "saturation.py"
PROCESS_BYTES = 100 * 2**20
MIN_CORE_COUNT = 16


def run_saturation(directory, pipeline_count, *arguments):
    needed_bytes, available_bytes = 8 * pipeline_count * PROCESS_BYTES, psutil.virtual_memory().available
    if available_bytes < needed_bytes:
        pytest.skip(f"needs {needed_bytes / 2**30:.0f} GiB of memory, and {available_bytes / 2**30:.0f} are available")
    arguments = "--pipelines", pipeline_count, "--seed", 0, "--output-directory", directory, *arguments
    with closing(ProcessGroup()) as group:  # After a timeout, it also ends the script's client processes.
        process = group.start_process([sys.executable, SCRIPT_PATH, *map(str, arguments)], stdout=subprocess.PIPE)
        output = process.communicate()[0].decode()
    assert output, f"{SCRIPT_PATH.name} exited with code {process.returncode} and printed no figures"
    print(output)
    figures = json.loads(output)
    assert not figures["unexpected_exits"]
    return figures


# These marks cannot be strict, because the kernel's scheduling decides whether a run shows the symptom.
@pytest.mark.xfail(
    strict=False,
    raises=KnownBugError,
    reason="with 480 stage processes on one saturated host, some runs have too many sockets, a false death or a pause",
)
@pytest.mark.full_size
@pytest.mark.parametrize("core_count", [None, MIN_CORE_COUNT], ids=["all-cores", "16-cores"])
def test_480_unpinned_stages_complete_900_streams_and_create_no_work(tmp_path, core_count):
    if get_core_count() < MIN_CORE_COUNT:
        pytest.skip(f"needs {MIN_CORE_COUNT} cores, and {get_core_count()} are available")
    if get_core_count() == core_count:
        pytest.skip("the all-cores case covers this machine")
    figures = run_saturation(tmp_path, 60, "--entries", 8, "--cores", core_count or get_core_count())
    assert (figures["completed_count"], figures["not_found_count"]) == (900, 0)
    # 16 virtual cores that lose time to other tenants can be as slow as the 9 cores of the next test.
    assert figures["verify"] in (("pass", "resume") if core_count else ("pass",))
    with expect_symptom():
        assert figures["verify"] == "pass"
        assert (figures["startup_false_death_count"], figures["false_death_count"]) == (0, 0)
        assert figures["planner_move_count"] == 0
        assert figures["peak_socket_count"] < 35_000


@pytest.mark.xfail(strict=False, raises=KnownBugError, reason="with 480 stage processes on 9 cores, streams miss 30 s")
@pytest.mark.skipif("TEST_9_CORES" not in os.environ, reason="takes 6 minutes: set TEST_9_CORES=1")
@pytest.mark.full_size
def test_480_unpinned_stages_on_9_cores_complete_900_streams(tmp_path):
    if get_core_count() < 9:
        pytest.skip(f"needs 9 cores, and {get_core_count()} are available")
    figures = run_saturation(tmp_path, 60, "--entries", 8, "--cores", 9, "--output-tokens", 256, "--timeout", 400)
    assert (figures["completed_count"], figures["not_found_count"]) == (900, 0)
    assert figures["verify"] in ("pass", "resume")
    with expect_symptom():
        assert figures["verify"] == "pass"


@pytest.mark.xfail(
    strict=False, raises=KnownBugError, reason="with 67 processes on one core, some runs miss 30 s for a token"
)
@pytest.mark.one_core
def test_8_pipelines_on_one_core_accept_only_prompts_that_start_in_time(tmp_path):
    workload = "--streams", 40, "--prompt-tokens", 1000, "--output-tokens", 128, "--retry-timeout", 45
    figures = run_saturation(tmp_path, 8, "--entries", 3, "--placement", "pinned", "--cores", 1, *workload)
    assert figures["completed_count"] == figures["accepted_count"] > 0
    assert figures["verify"] in ("pass", "resume")
    with expect_symptom():
        assert figures["accepted_in_time_count"] >= 15
        assert max(figures["first_token_s"]) < MAX_STALL_S
        assert figures["verify"] == "pass"
