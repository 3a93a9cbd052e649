"""An entry node that is only short of CPU time keeps its streams."""

import asyncio
from time import monotonic

import aiohttp
import pytest

from stagewire.client import entry_monitor
from stagewire.client.entry_monitor import Entry, EntryMonitor, Health
from tests.support.scripted_entry import serve_scripts


def test_slow_first_round_trip_is_a_stall():
    entry = Entry("url")
    entry.record_round_trip(2.0)
    assert entry.get_longest_stall_s(0.0) == pytest.approx(2.0 - entry_monitor.MIN_PROBE_DEADLINE_S)


def test_outstanding_probe_is_a_stall_only_up_to_the_last_chunk():
    entry = Entry("url", probe_started_at=monotonic() - 2.5)
    assert entry.get_longest_stall_s(0.0) == 0.0
    entry.record_chunk(print, is_first=True)
    assert entry.get_longest_stall_s(0.0) > 2.0


@pytest.mark.parametrize(
    ("is_port_open", "second_health", "expected_count"),
    [(True, Health.HEALTHY, 0), (True, Health.UNREACHABLE, 1), (False, Health.HEALTHY, 1)],
)
async def test_failed_probe_is_repeated_once_if_the_port_is_open(
    monkeypatch, is_port_open, second_health, expected_count
):
    entry, suspicions, results = Entry("silent"), [], iter([Health.UNREACHABLE, second_health])

    async def probe_entry(target):
        target.health = next(results) if target is entry else Health.HEALTHY

    async def check_port(url):
        return is_port_open

    monitor = EntryMonitor([entry, Entry("other")], None)
    monkeypatch.setattr(monitor, "_probe_entry", probe_entry)
    monkeypatch.setattr(entry_monitor, "check_port", check_port)
    entry.suspicion_callbacks[lambda: suspicions.append(entry)] = 0.0
    await monitor._check_silent_entry(entry)
    assert len(suspicions) == expected_count


@pytest.mark.xfail(
    strict=False, reason="a node's first stall looks like a freeze after 0.2 s, so its streams are hedged"
)
async def test_first_stall_of_one_node_moves_no_stream(monkeypatch):
    entry, suspicions = Entry("stalled"), []

    async def probe_entry(target):
        await asyncio.sleep(2.5 if target is entry else 0)

    async def check_port(url):
        return True

    monitor = EntryMonitor([entry, Entry("other")], None)
    monkeypatch.setattr(monitor, "_probe_entry", probe_entry)
    monkeypatch.setattr(entry_monitor, "check_port", check_port)
    entry.record_round_trip(0.001)
    entry.suspicion_callbacks[lambda: suspicions.append(entry)] = 0.0
    await monitor._check_silent_entry(entry)
    entry.probe_task.cancel()
    assert not suspicions


@pytest.mark.xfail(
    strict=True, reason="a starved node's 503 from /health looks like a partition, so its silent streams are hedged"
)
async def test_one_unhealthy_probe_moves_no_stream():
    async with serve_scripts() as entries, aiohttp.ClientSession() as session:
        (entry, other), suspicions = map(Entry, entries.urls), []
        entries.host_states[entry.url.removeprefix("http://")] = "unhealthy"
        entry.suspicion_callbacks[lambda: suspicions.append(entry)] = monotonic() - 1.0
        await EntryMonitor([entry, other], session).start_probe(entry)
    assert not suspicions
