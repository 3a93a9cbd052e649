import os
import subprocess
import sys

import pytest

from stagewire.transport.clock import SystemClock


@pytest.mark.extended
@pytest.mark.skipif(sys.platform != "linux" or os.geteuid() != 0, reason="a time namespace needs root on Linux")
def test_clock_counts_the_time_that_the_machine_was_suspended():
    script = "from stagewire.transport.clock import SystemClock; print(SystemClock.now())"
    started_at = SystemClock.now()
    output = subprocess.check_output(["unshare", "--time", "--fork", "--boottime=3600", sys.executable, "-c", script])
    assert float(output) > started_at + 3600
