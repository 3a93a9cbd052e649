"""Reads the fsynced contents of the entry nodes' disks, so that I7 does not rely on what a node reports."""

from collections import Counter
from collections.abc import Iterable

from stagewire.testing.simulation.disk import SimulatedDisk


def count_durable_copies(disks: Iterable[SimulatedDisk]) -> Counter[str]:
    """Return, for each request id, the number of `disks` on which it would survive a power loss."""
    return Counter(
        request_id
        for disk in dict.fromkeys(disks)
        if disk.query_durable_rows("SELECT 1 FROM sqlite_master WHERE name = 'requests'")
        for (request_id,) in disk.query_durable_rows("SELECT request_id FROM requests")
    )
