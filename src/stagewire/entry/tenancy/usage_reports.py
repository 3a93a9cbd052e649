"""The usage that entry nodes report for each key name with a limit, and what one node knows of its peers' usage."""

from collections.abc import Callable
from dataclasses import dataclass, field

import msgspec
from msgspec.structs import replace

from stagewire.entry.tenancy.abandonment import DetachedRequest
from stagewire.entry.tenancy.peer_exchange import Topic
from stagewire.transport.interface import NodeId


class NameUsage(msgspec.Struct, array_like=True):
    """All that one entry node counts for one name."""

    counter_id: int  # The counter of an idle name is removed, and its next one has another id.
    charged_token_count: int = 0  # Since the counter was created, less its refunds.
    unused_token_count: int = 0  # Charged, and not yet generated.
    stream_ids: list[str] = []  # Request ids.
    detached_requests: list[DetachedRequest] = []
    ended_ids: list[str] = []  # Of requests that the node ended recently, which their driver may not know yet.

    def release_streams(self) -> "NameUsage":
        """Return the usage without its streams, and with their unused tokens refunded."""
        token_count = self.charged_token_count - self.unused_token_count
        return replace(self, stream_ids=[], charged_token_count=token_count, unused_token_count=0)


class UsageReport(msgspec.Struct, frozen=True):
    usages: dict[str, NameUsage]
    is_complete: bool  # A periodic report has every name in use. The others have the names of one change.
    abandoned_ids: list[str] = []  # For their drivers to end. If the report is lost, the next submission repeats them.


@dataclass
class _Peer:
    usages: dict[str, NameUsage] = field(default_factory=dict)
    report: UsageReport | None = None  # The latest one in `usages`.
    has_baseline: bool = False  # A complete report has arrived, so an unknown counter is a new one.
    is_released: bool = False  # No stream in `usages` counts.


class PeerUsages:
    """Applies each report once. `debit_tokens` gets a name, and each change of the tokens that a peer has charged."""

    def __init__(self, topic: Topic[UsageReport], debit_tokens: Callable[[str, int], object]) -> None:
        self._topic = topic
        self._debit_tokens = debit_tokens
        self._peers: dict[NodeId, _Peer] = {}

    def list_usages(self, name: str) -> list[NameUsage]:
        return [peer.usages[name] for peer in self._peers.values() if name in peer.usages]

    def apply_reports(self) -> None:
        """Call it for every report that arrives, and before reading the usage."""
        reports = self._topic.get_peer_reports()
        for node_id, report in reports.items():
            peer = self._peers.setdefault(node_id, _Peer())
            if report is not peer.report:
                self._apply_report(peer, report)
            if node_id in self._topic.disconnected_ids:  # If it has crashed, its clients are retrying.
                self._release_streams(peer)
        for node_id in [node_id for node_id in self._peers if node_id not in reports]:
            self._release_streams(self._peers.pop(node_id))  # The nodes that take over its requests charge those again.

    def _apply_report(self, peer: _Peer, report: UsageReport) -> None:
        for name, usage in report.usages.items():
            self._set_usage(peer, name, usage)
        if report.is_complete:
            peer.usages, peer.has_baseline = dict(report.usages), True
        peer.report, peer.is_released = report, False

    def _release_streams(self, peer: _Peer) -> None:
        if not peer.is_released:
            peer.is_released = True
            for name, usage in peer.usages.items():
                self._set_usage(peer, name, usage.release_streams())

    def _set_usage(self, peer: _Peer, name: str, usage: NameUsage) -> None:
        previous, peer.usages[name] = peer.usages.get(name), usage
        if previous is not None and previous.counter_id == usage.counter_id:
            token_count = usage.charged_token_count - previous.charged_token_count
        elif peer.has_baseline:
            token_count = usage.charged_token_count
        else:  # Only the tokens that the peer may refund count. The age of the rest is unknown.
            token_count = usage.unused_token_count
        if token_count:
            self._debit_tokens(name, token_count)
