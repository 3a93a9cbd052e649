"""Consecutive output tokens of one request."""

import msgspec

from stagewire.model.interface import FinishReason

MAX_MESSAGE_BYTES = 2**20
_MAX_TOKEN_ID_BYTES = 5  # In MessagePack.


class TokenRange(msgspec.Struct, array_like=True, gc=False):
    digest: str  # Of the record that the tokens belong to.
    start_index: int = 0
    token_ids: list[int] = []
    logprobs: list[bytes] = []  # One element for each token, or none if the request did not ask for them.
    finish_reason: FinishReason | None = None  # Set if the range ends with the request's last token.

    @property
    def end_index(self) -> int:
        return self.start_index + len(self.token_ids)

    def count_bytes(self) -> int:
        return _MAX_TOKEN_ID_BYTES * (len(self.token_ids) + len(self.logprobs)) + sum(map(len, self.logprobs))

    def copy_range(self, start_index: int, end_index: int | None = None) -> "TokenRange":
        """`start_index` must be within this range, or at its end."""
        indexes = slice(start_index - self.start_index, None if end_index is None else end_index - self.start_index)
        logprobs = self.logprobs[indexes]
        token_ids, finish_reason = self.token_ids[indexes], None
        if start_index + len(token_ids) == self.end_index:
            finish_reason = self.finish_reason
        return TokenRange(self.digest, start_index, token_ids, logprobs if any(logprobs) else [], finish_reason)

    def split_range(self) -> list["TokenRange"]:
        """Return consecutive parts of at most `MAX_MESSAGE_BYTES`."""
        if len(self.token_ids) < 2 or self.count_bytes() <= MAX_MESSAGE_BYTES:
            return [self]
        index = self.start_index + len(self.token_ids) // 2
        return self.copy_range(self.start_index, index).split_range() + self.copy_range(index).split_range()

    def conflicts_with(self, other: "TokenRange") -> bool:
        """Compare the overlap with `other`, which must not start before this range."""
        overlap = self.token_ids[other.start_index - self.start_index : other.end_index - self.start_index]
        return bool(other.token_ids) and (self.digest != other.digest or overlap != other.token_ids[: len(overlap)])

    def extend_range(self, other: "TokenRange") -> bool:
        """Append the later tokens of `other`. Return False if tokens are missing between the two."""
        if (overlap_count := self.end_index - other.start_index) >= 0:
            self.token_ids += other.token_ids[overlap_count:]
            self.logprobs += other.logprobs[overlap_count:]
        if other.end_index == self.end_index:
            self.finish_reason = self.finish_reason or other.finish_reason
        return overlap_count >= 0


class ClientTokens(TokenRange, gc=False):
    """The tokens that a resuming client returns, and where its request last ran. The latter only guides routing."""

    pipeline: int | None = None
    epoch: int | None = None
