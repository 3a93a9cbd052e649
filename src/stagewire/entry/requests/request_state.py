"""A request as its clients see it."""

from collections.abc import Callable, Sequence
from itertools import repeat

from msgspec.structs import replace

from stagewire.entry.records import Outcome, RequestRecord
from stagewire.model.interface import Detokenizer
from stagewire.model.output_text import OutputText


class RequestState:
    """`token_ids`, `logprobs` and `texts` are append-only and have the same length. `outcome` is set at most once."""

    def __init__(self, record: RequestRecord, detokenizer: Detokenizer, digest: str = "") -> None:
        self.record = record
        self.digest = digest or record.compute_digest()
        self.output_text = OutputText(detokenizer, record.sampling)
        self.token_ids: list[int] = []
        self.logprobs: list[bytes] = []  # Opaque, and empty for each token unless the request asks for them.
        self.texts = self.output_text.texts
        self.final_text = ""  # Held back as a possible stop string, and released by the finish chunk.
        self.undecoded_count = 0  # The tokens of a failed request whose tokenizer this node lacks.
        self.outcome: Outcome | None = None
        self.is_provisional = False  # No majority has recorded `outcome`, so the request's status may differ.
        self.status = "queued"
        self.pipeline: int | None = None
        self.epoch: int | None = None  # Of `pipeline`, while an attempt runs there.
        self.recorded_on: list[str] = []
        self.cached_token_count = 0
        self.timeline = b""  # Encoded. While a driver runs, its recorder has a newer one.
        self.client_token_count = 0  # The most tokens that a client had received when it attached.
        self.is_detached = False  # This node stopped serving the request. Its clients must resume.
        self.subscribers: tuple[Callable[[], None], ...] = ()

    def get_text(self) -> str:
        return "".join(self.texts) + self.final_text

    def subscribe(self, callback: Callable[[], None]) -> None:
        """Attach a client. `callback` runs synchronously after each change."""
        self.subscribers = (*self.subscribers, callback)

    def unsubscribe(self, callback: Callable[[], None]) -> None:
        self.subscribers = tuple(subscriber for subscriber in self.subscribers if subscriber != callback)

    def append_token(self, token_id: int, logprobs: bytes = b"") -> None:
        self.token_ids.append(token_id)
        self.logprobs.append(logprobs)
        self.output_text.append_token(token_id)
        self._notify_subscribers()

    def append_tokens(self, token_ids: Sequence[int], logprobs: Sequence[bytes] = ()) -> None:
        self.token_ids += token_ids
        self.logprobs += logprobs or repeat(b"", len(token_ids))
        for token_id in token_ids:
            self.output_text.append_token(token_id)
        self._notify_subscribers()

    def check_completion(self, outcome: Outcome) -> Outcome:
        """Return `outcome`, or a failure if it is a completion whose text could not be decoded."""
        if outcome.status != "completed" or (message := self.output_text.error_message) is None:
            return outcome
        return replace(
            outcome, status="failed", finish_reason=None, error_code="generation_failed", error_message=message
        )

    def set_outcome(self, outcome: Outcome, *, is_provisional: bool = False) -> None:
        self.is_provisional = is_provisional
        self.outcome = outcome = self.check_completion(outcome)
        self.status = outcome.status
        self.cached_token_count = outcome.cached_token_count
        if outcome.status == "completed":
            self.final_text = self.output_text.get_held_text()
        self._notify_subscribers()

    def detach_clients(self) -> None:
        self.is_detached = True
        self._notify_subscribers()

    def _notify_subscribers(self) -> None:
        for callback in self.subscribers:
            callback()


class StreamCursor:
    """One client's index into `state.texts`. After a takeover it may be ahead, until the tokens are recomputed."""

    def __init__(self, state: RequestState, last_event_id: int | None) -> None:
        self._texts = state.texts
        self.next_index = 0 if last_event_id is None else last_event_id + 1
        state.client_token_count = max(state.client_token_count, self.next_index)

    def read_tokens(self, max_count: int | None = None) -> list[tuple[int, str]]:
        """Return the index and the text of up to `max_count` tokens that the client has not received."""
        stop_index = None if max_count is None else self.next_index + max_count
        tokens = list(enumerate(self._texts[self.next_index : stop_index], self.next_index))
        self.next_index += len(tokens)
        return tokens
