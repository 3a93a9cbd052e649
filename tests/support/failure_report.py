"""A pytest plugin for .ci/run: it names each failing test at once, because a run that times out prints no summary."""

import os


def pytest_runtest_logreport(report):
    if report.failed and "PYTEST_XDIST_WORKER" not in os.environ:
        print(f"\nFAILED {report.nodeid} ({report.when})", flush=True)
