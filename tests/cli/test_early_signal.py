import os
import signal
import subprocess
import sys
import time

import pytest


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_stop_signal_before_a_node_has_joined_exits_with_code_0(tmp_path, signal_number):
    os.mkfifo(config_path := tmp_path / "config.toml")
    arguments = ["stage", "--listen", "127.0.0.1:0", "--seeds", "127.0.0.1:1", "--config", config_path]
    with subprocess.Popen([sys.executable, "-m", "stagewire", *arguments]) as process:
        while process.poll() is None:
            try:  # It succeeds once the node waits for its configuration.
                descriptor = os.open(config_path, os.O_WRONLY | os.O_NONBLOCK)
            except OSError:
                time.sleep(0.01)
            else:
                process.send_signal(signal_number)
                os.close(descriptor)
                process.wait()
    assert process.returncode == 0
