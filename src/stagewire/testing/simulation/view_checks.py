"""Checks each node's membership view and registry after every change (I1, I3)."""

from functools import partial

from stagewire.membership.records import Claim, MemberRecord
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.machine import Machine
from stagewire.transport.interface import NodeId


class ViewChecker:
    def __init__(self, cluster: SimulatedCluster, violations: list[str]) -> None:
        self._cluster = cluster
        self._violations = violations
        self._written_claims: dict[tuple[NodeId, int], tuple[Claim, ...]] = {}  # By owner and incarnation.
        cluster.start_callbacks.append(self._observe_machine)

    def find_divergence(self) -> list[str]:
        """Compare every view with each live node's own record. They are equal once gossip has converged."""
        machines = self._cluster.live_machines
        expected = {machine.node_id: machine.node.membership.local_record for machine in machines}
        messages = []
        for machine in machines:
            actual = {record.node_id: record for record in machine.node.membership.get_members() if record.is_live}
            if actual != expected:
                node_ids = [node_id for node_id in actual | expected if actual.get(node_id) != expected.get(node_id)]
                messages.append(f"I1: the view of {machine.host} is wrong about {node_ids}")
        names = [claim.name for record in expected.values() for claim in record.claims]
        if len(set(names)) < len(names):
            messages.append(f"I3: a name has two live claimants: {sorted(names)}")
        return messages

    def _observe_machine(self, machine: Machine) -> None:
        self._check_change(machine, None, machine.node.membership.local_record)
        machine.node.membership.subscribe(partial(self._check_change, machine))

    def _check_change(self, machine: Machine, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new is not None:
            if old is not None and new.incarnation < old.incarnation:
                self._violations.append(f"I1: {machine.host} replaced {old} with the older {new}")
            if new.node_id == machine.node_id:
                self._written_claims.setdefault((new.node_id, new.incarnation), new.claims)
            if self._written_claims.get((new.node_id, new.incarnation)) != new.claims:
                self._violations.append(f"I3: {machine.host} stored {new}, which its owner never wrote")
        if (old and old.claims) or (new and new.claims):
            machine.process.loop.call_soon(self._check_names, machine)

    def _check_names(self, machine: Machine) -> None:
        """Suspects count as live, so this also shows that suspicion changes no name."""
        ranked_claims = sorted(
            (claim.generation, claim.epoch, record.node_id, claim.name)
            for record in machine.node.membership.get_members()
            if record.is_live
            for claim in record.claims
        )
        expected = {name: node_id for _, _, node_id, name in ranked_claims}
        actual = {name: address.node_id for name, address in machine.node.registry.get_names().items()}
        if actual != expected:
            self._violations.append(f"I3: {machine.host} resolves {actual}, expected {expected}")
