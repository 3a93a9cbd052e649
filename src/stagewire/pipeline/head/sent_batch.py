"""A micro-batch, as the first stage remembers it while it is in flight."""

import msgspec

from stagewire.pipeline.head.attempt import HeadAttempt
from stagewire.pipeline.stage_messages import DraftTokens, Segment


class SentBatch(msgspec.Struct, gc=False):
    sent_at: float
    attempts: list[HeadAttempt]
    segments: list[Segment]
    position_count: int  # Of prompts and replays.
    is_bulk: bool
    draft_count: int = 0
    is_unplanned: bool = False  # It has only tokens of minimum shares, and does not count against the decode window.

    @property
    def accepts_tokens(self) -> bool:
        return not (self.position_count and self.attempts[0].spec.is_isolated)

    def can_add(self, attempt: HeadAttempt) -> bool:
        return not self.attempts or not (attempt.spec.is_isolated or self.attempts[0].spec.is_isolated)

    def add_token(self, attempt: HeadAttempt) -> None:
        """Add the attempt's sampled token, and its drafts."""
        position, count = attempt.sent_position, 1 + len(attempt.draft_ids)
        tokens: int | DraftTokens = attempt.next_token_id
        if count > 1 or attempt.has_uncommitted_rows:
            tokens, attempt.has_uncommitted_rows = [attempt.next_token_id, *attempt.draft_ids], count > 1
            self.draft_count += count - 1
        self.attempts.append(attempt)
        self.segments.append((attempt.spec.attempt_id, position, count, tokens))
        attempt.sent_position += count

    def add_input(self, attempt: HeadAttempt, max_count: int) -> bool:
        """Add the attempt's next input positions, and return whether they are its last."""
        count = min(max_count, attempt.spec.input_count - attempt.sent_position)
        self.attempts.append(attempt)
        self.segments.append((attempt.spec.attempt_id, attempt.sent_position, count, 0))
        self.position_count += count
        attempt.sent_position += count
        return attempt.sent_position == attempt.spec.input_count
