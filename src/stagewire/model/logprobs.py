"""The content of `Sample.logprobs`. It is part of the request log's format."""

import contextlib
import itertools
from collections.abc import Iterator, Sequence

import msgspec


class TokenLogprob(msgspec.Struct, frozen=True, array_like=True):
    token_bytes: bytes
    logprob: float

    def get_text(self) -> str:
        return self.token_bytes.decode(errors="replace")


_DECODER = msgspec.msgpack.Decoder(list[TokenLogprob])


def encode_logprobs(entries: Sequence[TokenLogprob]) -> bytes:
    """`entries` are the sampled token, then the most probable tokens in descending order."""
    return msgspec.msgpack.encode(entries)


def decode_logprobs(data: bytes) -> list[TokenLogprob]:
    return _DECODER.decode(data)


def describe_logprobs(data: bytes) -> dict[str, object]:
    """Return one token's logprobs, in the format of chat completions and the Responses API."""
    sampled, *alternatives = decode_logprobs(data)
    return {**_describe_logprob(sampled), "top_logprobs": list(map(_describe_logprob, alternatives))}


def _describe_logprob(entry: TokenLogprob) -> dict[str, object]:
    return {"token": entry.get_text(), "logprob": entry.logprob, "bytes": list(entry.token_bytes)}


def label_logprobs(data: bytes) -> tuple[str, float, dict[str, float]]:
    """Return the sampled token's label and logprob, and the logprobs of it and its alternatives by distinct labels."""
    sampled, *alternatives = decode_logprobs(data)
    logprobs: dict[str, float] = {}
    labels = {}
    for entry in alternatives if sampled in alternatives else [*alternatives, sampled]:
        labels[entry] = label = next(label for label in _generate_labels(entry.token_bytes) if label not in logprobs)
        logprobs[label] = entry.logprob
    return labels[sampled], sampled.logprob, logprobs


def label_token(token_bytes: bytes) -> str:
    return next(_generate_labels(token_bytes))


def _generate_labels(token_bytes: bytes) -> Iterator[str]:
    """Yield the text if it is valid UTF-8, then OpenAI's escaped form, then that form with a number."""
    with contextlib.suppress(UnicodeDecodeError):
        yield token_bytes.decode()
    escaped = "bytes:" + "".join(f"\\x{byte:02x}" for byte in token_bytes)
    yield escaped
    yield from (f"{escaped}#{number}" for number in itertools.count(2))
