"""The entry nodes that receive the tokens of each attempt. After a takeover, an attempt may have none or several."""

from stagewire.actor import ActorAddress
from stagewire.pipeline.head.attempt import HeadAttempt, Reader
from stagewire.pipeline.head.token_outbox import TokenOutbox
from stagewire.pipeline.messages import AttemptAttached, OpenAttempt
from stagewire.pipeline.token_archive import MAX_FOUND_TOKENS


def build_attachment(attempt: HeadAttempt, request: OpenAttempt) -> AttemptAttached | None:
    """Return the reply to `request` if `attempt` has the same input, and has got at least as far."""
    own, other = attempt.spec, request.spec
    is_same_request = (own.prompt_count, own.sampling, own.cache_namespace) == (
        other.prompt_count,
        other.sampling,
        other.cache_namespace,
    )
    missing_count = attempt.position_count - other.input_count
    lacks_logprobs = own.sampling.top_logprobs is not None and missing_count > len(attempt.logprobs)
    if not is_same_request or lacks_logprobs or not 0 <= missing_count <= MAX_FOUND_TOKENS:
        return None
    packed_token_ids = own.packed_token_ids + attempt.token_ids.tobytes()
    if not packed_token_ids.startswith(other.packed_token_ids):
        return None
    token_ids: list[int | None] = [*memoryview(packed_token_ids).cast("I")[other.input_count :]]
    logprobs = attempt.logprobs[len(attempt.logprobs) - missing_count :] if attempt.logprobs else [b""] * missing_count
    if attempt.has_end_token:
        token_ids, logprobs = [*token_ids, None], [*logprobs, b""]
    indexes = range(other.input_count - other.prompt_count, attempt.position_count - own.prompt_count + 1)
    tokens = [(other.attempt_id, *token) for token in zip(indexes, token_ids, logprobs, strict=False)]
    start_position = attempt.start_position if attempt.unopened_count == 0 else None
    return AttemptAttached(
        other.attempt_id, own.attempt_id, start_position, own.copy_targets, tokens, attempt.is_overlapping
    )


class ReaderTable:
    """A finished attempt stays until a reader confirms its end, because that reader may have been lost."""

    def __init__(self, outbox: TokenOutbox) -> None:
        self.readers: dict[str, Reader] = {}  # By the reader's own attempt id.
        self._outbox = outbox
        self._attempts: dict[str, HeadAttempt] = {}  # The latest of each request id.
        self._finished_at: dict[HeadAttempt, float] = {}  # Oldest first.

    def add_attempt(self, attempt: HeadAttempt) -> None:
        self._attempts[attempt.spec.request_id] = attempt

    def find_attempt(self, request: OpenAttempt) -> HeadAttempt | None:
        """A reservation and a retry after a failed pass each need an attempt of their own."""
        is_separate = request.limits is not None or request.spec.is_isolated
        return None if is_separate else self._attempts.get(request.spec.request_id)

    def add_reader(self, attempt: HeadAttempt, entry: ActorAddress, request: OpenAttempt, now: float) -> Reader:
        reader = Reader(
            request.spec.attempt_id, entry, attempt, now, request.priority, request.is_preemptible, request.is_detached
        )
        self.readers[reader.attempt_id] = reader
        attempt.readers.append(reader)
        if not attempt.is_closed:
            self._outbox.add_attempt(entry)
        return reader

    def remove_reader(self, reader: Reader, now: float) -> None:
        attempt = reader.attempt
        del self.readers[reader.attempt_id]
        attempt.readers.remove(reader)
        attempt.merge_credits(now)
        if not attempt.is_closed:
            self._outbox.remove_attempt(reader.entry)

    def close_attempt(self, attempt: HeadAttempt, now: float, *, is_finished: bool) -> None:
        for reader in attempt.readers:
            self._outbox.remove_attempt(reader.entry)
        if is_finished:
            self._finished_at[attempt] = now
        else:
            self.forget_attempt(attempt)

    def forget_attempt(self, attempt: HeadAttempt) -> None:
        """`attempt` must be closed."""
        while attempt.readers:
            del self.readers[attempt.readers.pop().attempt_id]
        self._finished_at.pop(attempt, None)
        if self._attempts.get(attempt.spec.request_id) is attempt:
            del self._attempts[attempt.spec.request_id]

    def forget_finished_attempts(self, finished_before: float) -> None:
        for attempt in [attempt for attempt, time in self._finished_at.items() if time < finished_before]:
            self.forget_attempt(attempt)
