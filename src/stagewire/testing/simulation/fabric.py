"""What a connection needs of the simulated network: time, addresses and link conditions."""

from random import Random

from stagewire.testing.simulation.links import LinkConditions, LinkTable
from stagewire.testing.simulation.routers import RouterTable
from stagewire.testing.simulation.scheduler import Scheduler
from stagewire.transport.interface import Address


class Fabric(LinkTable):
    def __init__(self, scheduler: Scheduler, random: Random) -> None:
        super().__init__()
        self.scheduler = scheduler
        self.random = random
        self.silent_addresses: set[Address] = set()  # Machines that are switched off, and so send no reset.
        self.dns_records: dict[Address, Address] = {}
        self.routers = RouterTable()

    def resolve_address(self, address: Address, source_host: str, is_datagram: bool = False) -> Address | None:
        """Return the address of the endpoint that a packet from `source_host` reaches, or None if it is dropped."""
        address = self.dns_records.get(address, address)
        return self.routers.translate_address(address, source_host, is_datagram)

    def sample_delay(self, link: LinkConditions) -> float:
        return link.delay_s + link.jitter_s * self.random.random()
