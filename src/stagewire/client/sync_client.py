"""The blocking client: `AsyncClient` on an event loop in a background thread."""

import contextlib
import ssl
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Self, Unpack

from stagewire.client.async_client import DEFAULT_RESUME_TIMEOUT_S, AsyncClient
from stagewire.client.errors import ClientClosedError
from stagewire.client.loop_thread import LoopThread
from stagewire.client.token_stream import GenerationOptions, TokenStream, Usage


class SyncTokenStream:
    """An accepted request. Iteration yields pieces of text, and raises `StreamError` if the request fails."""

    def __init__(self, loop: LoopThread, create_stream: Callable[[], TokenStream]) -> None:
        self._loop = loop
        self._stream = loop.run_function(lambda: create_stream().__aenter__())

    @property
    def request_id(self) -> str | None:
        return self._stream.request_id

    @property
    def finish_reason(self) -> str | None:
        return self._stream.finish_reason

    @property
    def usage(self) -> Usage | None:
        return self._stream.usage

    @property
    def is_provisional(self) -> bool:
        return self._stream.is_provisional

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[str]:
        while (text := self._loop.run_function(lambda: anext(self._stream, None))) is not None:
            yield text

    def read_text(self) -> str:
        """Return the rest of the output."""
        return "".join(self)

    def close(self) -> None:
        """Disconnect. The request is not cancelled."""
        with contextlib.suppress(ClientClosedError):
            self._loop.run_function(self._stream.__aexit__)


class Client:
    """Takes the arguments of `AsyncClient`. Several threads may share one client."""

    def __init__(
        self,
        entry_urls: str | Sequence[str],
        api_key: str | None = None,
        *,
        resume_timeout_s: float = DEFAULT_RESUME_TIMEOUT_S,
        ssl_context: ssl.SSLContext | None = None,
        trusted_hosts: str | Sequence[str] = (),
    ) -> None:
        self._client = AsyncClient(
            entry_urls, api_key, resume_timeout_s=resume_timeout_s, ssl_context=ssl_context, trusted_hosts=trusted_hosts
        )
        self._loop = LoopThread()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        """Calls and streams in other threads raise `ClientClosedError`. No request is cancelled."""
        self._loop.close(self._client.close)

    def stream_chat(
        self,
        messages: Sequence[Mapping[str, str]],
        *,
        idempotency_key: str | None = None,
        **options: Unpack[GenerationOptions],
    ) -> SyncTokenStream:
        return SyncTokenStream(
            self._loop, lambda: self._client.stream_chat(messages, idempotency_key=idempotency_key, **options)
        )

    def stream_completion(
        self, prompt: str, *, idempotency_key: str | None = None, **options: Unpack[GenerationOptions]
    ) -> SyncTokenStream:
        return SyncTokenStream(
            self._loop, lambda: self._client.stream_completion(prompt, idempotency_key=idempotency_key, **options)
        )

    def resume_stream(self, request_id: str, last_event_id: int | None = None) -> SyncTokenStream:
        return SyncTokenStream(self._loop, lambda: self._client.resume_stream(request_id, last_event_id))

    def get_request(self, request_id: str) -> dict[str, Any]:
        return self._loop.run_function(lambda: self._client.get_request(request_id))

    def cancel_request(self, request_id: str) -> dict[str, Any]:
        return self._loop.run_function(lambda: self._client.cancel_request(request_id))

    def delete_request(self, request_id: str) -> dict[str, Any]:
        return self._loop.run_function(lambda: self._client.delete_request(request_id))

    def get_cluster(self) -> dict[str, Any]:
        return self._loop.run_function(self._client.get_cluster)
