"""A micro-batch, as the first stage remembers it while it is in flight."""

import msgspec

from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.stage_messages import Segment


class SentBatch(msgspec.Struct, gc=False):
    sent_at: float
    attempts: list[HeadAttempt]
    segments: list[Segment]
    position_count: int  # Of prompts and replays.
    is_bulk: bool

    def can_add(self, attempt: HeadAttempt) -> bool:
        return not self.attempts or not (attempt.spec.is_isolated or self.attempts[0].spec.is_isolated)

    def add_input(self, attempt: HeadAttempt, max_count: int) -> bool:
        """Add the attempt's next input positions, and return whether they are its last."""
        count = min(max_count, attempt.spec.input_count - attempt.sent_position)
        self.attempts.append(attempt)
        self.segments.append((attempt.spec.attempt_id, attempt.sent_position, count, 0))
        self.position_count += count
        attempt.sent_position += count
        return attempt.sent_position == attempt.spec.input_count
