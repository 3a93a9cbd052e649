import asyncio
from collections import Counter
from types import SimpleNamespace

import pytest

from stagewire.entry.requests.time_slice import MIN_SLICE_S, TimeSlice


@pytest.mark.parametrize(("other_slices", "expected_counts"), [(0, [4, 4, 2]), (4, [4, 9, 12]), (1000, [4, 34, 34])])
async def test_turns_share_a_loop_iteration_until_its_slice_ends(other_slices, expected_counts):
    """`other_slices` is the duration of each iteration's other work."""
    loop, state, turn_counts = asyncio.get_running_loop(), SimpleNamespace(now=0.0, slice_count=0), Counter()

    def call_soon(callback):
        state.slice_count += 1
        loop.call_soon(end_iteration, callback)

    def end_iteration(callback):
        state.now += other_slices * MIN_SLICE_S
        callback()

    time_slice = TimeSlice(SimpleNamespace(now=lambda: state.now, call_soon=call_soon))

    async def take_turn():
        await time_slice.wait_for_turn()
        state.now += 0.3 * MIN_SLICE_S
        turn_counts[state.slice_count] += 1

    await asyncio.gather(*(take_turn() for _ in range(sum(expected_counts))))
    assert list(turn_counts.values()) == expected_counts
