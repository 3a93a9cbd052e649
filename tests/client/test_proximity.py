"""A client prefers the entry nodes of its nearest site."""

import asyncio
from collections import deque

import pytest

from stagewire.client import AsyncClient
from stagewire.client.entry_monitor import Entry
from stagewire.client.proximity import list_nearest
from tests.support.scripted_entry import ROLE_FRAME, TEXTS, serve_scripts


def create_entries(*round_trips_ms):
    return [Entry("", round_trips_s=deque(time_ms / 1000 for time_ms in samples)) for samples in round_trips_ms]


@pytest.mark.parametrize(
    ("round_trips_ms", "expected_indexes"),
    [
        pytest.param([[1, 1, 1], [3, 2, 2], [71, 70, 70]], [0, 1], id="two_sites"),
        pytest.param([[1, 1, 1], [900, 1, 300]], [0, 1], id="stalls"),
        pytest.param([[150] * 3, [180] * 3, [300] * 3], [0, 1], id="distant_client"),
        pytest.param([[150] * 3, [], [300] * 3], [0, 1], id="new_entry_node"),
    ],
)
def test_nearest_entry_nodes(round_trips_ms, expected_indexes):
    entries = create_entries(*round_trips_ms)
    assert list_nearest(entries, 0.0) == [entries[index] for index in expected_indexes]


def test_distant_entry_node_precedes_near_ones_whose_probes_are_overdue():
    *near, distant = entries = create_entries([1] * 3, [1] * 3, [70] * 3)
    for entry in entries:
        entry.probe_started_at = 10.0
    assert list_nearest(entries, 10.01) == near
    assert list_nearest(entries, 10.07) == [distant]
    assert list_nearest(entries, 11.0) == near


async def test_requests_go_to_the_near_entry_node_until_it_fails():
    async with serve_scripts([ROLE_FRAME, "wait"], entry_count=3) as entries, AsyncClient(entries.urls) as client:
        near_host, *distant_hosts = entries.sites
        entries.probe_delays_s = dict.fromkeys(distant_hosts, 0.3)
        pool = client._get_pool()
        async with asyncio.timeout(30), client.stream_completion("prompt"):
            while not all(entry.is_measured for entry in pool.entries):
                await asyncio.sleep(0.02)

        async def send_request():
            assert await asyncio.wait_for(client.stream_completion("prompt").read_text(), 10) == "".join(TEXTS)
            return entries.requests[-1].host

        await asyncio.wait([entry.probe_task for entry in pool.entries])
        assert await send_request() == await send_request() == near_host
        entries.storing_hosts = distant_hosts
        assert await send_request() in distant_hosts
