"""Decode the events of a chat or text completion into tokens."""

from collections.abc import AsyncIterator, Sequence
from typing import NamedTuple, Self, TypedDict

import msgspec

from stagewire.client.errors import ErrorDetail, ProtocolError, StreamError
from stagewire.client.event_stream import EventStream
from stagewire.client.events import DONE_DATA, ServerEvent


class GenerationOptions(TypedDict, total=False):
    model: str
    max_tokens: int
    min_tokens: int
    seed: int
    ignore_eos: bool
    temperature: float
    top_p: float
    stop: Sequence[str]
    user: str
    cache_salt: str
    prompt_cache_key: str
    store: bool


class Token(NamedTuple):
    token_index: int
    text: str


class PromptTokenDetails(msgspec.Struct):
    cached_tokens: int = 0


class Usage(msgspec.Struct):
    prompt_tokens: int
    completion_tokens: int
    prompt_tokens_details: PromptTokenDetails | None = None


class _Delta(msgspec.Struct, gc=False):
    content: str | None = None


class _Choice(msgspec.Struct, gc=False):
    delta: _Delta | None = None
    text: str | None = None
    finish_reason: str | None = None


class _Chunk(msgspec.Struct, gc=False):
    choices: tuple[_Choice, ...] = ()
    usage: Usage | None = None
    error: ErrorDetail | None = None


_CHUNK_DECODER = msgspec.json.Decoder(_Chunk)


class TokenStream:
    """Use it with `async with`. `async for` yields pieces of text, and raises `StreamError` if the request fails."""

    def __init__(self, events: EventStream) -> None:
        self.events = events
        self.finish_reason: str | None = None
        self.usage: Usage | None = None
        self.final_text = ""  # Text outside any token: a possible stop prefix, released at the end of the sequence.
        self._error: ErrorDetail | None = None

    @property
    def request_id(self) -> str | None:
        return self.events.request_id

    async def __aenter__(self) -> Self:
        await self.events.__aenter__()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.events.close()

    async def __aiter__(self) -> AsyncIterator[str]:
        while tokens := await self.read_tokens():
            for token in tokens:
                yield token.text
        if self.final_text:
            yield self.final_text

    async def read_text(self) -> str:
        """Return the rest of the output."""
        return "".join([text async for text in self])

    async def read_tokens(self) -> list[Token]:
        """Return at least one token, or none once the request has completed."""
        while events := await self.events.read_events():
            if tokens := [token for event in events if (token := self._decode_event(event))]:
                return tokens
        if self._error:
            raise StreamError(self._error)
        if self.finish_reason is None:
            raise ProtocolError("the stream ended with neither a finish_reason nor an error")
        return []

    def _decode_event(self, event: ServerEvent) -> Token | None:
        if event.data == DONE_DATA:
            return None
        try:
            chunk = _CHUNK_DECODER.decode(event.data)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"malformed chunk: {error}") from error
        self._error = chunk.error or self._error
        self.usage = chunk.usage or self.usage
        text = ""
        if chunk.choices:
            choice = chunk.choices[0]
            text = (choice.delta.content if choice.delta else choice.text) or ""
            self.finish_reason = choice.finish_reason or self.finish_reason
        if event.event_id is None:
            self.final_text += text
            return None
        return Token(event.event_id, text)
