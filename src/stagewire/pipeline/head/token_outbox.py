"""On the first stage: sends sampled tokens, and other evidence of progress, to entry nodes."""

import math
from collections import Counter
from collections.abc import Container

from stagewire.actor import Actor, ActorAddress
from stagewire.pipeline.cost import NOTICEABLE_DELAY_S
from stagewire.pipeline.messages import Token, Tokens

INTERVAL_PER_TOKEN_S = 0.001  # So tokens share a message only while a pipeline produces more than 1,000 each second.
MAX_INTERVAL_S = 0.015
PROGRESS_INTERVAL_S = NOTICEABLE_DELAY_S / 4  # An entry node that has no token for this long gets an empty message.


class TokenOutbox:
    def __init__(self, actor: Actor) -> None:
        self.attempt_counts: Counter[ActorAddress] = Counter()  # By entry node.
        self.progress_at = -math.inf  # When the last micro-batch finished.
        self.slow_entries: Container[ActorAddress] = ()  # Their tokens wait for `flush_entry`.
        self._actor = actor
        self._clock = actor.system.environment.clock
        self._pending: dict[ActorAddress, list[Token]] = {}
        self._held: dict[ActorAddress, list[Token]] = {}  # They precede those in `_pending`.
        self._informed: set[ActorAddress] = set()  # In the current progress interval.
        self._next_flush_at = self._next_progress_at = -math.inf
        self._is_flush_scheduled = False

    def add_attempt(self, entry: ActorAddress) -> None:
        self.attempt_counts[entry] += 1

    def remove_attempt(self, entry: ActorAddress) -> None:
        self.attempt_counts[entry] -= 1
        if not self.attempt_counts[entry]:
            del self.attempt_counts[entry]

    def add_token(self, entry: ActorAddress, token: Token) -> None:
        self._pending.setdefault(entry, []).append(token)

    def report_progress(self, now: float) -> None:
        """Send what a finished micro-batch has added."""
        self.progress_at = now
        if now >= self._next_progress_at:
            for entry in self.attempt_counts:
                if entry not in self._informed:
                    self._pending.setdefault(entry, [])
            self._informed.clear()
            self._next_progress_at = now + PROGRESS_INTERVAL_S
        if not self._pending or self._is_flush_scheduled:
            return
        if now >= self._next_flush_at:
            self._send_pending()
        else:
            self._is_flush_scheduled = True
            self._clock.call_later(self._next_flush_at - now, self._handle_timer)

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
        if pending:
            interval_s = min(sum(map(len, pending.values())) * INTERVAL_PER_TOKEN_S, MAX_INTERVAL_S)
            self._next_flush_at = self._clock.now() + interval_s
        for entry, tokens in pending.items():
            if tokens:
                self._informed.add(entry)
            if entry in self.slow_entries or entry in self._held:
                self._held.setdefault(entry, []).extend(tokens)
            else:
                self._actor.send(entry, Tokens(tokens))

    def _handle_timer(self) -> None:
        self._is_flush_scheduled = False
        self._send_pending()
