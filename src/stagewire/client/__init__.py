"""A client that takes several entry nodes and resumes a stream on another when one fails."""

from stagewire.client.async_client import AsyncClient
from stagewire.client.entry_pool import HttpResponse
from stagewire.client.errors import (
    ClientClosedError,
    ClientError,
    ProtocolError,
    StatusError,
    StreamError,
    UnreachableError,
)
from stagewire.client.event_stream import EventStream
from stagewire.client.events import ServerEvent
from stagewire.client.sync_client import Client, SyncTokenStream
from stagewire.client.token_stream import GenerationOptions, Token, TokenStream, Usage

__all__ = [
    "AsyncClient",
    "Client",
    "ClientClosedError",
    "ClientError",
    "EventStream",
    "GenerationOptions",
    "HttpResponse",
    "ProtocolError",
    "ServerEvent",
    "StatusError",
    "StreamError",
    "SyncTokenStream",
    "Token",
    "TokenStream",
    "UnreachableError",
    "Usage",
]
