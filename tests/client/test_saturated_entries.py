"""An entry node that is only short of CPU time keeps its streams."""

import asyncio
from collections import deque
from time import monotonic

import aiohttp
import pytest

from stagewire.client import AsyncClient, entry_monitor, event_stream, http_call, liveness
from stagewire.client.entry_monitor import Entry, EntryMonitor, Health
from tests.support.scripted_entry import ALL_FRAMES, TEXTS, serve_scripts
from tests.support.transport import wait_until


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


async def check_stalled_entry(monkeypatch, stall_s, earlier_stalls, other_delay_s=0.0):
    """Return whether the first node is suspected. `earlier_stalls` has an age and a duration for each node."""
    entries, suspicions = [Entry(str(index)) for index in range(len(earlier_stalls))], []

    async def probe_entry(target):
        delay_s = stall_s if target is entries[0] else other_delay_s
        await asyncio.sleep(delay_s)
        target.record_round_trip(delay_s)

    async def check_port(url):
        return True

    monitor = EntryMonitor(entries, None)
    monkeypatch.setattr(monitor, "_probe_entry", probe_entry)
    monkeypatch.setattr(entry_monitor, "check_port", check_port)
    for entry, (age_s, duration_s) in zip(entries, earlier_stalls, strict=True):
        entry.round_trips_s.append(0.001)
        entry.stalls.append((monotonic() - age_s, duration_s))
    entries[0].suspicion_callbacks[lambda: suspicions.append(entries[0])] = 0.0
    await monitor._check_silent_entry(entries[0])
    entries[0].probe_task.cancel()
    return bool(suspicions)


NO_STALL, LONG_STALL = (0.0, 0.0), (1.0, 2.5)


@pytest.mark.parametrize(
    "earlier_stalls",
    [
        [NO_STALL, NO_STALL],
        [NO_STALL, LONG_STALL],
        [NO_STALL, LONG_STALL, NO_STALL],
        [LONG_STALL, LONG_STALL, NO_STALL],
        [*[NO_STALL] * 5, *[LONG_STALL] * 4],
        [(15.0, 0.5)] * 3,
    ],
    ids=["none", "only-other", "one-other", "itself-and-one-other", "minority", "all-long-ago"],
)
async def test_frozen_node_is_left_unless_most_nodes_stall(monkeypatch, earlier_stalls):
    assert await check_stalled_entry(monkeypatch, 1.5, earlier_stalls)


@pytest.mark.parametrize(
    ("earlier_stalls", "other_delay_s"),
    [([LONG_STALL] * 2, 0.0), ([NO_STALL, LONG_STALL, LONG_STALL], 0.0), ([NO_STALL] * 2, 0.3)],
    ids=["both", "all-others", "at-the-same-time"],
)
async def test_stall_moves_no_stream_if_a_resume_would_take_longer(monkeypatch, earlier_stalls, other_delay_s):
    assert not await check_stalled_entry(monkeypatch, 0.45, earlier_stalls, other_delay_s)


@pytest.mark.parametrize(
    ("stalls_s", "expected_s"),
    [
        ([0.0, 0.0, 0.0], 0.2),
        ([0.01, 0.04, 0.04], 0.2),
        ([2.5, 2.5, 0.0], 0.2),
        ([0.0, 0.3, 0.8], 1.2),
        ([0.1, 0.8], 0.4),
        ([9.0, 9.0, 9.0], 20.0),
    ],
)
def test_stall_timeout_follows_the_recent_stalls_of_most_nodes(stalls_s, expected_s):
    entries = [Entry("url", stalls=deque([(monotonic(), stall_s)])) for stall_s in stalls_s]
    assert EntryMonitor(entries, None)._compute_stall_timeout(entries[0], monotonic() + 1) == pytest.approx(expected_s)


@pytest.mark.extended
@pytest.mark.parametrize("stays_open", [False, True])
async def test_stalled_node_is_left_once_it_is_cut_off_with_most_others(monkeypatch, stays_open):
    entries, suspicions, port_check_count = [Entry(str(index)) for index in range(4)], [], 0

    async def probe_entry(target):
        if target is not entries[-1]:
            target.probe_started_at = monotonic()
            await asyncio.sleep(2.5)

    async def check_port(url):
        nonlocal port_check_count
        port_check_count += 1
        return stays_open or port_check_count == 1 or await asyncio.Event().wait()

    monitor = EntryMonitor(entries, None)
    monkeypatch.setattr(monitor, "_probe_entry", probe_entry)
    monkeypatch.setattr(entry_monitor, "check_port", check_port)
    entries[0].round_trips_s.append(0.001)
    entries[0].suspicion_callbacks[lambda: suspicions.append(entries[0])] = 0.0
    await monitor._check_silent_entry(entries[0])
    for entry in entries:
        entry.probe_task.cancel()
    assert bool(suspicions) != stays_open


async def test_only_a_second_unhealthy_probe_moves_a_stream():
    async with serve_scripts() as entries, aiohttp.ClientSession() as session:
        (entry, other), suspicions = map(Entry, entries.urls), []
        entries.host_states[entry.url.removeprefix("http://")] = "unhealthy"
        entry.suspicion_callbacks[lambda: suspicions.append(entry)] = monotonic() - 1.0
        monitor = EntryMonitor([entry, other], session)
        await monitor.start_probe(entry)
        assert not suspicions
        await monitor.start_probe(entry)
        assert suspicions


async def test_silent_node_that_is_unhealthy_for_one_probe_keeps_its_streams(monkeypatch):
    results, parse_health = iter([Health.RESUME_ONLY]), entry_monitor.parse_health
    monkeypatch.setattr(entry_monitor, "parse_health", lambda *response: next(results, parse_health(*response)))
    async with serve_scripts() as entries, aiohttp.ClientSession() as session:
        (entry, other), suspicions = map(Entry, entries.urls), []
        entry.suspicion_callbacks[lambda: suspicions.append(entry)] = monotonic() - 1.0
        await EntryMonitor([entry, other], session)._check_silent_entry(entry)
    assert not suspicions


def create_entries(*round_trips_s):
    return [Entry("url", round_trips_s=deque([round_trip_s])) for round_trip_s in round_trips_s]


@pytest.mark.parametrize(
    ("round_trips_s", "expected_s"),
    [([3.5, 2.5, 0.1], 2.0), ([9.0, 0.1, 0.1], 0.0), ([9.0, 0.1], 0.0), ([9.0], 0.0), ([0.4, 0.4], 0.0)],
)
def test_delay_is_shared_only_if_most_of_several_nodes_answer_late(round_trips_s, expected_s):
    assert EntryMonitor(create_entries(*round_trips_s), None).get_shared_delay_s() == expected_s


@pytest.fixture
def late_probes(monkeypatch):
    async def probe_entry(monitor, entry):
        entry.record_round_trip(3.0)

    monkeypatch.setattr(EntryMonitor, "_probe_entry", probe_entry)
    monkeypatch.setattr(event_stream, "READ_TIMEOUT_S", 0.05)
    monkeypatch.setattr(event_stream, "CALL_TIMEOUT_S", 0.05)
    monkeypatch.setattr(http_call, "CALL_TIMEOUT_S", 0.05)


async def release_response(client, entries, request_count, call):
    """Return the result of `call`, whose request number `request_count` waits for longer than every timeout."""
    pool = client._get_pool()
    await asyncio.gather(*map(pool.monitor.start_probe, pool.entries))
    task = asyncio.create_task(call)
    await wait_until(lambda: len(entries.requests) >= request_count or task.done())
    await asyncio.sleep(0.3)
    entries.is_released.set()
    return await task


@pytest.mark.parametrize(
    "scripts",
    [
        [["wait", *ALL_FRAMES]],
        [[*ALL_FRAMES[:3], "wait", *ALL_FRAMES[3:]]],
        [[ALL_FRAMES[0], "reset"], ["wait", *ALL_FRAMES]],
    ],
    ids=["submission", "token", "resume"],
)
async def test_stream_repeats_no_request_while_all_nodes_answer_late(late_probes, scripts):
    async def read_text():
        async with client.stream_completion("prompt") as stream:
            return await stream.read_text()

    async with serve_scripts(*scripts, entry_count=3) as entries, AsyncClient(entries.urls) as client:
        assert await release_response(client, entries, len(scripts), read_text()) == "".join(TEXTS)
    assert len(entries.requests) == len(scripts)


async def test_call_is_not_repeated_while_all_nodes_answer_late(late_probes):
    async with serve_scripts(["wait", b"{}"], [b"{}"]) as entries, AsyncClient(entries.urls) as client:
        assert await release_response(client, entries, 1, client.get_request("id")) == {}
    assert len(entries.requests) == 1


@pytest.mark.parametrize("has_recovered", [True, False])
async def test_overdue_timeout_expires_once_the_nodes_are_prompt_or_unreachable(monkeypatch, has_recovered):
    monkeypatch.setattr(liveness, "LIVENESS_INTERVAL_S", 0.01)
    entries, has_waited = create_entries(20.0, 20.0), False
    with pytest.raises(TimeoutError):
        async with liveness.ResponseTimeout(EntryMonitor(entries, None), 0.01):
            has_waited = await asyncio.sleep(0.1, True)
            if has_recovered:
                entries[0].record_round_trip(0.001)
            else:
                entries[0].health = Health.UNREACHABLE
            await asyncio.sleep(20)
    assert has_waited


@pytest.mark.parametrize(("silence_s", "is_suspected"), [(1.0, False), (21.0, True)])
async def test_unhealthy_node_may_be_silent_for_longer_while_all_nodes_answer_late(
    monkeypatch, silence_s, is_suspected
):
    monkeypatch.setattr(Entry, "record_round_trip", lambda entry, duration_s: None)
    async with serve_scripts() as entries, aiohttp.ClientSession() as session:
        (entry, other), suspicions = create_entries(9.0, 9.0), []
        entry.url, other.url = entries.urls
        entries.host_states[entry.url.removeprefix("http://")] = "unhealthy"
        entry.heard_at = entry.suspicion_callbacks[lambda: suspicions.append(entry)] = monotonic() - silence_s
        await EntryMonitor([entry, other], session)._check_silent_entry(entry)
    assert bool(suspicions) == is_suspected
