"""Measures a node's link to a peer with short trains of frames."""

import asyncio
import math

from stagewire.actor import Actor, ActorAddress, ActorSystem, CallError, Message
from stagewire.placement.messages import PROBER_ACTOR_ID, LinkRate, ProbeFrame, ProbeLink
from stagewire.transport.interface import FULL_PACKET_PADDING, NodeId

PROBE_LANE = 31
PROBE_TIMEOUT_S = 3.0  # For one train. Covers a connection handshake over a 400 ms link.
MAX_FRAME_BYTES = 2**16  # A frame has the size of one activation, up to this.
TRAIN_TIME_S = 0.02  # A train occupies the link for about this long, and the link then rests for as long.
MAX_TRAIN_FRAME_COUNT = 64
MAX_TRAIN_GROWTH = 4
MAX_TRAIN_COUNT = 8
SAMPLE_COUNT = 3  # Competing work only lowers a train's rate, so the estimate is the maximum of this many.
MAX_FRAMES_PER_S = MAX_TRAIN_FRAME_COUNT / (TRAIN_TIME_S / 2)  # The longest train cannot tell faster links apart.


class LinkProber(Actor):
    message_types = (ProbeLink, ProbeFrame)

    def __init__(self, system: ActorSystem, activation_bytes: int) -> None:
        super().__init__(system, PROBER_ACTOR_ID)
        self._payload = bytes(min(activation_bytes, MAX_FRAME_BYTES))

    def receive(self, sender: ActorAddress, message: ProbeFrame, payload: memoryview | None) -> None:
        """Discard the payload."""

    async def handle_call(self, sender: ActorAddress, message: ProbeLink | ProbeFrame) -> Message:
        if isinstance(message, ProbeFrame):
            return message
        self.system.membership.merge_records([message.peer])
        peer = ActorAddress(message.peer.node_id, PROBER_ACTOR_ID)
        try:
            await self._time_train(peer, frame_count=1, padding=FULL_PACKET_PADDING)  # Includes the handshake.
            return LinkRate(True, await self._measure_rate(peer) if message.is_rate_needed else None)
        except CallError:
            return LinkRate(False)

    async def _measure_rate(self, peer: ActorAddress) -> float | None:
        round_trip_s = min([await self._time_train(peer, frame_count=0) for _ in range(SAMPLE_COUNT)])
        if round_trip_s > TRAIN_TIME_S:
            return None
        rates, frame_count = [], 2
        for _ in range(MAX_TRAIN_COUNT):
            halves = (self._time_train(peer, frame_count // 2) for _ in range(2))
            half_s, elapsed_s = await asyncio.gather(*halves)
            round_trip_s = min(round_trip_s, half_s)
            # The second half excludes the burst that a traffic shaper allows, but a late acknowledgement shortens it.
            transfer_s = max(elapsed_s - round_trip_s, elapsed_s / 2, 2 * (elapsed_s - half_s))
            # A shorter train mostly measures the noise of the round trip.
            if transfer_s >= TRAIN_TIME_S / 2 or frame_count == MAX_TRAIN_FRAME_COUNT:
                rates.append(min(frame_count / transfer_s, MAX_FRAMES_PER_S))
            if len(rates) == SAMPLE_COUNT or MAX_FRAMES_PER_S in rates:
                break
            growth = min(TRAIN_TIME_S / transfer_s, MAX_TRAIN_GROWTH)
            frame_count = min(2 * math.ceil(frame_count * growth / 2), MAX_TRAIN_FRAME_COUNT)
            await asyncio.sleep(elapsed_s)
        return max(rates) * len(self._payload) if rates else None

    async def _time_train(self, peer: ActorAddress, frame_count: int, padding: bytes = b"") -> float:
        """Return the seconds until `peer` has acknowledged `frame_count` frames."""
        clock = self.system.environment.clock
        started_at = clock.now()
        for _ in range(frame_count):
            self.send(peer, ProbeFrame(), self._payload, PROBE_LANE)
        await self.call(peer, ProbeFrame(padding), ProbeFrame, PROBE_TIMEOUT_S, PROBE_LANE)
        return clock.now() - started_at


async def probe_link(actor: Actor, source_id: NodeId, target_id: NodeId, *, is_rate_needed: bool) -> LinkRate | None:
    """Ask `source_id` to probe its link to `target_id`. Return None if `source_id` does not answer."""
    if (target := actor.system.membership.get_member(target_id)) is None or not target.is_live:
        return LinkRate(False)
    timeout_s = (3 if is_rate_needed else 1.5) * PROBE_TIMEOUT_S
    try:
        request = ProbeLink(target, is_rate_needed)
        return await actor.call(ActorAddress(source_id, PROBER_ACTOR_ID), request, LinkRate, timeout_s)
    except CallError:
        return None
