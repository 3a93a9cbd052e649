"""Simulated nodes with membership, an actor system and a registry."""

from stagewire.actor import ActorSystem
from stagewire.membership import Membership
from stagewire.registry import Registry


class ActorNode:
    def __init__(self, world, host, seeds=("a:7000",), role="test", site=""):
        self.process = world.start_process(host)
        self.host, self.node_id, self.run = host, self.process.node_id, self.process.run
        self.membership = self.run(Membership, self.process.environment, role=role, seeds=seeds, site=site)
        self.system = self.run(ActorSystem, self.membership)
        self.registry = self.run(Registry, self.membership)
        self.run(self.membership.start)

    def is_peer_live(self, peer):
        record = self.membership.get_member(peer.node_id)
        return record is not None and record.is_live


def start_connected_nodes(world, hosts):
    nodes = [ActorNode(world, host) for host in hosts]
    assert world.run_until(lambda: all(a.membership.is_synced and a.is_peer_live(b) for a in nodes for b in nodes), 10)
    return nodes
