"""Finds loops that every request survives, but that would saturate real machines. Code takes no virtual time."""

from collections import Counter

from stagewire.testing.simulation.world import World

WINDOW_S = 5
MAX_ATTEMPT_COUNT = 250  # A client that retries a failing request four times a second causes about 100.


def find_livelocks(world: World) -> list[str]:
    counts = Counter((event["request_id"], event["time"] // WINDOW_S) for event in world.get_events("attempt_started"))
    return [
        f"livelock: {request_id} had {count} attempts within {WINDOW_S} s"
        for (request_id, _), count in counts.items()
        if count > MAX_ATTEMPT_COUNT
    ]
