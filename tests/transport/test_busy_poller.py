import asyncio
import time
from collections import deque

import pytest

from stagewire.transport import clock
from stagewire.transport.clock import MAX_POLLING_S, BusyPoller

ITERATION_S = 5e-6


class FakeLoop:
    def __init__(self, monkeypatch):
        self.now = self.cpu_s = 0.0
        self.callbacks = deque()
        monkeypatch.setattr(clock, "_read_clock", lambda: self.now)
        monkeypatch.setattr(time, "thread_time", lambda: self.cpu_s)
        monkeypatch.setattr(asyncio, "get_running_loop", lambda: self)
        self.poller = BusyPoller()

    def call_soon(self, callback, *arguments):
        self.callbacks.append(lambda: callback(*arguments))

    def run_hops(self, hop_count, work_s, gap_s):
        """Return the seconds of polling in each gap."""
        polling_times = []
        for _ in range(hop_count):
            self.now += work_s
            self.cpu_s += work_s
            self.poller.request_polling()
            gap_started_at = self.now
            while self.callbacks and self.now < gap_started_at + gap_s:
                self.now += ITERATION_S
                self.cpu_s += ITERATION_S
                self.callbacks.popleft()()
            polling_times.append(self.now - gap_started_at)
            self.now = max(self.now, gap_started_at + gap_s)
        return polling_times


@pytest.fixture
def loop(monkeypatch):
    return FakeLoop(monkeypatch)


def test_busy_process_polls_through_short_gaps_and_sleeps_when_input_ends(loop):
    assert min(loop.run_hops(1000, work_s=100e-6, gap_s=50e-6)[200:]) > 49e-6
    assert loop.run_hops(1, work_s=100e-6, gap_s=1.0) == [pytest.approx(MAX_POLLING_S, abs=2 * ITERATION_S)]
    assert loop.run_hops(1, work_s=100e-6, gap_s=1.0) == [0]


def test_mostly_idle_process_never_polls(loop):
    assert not any(loop.run_hops(1000, work_s=100e-6, gap_s=200e-6))


def test_polling_does_not_count_as_utilization(loop):
    loop.run_hops(1000, work_s=100e-6, gap_s=50e-6)
    polling_times = loop.run_hops(1000, work_s=100e-6, gap_s=200e-6)
    assert polling_times[0] and not any(polling_times[200:])
