"""What a connection needs of the simulated network: time, addresses and link conditions."""

from random import Random

from stagewire.testing.simulation.links import LinkConditions, LinkTable
from stagewire.testing.simulation.scheduler import Scheduler
from stagewire.transport.interface import Address


class Fabric(LinkTable):
    def __init__(self, scheduler: Scheduler, random: Random) -> None:
        super().__init__()
        self.scheduler = scheduler
        self.random = random
        self.silent_addresses: set[Address] = set()  # Machines that are switched off, and so send no reset.
        self.dns_records: dict[Address, Address] = {}

    def resolve_address(self, address: Address) -> Address:
        return self.dns_records.get(address, address)

    def sample_delay(self, link: LinkConditions) -> float:
        return link.delay_s + link.jitter_s * self.random.random()
