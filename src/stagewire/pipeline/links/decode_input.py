"""A stage's end of the decode lane from its predecessor.

While the device is busy with short passes, the worker pulls the lane at the end of each, so that a hop wakes the
process once instead of twice. Heartbeats and losses arrive on the control lane, which always wakes it.
"""

from stagewire.pipeline.context import StageContext
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import DECODE_LANE
from stagewire.pipeline.wiring.fence import Wiring
from stagewire.transport.interface import FrameInput

MAX_PULLED_PASS_S = NOTICEABLE_DELAY_S / 5  # Frames that wait this long never count as overdue (S6).
MAX_PULLED_BATCH_BYTES = 2**18  # What arrives during one such pass must fit the socket's receive window.


class DecodeInput:
    def __init__(self, context: StageContext) -> None:
        self.is_pulled = False
        self._system = context.actor.system
        self._max_token_count = MAX_PULLED_BATCH_BYTES // context.backend.activation_bytes
        self._input: FrameInput | None = None
        self._has_pulled = False  # Since the previous heartbeat.

    def get_frame_wait(self) -> float:
        """Return the seconds for which the frame that is being handled has waited for `pull_frames`."""
        return self._input.frame_wait_s if self._input is not None else 0.0

    def pull_frames(self) -> None:
        if self._input is not None:
            self._has_pulled = True
            self._input.pull_frames()

    def plan_pulls(self, token_count: int, duration_s: float) -> None:
        """Call it if a pass starts at the end of the previous one. A prompt chunk between tokens changes nothing."""
        if duration_s > MAX_PULLED_PASS_S or token_count > self._max_token_count:
            self.stop_pulls()
        elif token_count and not self.is_pulled and self._input is not None:
            self.is_pulled = self._has_pulled = True
            self._input.set_pulled(True)

    def stop_pulls(self) -> None:
        if self.is_pulled and self._input is not None:
            self.is_pulled = False
            self._input.set_pulled(False)

    def check_input(self, wiring: Wiring | None) -> None:
        """Call it for each heartbeat and at the end of an epoch. A pass that never ends must not block the lane."""
        lane_input = self._system.get_lane_input(wiring.predecessor.node_id, DECODE_LANE) if wiring else None
        if lane_input is not self._input or not self._has_pulled:
            self.stop_pulls()
        self._input, self._has_pulled = lane_input, False
