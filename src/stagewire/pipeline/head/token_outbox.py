"""On the first stage: sends sampled tokens, and other evidence of progress, to entry nodes."""

import math
from collections import Counter
from collections.abc import Mapping

from stagewire.actor import Actor, ActorAddress
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import TOKEN_SLOT_S, StatusIntervals, Token, Tokens

INTERVAL_PER_TOKEN_S = 0.001  # Tokens that follow each other sooner wait for a slot, whatever the entry nodes prefer.
PROGRESS_INTERVAL_S = NOTICEABLE_DELAY_S / 4  # An entry node that has no token for this long gets an empty message.
_DEFAULT_INTERVALS = StatusIntervals()


class TokenOutbox:
    def __init__(self, actor: Actor) -> None:
        self.attempt_counts: Counter[ActorAddress] = Counter()  # By entry node.
        self.progress_at = -math.inf  # When the last micro-batch finished.
        self.intervals: Mapping[ActorAddress, StatusIntervals] = {}  # Of the entry nodes that have requested any.
        self._actor = actor
        self._clock = actor.system.environment.clock
        self._pending: dict[ActorAddress, list[Token]] = {}
        self._held: dict[ActorAddress, list[Token]] = {}  # Until the node's next status. They precede `_pending`.
        self._informed: set[ActorAddress] = set()  # In the current progress interval.
        self._sent_at = self._next_flush_at = self._next_progress_at = -math.inf
        self._is_flush_scheduled = False

    def add_attempt(self, entry: ActorAddress) -> None:
        self.attempt_counts[entry] += 1

    def remove_attempt(self, entry: ActorAddress) -> None:
        self.attempt_counts[entry] -= 1
        if not self.attempt_counts[entry]:
            del self.attempt_counts[entry]

    def add_token(self, entry: ActorAddress, token: Token) -> None:
        self._pending.setdefault(entry, []).append(token)

    def report_progress(self, now: float, *, is_urgent: bool = False) -> None:
        """Send what a micro-batch has added: at once if tokens are rare, or else in the next slot."""
        self.progress_at = now
        if now >= self._next_progress_at:
            for entry in self.attempt_counts:
                if entry not in self._informed:
                    self._pending.setdefault(entry, [])
            self._informed.clear()
            self._next_progress_at = now + PROGRESS_INTERVAL_S
        if is_urgent or (now >= self._next_flush_at and not self._is_flush_scheduled):
            self._send_pending()
        elif self._pending and not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            min_delay_s = max(0.0, self._sent_at + TOKEN_SLOT_S / 5 - now)  # The last timer may have fired early.
            delay_s = min_delay_s + -(self._clock.get_unix_time() + min_delay_s) % TOKEN_SLOT_S
            self._clock.call_later(delay_s, self._handle_timer)

    def flush_tokens(self, entry: ActorAddress | None = None) -> None:
        """Send the tokens of `entry`, or all, so that the next message cannot overtake them."""
        self._send_pending()
        for address in list(self._held) if entry is None else [entry]:
            self.flush_held_tokens(address)

    def flush_held_tokens(self, entry: ActorAddress) -> None:
        if tokens := self._held.pop(entry, None):
            self._actor.send(entry, Tokens(tokens))

    def _send_pending(self) -> None:
        pending, self._pending = self._pending, {}
        if not pending:
            return
        interval_s = sum(map(len, pending.values())) * INTERVAL_PER_TOKEN_S
        for entry, tokens in pending.items():
            intervals = self.intervals.get(entry, _DEFAULT_INTERVALS)
            interval_s = TOKEN_SLOT_S if intervals.prefers_slots else interval_s
            if tokens:
                self._informed.add(entry)
            if intervals.subscribed_s or entry in self._held:
                self._held.setdefault(entry, []).extend(tokens)
            else:
                self._actor.send(entry, Tokens(tokens))
        self._sent_at = self._clock.now()
        self._next_flush_at = self._sent_at + min(interval_s, TOKEN_SLOT_S)

    def _handle_timer(self) -> None:
        self._is_flush_scheduled = False
        self._send_pending()
