"""On the first stage: sends sampled tokens to entry nodes, several in one message when they come quickly."""

import math

from stagewire.actor import Actor, ActorAddress
from stagewire.pipeline.messages import Tokens

INTERVAL_PER_TOKEN_S = 0.001  # So tokens wait only while a pipeline produces more than 1,000 each second.
MAX_INTERVAL_S = 0.015


class TokenOutbox:
    def __init__(self, actor: Actor) -> None:
        self._actor = actor
        self._clock = actor.system.environment.clock
        self._pending: dict[ActorAddress, list[tuple[str, int, int | None]]] = {}
        self._next_flush_at = -math.inf

    def add_token(self, entry: ActorAddress, attempt_id: str, index: int, token_id: int | None) -> None:
        if not self._pending:
            delay_s = self._next_flush_at - self._clock.now()
            if delay_s > 0:
                self._clock.call_later(delay_s, self.flush_tokens)
            else:
                self._clock.call_soon(self.flush_tokens)
        self._pending.setdefault(entry, []).append((attempt_id, index, token_id))

    def flush_tokens(self) -> None:
        pending, self._pending = self._pending, {}
        if pending:
            interval_s = min(sum(map(len, pending.values())) * INTERVAL_PER_TOKEN_S, MAX_INTERVAL_S)
            self._next_flush_at = self._clock.now() + interval_s
        for entry, tokens in pending.items():
            self._actor.send(entry, Tokens(tokens))
