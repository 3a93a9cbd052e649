"""Real processes on too few cores, with no fault. Each test needs the machine to itself."""

import json
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import psutil
import pytest

from stagewire.launcher.processes import ProcessGroup, get_core_count
from stagewire.testing.checks import MAX_STALL_S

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
    if figures["unexpected_exits"]:
        raise ValueError(f"nodes exited, which saturation does not explain: {figures['unexpected_exits']}")
    return figures


@pytest.mark.xfail(
    strict=False,
    raises=(AssertionError, pytest.fail.Exception),  # The second is a timeout.
    reason="with 480 stage processes on one saturated host, some runs have too many sockets, a false death or a pause",
)
@pytest.mark.parametrize("core_count", [None, MIN_CORE_COUNT], ids=["all-cores", "16-cores"])
def test_480_unpinned_stages_complete_900_streams_and_create_no_work(tmp_path, core_count):
    if get_core_count() < MIN_CORE_COUNT:
        pytest.skip(f"needs {MIN_CORE_COUNT} cores, and {get_core_count()} are available")
    if get_core_count() == core_count:
        pytest.skip("the all-cores case covers this machine")
    figures = run_saturation(tmp_path, 60, "--entries", 8, "--cores", core_count or get_core_count())
    required_promises = {"output", "epochs"} if figures["tokens_per_s"] else set()  # Otherwise they are untested.
    if figures["completed_count"] == 900:  # An unfinished stream fails `durability` too.
        required_promises.add("durability")
    if failed_promises := required_promises.intersection(figures["verify"].split(",")):
        raise ValueError(f"verify failed {sorted(failed_promises)}, which saturation does not explain")
    assert (figures["completed_count"], figures["verify"]) == (900, "pass")
    assert (figures["startup_false_death_count"], figures["false_death_count"]) == (0, 0)
    assert figures["planner_move_count"] == 0
    assert figures["peak_socket_count"] < 35_000


def test_8_pipelines_on_one_core_accept_only_prompts_that_start_in_time(request, tmp_path):
    workload = "--streams", 40, "--prompt-tokens", 1000, "--output-tokens", 128, "--retry-timeout", 45
    figures = run_saturation(tmp_path, 8, "--entries", 3, "--placement", "pinned", "--cores", 1, *workload)
    assert figures["completed_count"] == figures["accepted_count"] > 0
    assert figures["verify"] in ("pass", "resume")
    request.applymarker(pytest.mark.xfail(reason="with 67 processes on one core, some runs miss 30 s for a token"))
    assert figures["accepted_in_time_count"] >= 15
    assert max(figures["first_token_s"]) < MAX_STALL_S
    assert (figures["completed_count"], figures["verify"]) == (figures["accepted_count"], "pass")
