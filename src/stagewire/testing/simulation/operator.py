"""What an operator reads in `stagewire status`, and runs in response."""

from contextlib import suppress

from stagewire.errors import UsageError
from stagewire.testing.simulation.machine import EntryMachine


def list_missing_addresses(entry: EntryMachine) -> list[str]:
    """Return the addresses of the stores without which a group has no majority."""
    groups = entry.process.run(entry.node.service.log.list_blocked_groups)
    return sorted({address for group in groups for address in group.missing_addresses})


async def forget_store(entry: EntryMachine, address: str) -> None:
    """Run `stagewire forget`, which refuses a member that answers."""
    with suppress(UsageError):
        await entry.node.service.log.forget_store(address)
