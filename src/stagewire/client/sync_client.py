"""The blocking client: `AsyncClient` on an event loop in a background thread."""

import asyncio
import ssl
import threading
from collections.abc import Awaitable, Callable, Iterator, Mapping, Sequence
from typing import Any, Self, TypeVar, Unpack

from stagewire.client.async_client import DEFAULT_RESUME_TIMEOUT_S, AsyncClient
from stagewire.client.token_stream import GenerationOptions, TokenStream, Usage

T = TypeVar("T")


def _run_in_loop(loop: asyncio.AbstractEventLoop, function: Callable[[], Awaitable[T]]) -> T:
    async def call_function() -> T:
        return await function()

    future = asyncio.run_coroutine_threadsafe(call_function(), loop)
    try:
        return future.result()
    finally:
        future.cancel()  # After KeyboardInterrupt.


class SyncTokenStream:
    """An accepted request. Iteration yields pieces of text, and raises `StreamError` if the request fails."""

    def __init__(self, loop: asyncio.AbstractEventLoop, create_stream: Callable[[], TokenStream]) -> None:
        self._loop = loop
        self._stream = _run_in_loop(loop, lambda: create_stream().__aenter__())
        self._texts = aiter(self._stream)

    @property
    def request_id(self) -> str | None:
        return self._stream.request_id

    @property
    def finish_reason(self) -> str | None:
        return self._stream.finish_reason

    @property
    def usage(self) -> Usage | None:
        return self._stream.usage

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __iter__(self) -> Iterator[str]:
        while (text := _run_in_loop(self._loop, lambda: anext(self._texts, None))) is not None:
            yield text

    def read_text(self) -> str:
        """Return the rest of the output."""
        return "".join(self)

    def close(self) -> None:
        """Disconnect. The request is not cancelled."""
        _run_in_loop(self._loop, self._stream.__aexit__)


class Client:
    """Takes the arguments of `AsyncClient`. Several threads may share one client."""

    def __init__(
        self,
        entry_urls: str | Sequence[str],
        api_key: str | None = None,
        *,
        resume_timeout_s: float = DEFAULT_RESUME_TIMEOUT_S,
        ssl_context: ssl.SSLContext | None = None,
    ) -> None:
        self._client = AsyncClient(entry_urls, api_key, resume_timeout_s=resume_timeout_s, ssl_context=ssl_context)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="stagewire-client", daemon=True)
        self._thread.start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def close(self) -> None:
        if self._loop.is_closed():
            return
        _run_in_loop(self._loop, self._client.close)
        _run_in_loop(self._loop, self._loop.shutdown_asyncgens)
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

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
        return _run_in_loop(self._loop, lambda: self._client.get_request(request_id))

    def cancel_request(self, request_id: str) -> dict[str, Any]:
        return _run_in_loop(self._loop, lambda: self._client.cancel_request(request_id))

    def delete_request(self, request_id: str) -> dict[str, Any]:
        return _run_in_loop(self._loop, lambda: self._client.delete_request(request_id))

    def get_cluster(self) -> dict[str, Any]:
        return _run_in_loop(self._loop, self._client.get_cluster)
