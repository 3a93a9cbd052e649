"""The parts of an entry node that the HTTP API serves."""

from collections.abc import Awaitable, Callable, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from stagewire.api.authentication import Authenticator
from stagewire.config import Config
from stagewire.entry.scheduler import Dispatcher, ServedModel
from stagewire.entry.segment_store import SegmentStore
from stagewire.entry.service import EntryService
from stagewire.entry.size_setting import SizeSetting
from stagewire.entry.tenancy.peer_exchange import PeerExchange
from stagewire.membership import Membership
from stagewire.transport.keys import ClusterKeys


@dataclass(frozen=True)
class ApiContext:
    service: EntryService
    dispatcher: Dispatcher
    membership: Membership
    models: Sequence[ServedModel]  # That of `[model]`, then that of `[previous_model]`, if any.
    rank_models: Callable[[int], Sequence[ServedModel]]  # As `ModelSelector.rank_models`.
    wait_for_stage_nodes: Callable[[Callable[[], Awaitable[bool]] | None], Awaitable[None]]  # As `ModelSelector`'s.
    check_health: Callable[[], str | None]  # Returns why this node should receive no prompts.
    config: Config
    authenticator: Authenticator
    exchange: PeerExchange
    segment_store: SegmentStore
    get_statistics: Callable[[], dict[str, float]]
    get_cluster_keys: Callable[[], ClusterKeys]
    config_path: Path | None = None
    data_directory: Path | None = None
    size_setting: SizeSetting = field(default_factory=SizeSetting)
