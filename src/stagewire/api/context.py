"""The parts of an entry node that the HTTP API serves."""

from collections.abc import Callable
from dataclasses import dataclass

from stagewire.api.authentication import Authenticator
from stagewire.api.peer_exchange import PeerExchange
from stagewire.config import Config
from stagewire.entry.routing.dispatcher import Dispatcher
from stagewire.entry.service import EntryService
from stagewire.membership import Membership
from stagewire.model.interface import ModelBackend, Tokenizer


@dataclass(frozen=True)
class ApiContext:
    service: EntryService
    dispatcher: Dispatcher
    membership: Membership
    backend: ModelBackend
    tokenizer: Tokenizer
    config: Config
    authenticator: Authenticator
    exchange: PeerExchange
    get_statistics: Callable[[], dict[str, float]]
