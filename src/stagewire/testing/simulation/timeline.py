"""Formats a run's event log for reading."""

import re
from collections.abc import Iterator

from stagewire.testing.simulation.clock import START_UNIX_TIME
from stagewire.testing.simulation.world import World

_NODE_ID_PATTERN = re.compile(r"\b[0-9a-f]{16}\b")


def format_timeline(world: World) -> Iterator[str]:
    """Yield one line for each event, with its virtual time. A node id is shown as HOST#PREFIX."""
    labels = {process.node_id: f"{process.host}#{process.node_id[:4]}" for process in world.processes}
    for event in world.events:
        fields = " ".join(
            f"{name}={value}" for name, value in event.items() if name not in ("event", "time", "node_id")
        )
        fields = _NODE_ID_PATTERN.sub(lambda match: labels.get(match[0], match[0]), fields)
        yield f"{event['time'] - START_UNIX_TIME:9.4f} {labels.get(event['node_id'], '-'):14} {event['event']} {fields}"
