"""Frame queues that are bounded in bytes."""

from collections.abc import Callable

from stagewire.actor.messages import MAILBOX_CAPACITY_BYTES
from stagewire.transport.interface import MAX_FRAME_BYTES, Buffer, Clock

Frame = tuple[bytes, Buffer | None]


class Mailbox:
    def __init__(self) -> None:
        self.byte_count = 0
        self._frames: list[Frame] = []

    def append_frame(self, header: bytes, payload: Buffer | None) -> bool:
        """Return False, and queue nothing, if the frame would exceed `MAILBOX_CAPACITY_BYTES`."""
        frame_bytes = len(header) + (0 if payload is None else memoryview(payload).nbytes)
        if frame_bytes > MAX_FRAME_BYTES:
            raise ValueError(f"a frame of {frame_bytes} bytes exceeds the limit of {MAX_FRAME_BYTES} bytes")
        if self.byte_count + frame_bytes > MAILBOX_CAPACITY_BYTES:
            return False
        self.byte_count += frame_bytes
        self._frames.append((header, payload))
        return True

    def take_frames(self) -> list[Frame]:
        frames, self._frames, self.byte_count = self._frames, [], 0
        return frames


class LocalLane:
    """Carries frames between the actors of one node. Delivery happens in a later iteration of the event loop."""

    def __init__(
        self,
        clock: Clock,
        deliver_frame: Callable[[Buffer, memoryview | None], None],
        handle_overflow: Callable[[], None],
    ) -> None:
        self._clock = clock
        self._deliver_frame = deliver_frame
        self._handle_overflow = handle_overflow
        self._mailbox = Mailbox()

    def send_frame(self, header: bytes, payload: Buffer | None) -> None:
        was_empty = self._mailbox.byte_count == 0
        if not self._mailbox.append_frame(header, payload):
            self._handle_overflow()
        elif was_empty:
            self._clock.call_soon(self._deliver_frames)

    def get_buffered_bytes(self) -> int:
        return self._mailbox.byte_count

    def _deliver_frames(self) -> None:
        for header, payload in self._mailbox.take_frames():
            # The recipient may modify its payload, and the sender may still read its own.
            self._deliver_frame(header, None if payload is None else memoryview(bytearray(payload)))
