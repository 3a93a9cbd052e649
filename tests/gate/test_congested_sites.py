"""A site's loss on saturated cores, with queues on the links between the sites. It needs the machine to itself."""

import json
import os
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest

from stagewire.launcher.processes import ProcessGroup
from tests.support.known_bugs import KnownBugError, expect_symptom

SCRIPT_PATH = Path(__file__).parents[2] / "benchmarks" / "congested_sites.py"


# The mark cannot be strict, because the kernel's scheduling decides whether a run shows the symptom.
@pytest.mark.xfail(strict=False, raises=KnownBugError, reason="long prompts keep moving, and miss the resume deadline")
@pytest.mark.skipif("TEST_CONGESTED_SITES" not in os.environ, reason="needs root and 75 GiB: set TEST_CONGESTED_SITES")
@pytest.mark.extended
@pytest.mark.full_size
@pytest.mark.timeout(400)
def test_every_stream_resumes_in_time_after_the_loss_of_a_congested_site():
    arguments = "--pipelines", "3", "--cores", "10", "--seed", "7", "--warmup", "25", "--timeout", "40"
    with closing(ProcessGroup()) as group:
        output = group.start_process([sys.executable, SCRIPT_PATH, *arguments], stdout=subprocess.PIPE).communicate()[0]
    print(output.decode())
    figures = json.loads(output)
    assert not figures["unexpected_exits"]
    assert figures["verdicts"]["output"] == figures["verdicts"]["epochs"] == ["pass"]
    with expect_symptom():
        assert figures["verdicts"]["resume"] == ["pass"]
        assert not figures["late_count"]
        assert not figures["open_count"]
    assert figures["verdicts"]["durability"][0] != "fail"
