"""Which entry nodes are near this client, from the round trips of its probes."""

from collections.abc import Sequence

from stagewire.client.entry_monitor import Entry

ROUND_TRIP_TOLERANCE_S = 0.02  # Above the differences within a region, and below those between regions.


def list_nearest(entries: Sequence[Entry], now: float) -> list[Entry]:
    """Return the `entries` about as near as the nearest. One that is not measured yet counts as near.

    Entry nodes whose probe is overdue are left out first, because those of one site are lost together.
    """
    entries = [entry for entry in entries if not _is_probe_overdue(entry, now)] or entries
    distances = {entry: min(entry.round_trips_s) for entry in entries if entry.is_measured}
    limit_s = _add_tolerance(min(distances.values(), default=0.0))
    return [entry for entry in entries if distances.get(entry, 0.0) <= limit_s]


def _is_probe_overdue(entry: Entry, now: float) -> bool:
    silence_s = now - max(entry.probe_started_at, entry.chunk_received_at)
    return entry.is_measured and silence_s > _add_tolerance(min(entry.round_trips_s))


def _add_tolerance(round_trip_s: float) -> float:
    return round_trip_s * 5 / 4 + ROUND_TRIP_TOLERANCE_S
