import asyncio
from collections import Counter
from types import SimpleNamespace

from stagewire.entry.requests.time_slice import MAX_SLICE_S, TimeSlice


async def test_turns_share_a_loop_iteration_until_its_slice_ends():
    loop, state, turn_counts = asyncio.get_running_loop(), SimpleNamespace(now=0.0, slice_count=0), Counter()

    def call_soon(callback):
        state.slice_count += 1
        loop.call_soon(callback)

    time_slice = TimeSlice(SimpleNamespace(now=lambda: state.now, call_soon=call_soon))

    async def take_turn():
        await time_slice.wait_for_turn()
        state.now += 0.3 * MAX_SLICE_S
        turn_counts[state.slice_count] += 1

    await asyncio.gather(*(take_turn() for _ in range(10)))
    assert list(turn_counts.values()) == [4, 4, 2]
