"""Decode the events of a chat completion, a text completion or a response into tokens."""

from collections import deque
from collections.abc import Sequence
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


class _ResponseUsage(msgspec.Struct):
    input_tokens: int
    output_tokens: int
    input_tokens_details: PromptTokenDetails | None = None


class _Response(msgspec.Struct):
    status: str
    usage: _ResponseUsage | None = None
    incomplete_details: dict[str, str | None] | None = None


class _Chunk(msgspec.Struct, gc=False):
    choices: tuple[_Choice, ...] = ()
    usage: Usage | None = None
    error: ErrorDetail | None = None
    provisional: bool = False
    # The fields of a Responses API event.
    type: str = ""
    delta: str = ""
    response: _Response | None = None


_CHUNK_DECODER = msgspec.json.Decoder(_Chunk)


class TokenStream:
    """Use it with `async with`. `async for` yields pieces of text, and raises `StreamError` if the request fails."""

    def __init__(self, events: EventStream) -> None:
        self.events = events
        self.finish_reason: str | None = None
        self.usage: Usage | None = None
        self.is_provisional = False  # No majority had recorded the stream's end, so the status may differ from it.
        self.final_text = ""  # Text outside any token: a possible stop prefix, released at the end of the sequence.
        self._error: ErrorDetail | None = None
        self._unread_tokens: deque[Token] = deque()
        self._is_final_text_read = False

    @property
    def request_id(self) -> str | None:
        return self.events.request_id

    async def __aenter__(self) -> Self:
        await self.events.__aenter__()
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        self.events.close()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> str:
        if not self._unread_tokens:
            self._unread_tokens = deque(await self.read_tokens())
        if self._unread_tokens:
            return self._unread_tokens.popleft().text
        if self._is_final_text_read or not self.final_text:
            raise StopAsyncIteration
        self._is_final_text_read = True
        return self.final_text

    async def read_text(self) -> str:
        """Return the rest of the output."""
        return "".join([text async for text in self])

    async def read_tokens(self) -> list[Token]:
        """Return at least one token, or none once the request has completed."""
        if self._unread_tokens:
            tokens, self._unread_tokens = list(self._unread_tokens), deque()
            return tokens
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
        self.is_provisional |= chunk.provisional
        text = chunk.delta if chunk.type == "response.output_text.delta" else ""
        if chunk.choices:
            choice = chunk.choices[0]
            text = (choice.delta.content if choice.delta else choice.text) or ""
            self.finish_reason = choice.finish_reason or self.finish_reason
        elif chunk.response is not None:
            self._read_response(chunk.response)
        if event.event_id is None:
            self.final_text += text
            return None
        return Token(event.event_id, text)

    def _read_response(self, response: _Response) -> None:
        if usage := response.usage:
            self.usage = Usage(usage.input_tokens, usage.output_tokens, usage.input_tokens_details)
        if response.status in ("completed", "incomplete"):
            self.finish_reason = "length" if response.incomplete_details == {"reason": "max_output_tokens"} else "stop"
