"""Assembles an entry node, without its HTTP server."""

import asyncio
from collections.abc import Callable, Sequence

from stagewire.api.health import REPAIR_REASON, build_health_body, publish_tag
from stagewire.config import Config
from stagewire.entry.drain import EntryDrain
from stagewire.entry.request_log.disk import Disk
from stagewire.entry.scheduler import Dispatcher, ModelSelector, load_models
from stagewire.entry.segment_store import SegmentStore
from stagewire.entry.service import EntryService
from stagewire.entry.size_setting import SizeSetting
from stagewire.entry.tenancy.peer_exchange import PeerExchange
from stagewire.errors import UsageError
from stagewire.membership import MembershipSettings
from stagewire.model.interface import ModelBackend
from stagewire.node.base import Node
from stagewire.node.control import ForgetFinished
from stagewire.pipeline.names import ENTRY_ROLE
from stagewire.placement.peers import IDLE_TAG
from stagewire.placement.planner import Planner
from stagewire.transport.interface import Address, Environment


class EntryNode(Node):
    """The caller owns `disk`, and closes it after `drain` or `stop`."""

    def __init__(
        self,
        environment: Environment,
        config: Config,
        disk: Disk,
        *,
        seeds: Sequence[Address],
        site: str = "",
        membership_settings: MembershipSettings | None = None,
        backend: ModelBackend | None = None,
    ) -> None:
        super().__init__(environment, config, ENTRY_ROLE, seeds, site, membership_settings, backend)
        self.models = load_models(config, self.backend)
        self.previous_backend = self.models[1].backend if len(self.models) > 1 else None
        self.dispatcher = Dispatcher(self.system, self.registry, self.models, config)
        self.service = EntryService(self.system, self.dispatcher, self.models, disk, config)
        self.model_selector = ModelSelector(
            self.system,
            self.models,
            self.dispatcher,
            self.service.actor.follower_table.count_undriven_requests,
            self.service.list_silent_holder_addresses,
        )
        self.entry_drain = EntryDrain(self.service.actor)
        self.control.forget_stores = self.forget_stores
        self.control.limit_stream_wait = self.entry_drain.limit_stream_wait
        self.size_setting = self.control.size_setting = SizeSetting()
        self.exchange = PeerExchange(self.system)
        self.segment_store = SegmentStore(self.system)
        self.planner = Planner(
            self.system,
            self.registry,
            config,
            fingerprints=self.dispatcher.fingerprints,
            describe_pipelines=self.dispatcher.describe_pipelines,
            count_ready_pipelines=self.dispatcher.count_ready_pipelines,
        )

    async def start(self) -> None:
        self.membership.start()
        await self.service.start()
        self.entry_drain.consume_drain_mark()
        self.planner.start()
        if len(self.models) > 1:  # The choice of a request's model needs a view of the stage nodes.
            await self.membership.wait_until_synced()

    async def prepare_drain(self, report_delay: Callable[[str], None]) -> None:
        def record_delay(reason: str) -> None:
            self.service.drain_delay_reason = reason
            report_delay(reason)

        try:
            await self.entry_drain.wait_until_dispensable(record_delay)
        finally:
            self.service.drain_delay_reason = None

    async def forget_stores(self, addresses: list[Address]) -> ForgetFinished:
        """A group may need several of `addresses` forgotten, so the calls wait together."""
        reply = ForgetFinished({}, [], [])

        async def forget_store(address: Address) -> None:
            try:
                reply.group_counts[address] = await self.service.log.forget_store(address)
            except UsageError as error:
                reply.errors.append(str(error))

        await asyncio.gather(*map(forget_store, addresses))
        reply.missing_addresses = self.service.list_missing_addresses()
        return reply

    def check_health(self) -> str | None:
        reason = self.service.check_health() or (None if self.model_selector.rank_models(1) else "model_retiring")
        return reason or (REPAIR_REASON if self.service.log.readiness.reports_repair() else None)

    def describe_health(self) -> dict[str, str]:
        return build_health_body(self.check_health(), self.dispatcher.describe_pipelines)

    def get_statistics(self) -> dict[str, float]:
        return (
            super().get_statistics()
            | self.planner.get_statistics()
            | self.dispatcher.get_statistics()
            | self.service.get_statistics()
        )

    async def _hand_over_work(self) -> None:
        started_at = self.environment.clock.now()
        self.incomplete_drain_reason = await self.entry_drain.hand_over_requests()
        if not (self.service.log.unfinished_ids or self.service.list_silent_holder_addresses()):
            publish_tag(self.membership, IDLE_TAG, f"{self.environment.clock.now() - started_at:.2f}")
