"""The content of `Sample.logprobs`. It is part of the request log's format."""

from collections.abc import Sequence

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
