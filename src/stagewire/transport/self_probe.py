"""The start-up check that the advertised address reaches this process."""

import asyncio

from stagewire.transport.interface import Buffer, CloseReason, EventLog, NodeId
from stagewire.transport.network import SocketNetwork

PROBE_TIMEOUTS_S = (0.25, 0.75, 2.0)

_SERVICE = "self_probe"
_FAILURE_DESCRIPTIONS = {
    CloseReason.REFUSED: "nothing listens there",
    CloseReason.RESET: "the connection was reset",
    CloseReason.TIMEOUT: "it does not resolve or does not answer",
    CloseReason.WRONG_RECIPIENT: "another node listens there",
    CloseReason.MISDIRECTED: "another node listens there",
    CloseReason.PROTOCOL_ERROR: "another program or cluster listens there",
}


class _ProbeHandler:
    def __init__(self) -> None:
        self.has_received_frame = False
        self.close_reason = CloseReason.TIMEOUT

    def handle_frame(self, header: Buffer, payload: memoryview | None) -> None:
        self.has_received_frame = True

    def handle_close(self, reason: CloseReason) -> None:
        self.close_reason = reason


async def check_advertised_address(node_id: NodeId, network: SocketNetwork, log: EventLog) -> None:
    """Log `advertise_unreachable` unless a frame and a datagram to the advertised address both arrive here.

    The node keeps running, because behind a NAT without hairpinning only other machines can reach that address.
    """
    sender, receiver = _ProbeHandler(), _ProbeHandler()
    network.register_service(_SERVICE, lambda connection: receiver)
    for timeout_s in PROBE_TIMEOUTS_S:
        network.send_datagram(network.address, b"")
        connection = network.connect(network.address, node_id, _SERVICE, sender)
        connection.send_frame(b"")
        try:
            await asyncio.sleep(timeout_s)
        finally:
            connection.abort()
        if receiver.has_received_frame and network.has_received_self_probe:
            return
    if receiver.has_received_frame:
        reason, description = "udp_blocked", "TCP arrives but UDP does not"
    else:
        reason, description = sender.close_reason, _FAILURE_DESCRIPTIONS[sender.close_reason]
    log.write_event(
        "advertise_unreachable",
        address=network.address,
        reason=reason,
        detail=f"this node cannot reach itself at {network.address}: {description}; check --advertise",
    )
