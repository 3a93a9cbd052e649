"""The invariant of routing: once the network stops changing, all members see each other alive and exchange data."""

import itertools
from collections.abc import Mapping

from stagewire.membership import Membership, MemberStatus
from stagewire.testing.simulation.world import World
from stagewire.transport.interface import Buffer, CloseReason, Connection

SERVICE = "route_check"
PAYLOAD = bytes(2**16)


class _Echo:
    def __init__(self, connection: Connection) -> None:
        self._connection = connection

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self._connection.send_frame(b"", payload)

    def handle_close(self, reason: CloseReason) -> None: ...


class _Transfer:
    """Sends `PAYLOAD` until it returns. Like an actor's lane, it reports each failed connection and dials again."""

    def __init__(self, sender: Membership, recipient: Membership) -> None:
        self.is_complete = False
        self._sender, self._recipient = sender, recipient.local_record
        self._open_connection()

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self.is_complete = bytes(payload or b"") == PAYLOAD
        self._connection.close()

    def handle_close(self, reason: CloseReason) -> None:
        self._sender.report_connection_failure(self._recipient.node_id, reason)
        self._sender.environment.clock.call_later(0.5, self._open_connection)

    def _open_connection(self) -> None:
        self._connection = self._sender.router.connect(self._recipient.address, self._recipient.node_id, SERVICE, self)
        self._connection.send_frame(b"", PAYLOAD)


def find_route_violations(world: World, members: Mapping[str, Membership], timeout_s: float) -> list[str]:
    """Run `world` for `timeout_s`, in which each of `members`, by host, must send data to each other one."""
    pairs, violations = list(itertools.permutations(members, 2)), []
    for member in members.values():
        member.router.register_service(SERVICE, _Echo)
    transfers = {pair: _Transfer(members[pair[0]], members[pair[1]]) for pair in pairs}
    for _ in range(int(timeout_s)):
        world.run_for(1)
        for host, peer_host in pairs:
            record = members[host].get_member(members[peer_host].environment.node_id)
            if record is None or record.status > MemberStatus.SUSPECT:
                violations.append(f"{host} does not see {peer_host} alive")
    violations += (f"{pair[0]} cannot send to {pair[1]}" for pair, each in transfers.items() if not each.is_complete)
    return list(dict.fromkeys(violations))
