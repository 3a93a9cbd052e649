"""Two processes find each other by name. Usage: find_by_name.py NAME PEER_NAME LISTEN_ADDRESS SEED_ADDRESS"""

import sys

from stagewire.actor import Actor, ActorAddress, ActorSystem, Message
from stagewire.membership import Membership
from stagewire.registry import Registry
from stagewire.transport.environment import open_environment, run_event_loop


class Greeting(Message):
    text: str


class Greeter(Actor):
    message_types = (Greeting,)

    def receive(self, sender: ActorAddress, message: Greeting, payload: memoryview | None) -> None:
        sys.stdout.write(f"{message.text}\n")  # One write, because both processes may share an output.
        sys.stdout.flush()


async def run_node(name: str, peer_name: str, listen_address: str, seed_address: str) -> None:
    async with open_environment(listen_address) as environment:  # Reads STAGEWIRE_CLUSTER_KEY.
        membership = Membership(environment, role="example", seeds=[seed_address])
        registry, greeter = Registry(membership), Greeter(ActorSystem(membership), "greeter")
        membership.start()
        await membership.wait_until_synced()
        registry.claim_name(name, "greeter")
        greeter.send(await registry.wait_for_name(peer_name), Greeting(f"Hello {peer_name}, this is {name}."))
        await greeter.system.failure  # Runs until Ctrl-C.


run_event_loop(run_node(*sys.argv[1:]))
