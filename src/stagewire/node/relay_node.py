"""Assembles a node that only relays. Its membership does all of the work."""

from collections.abc import Sequence

from stagewire.config import Config
from stagewire.membership import MembershipSettings
from stagewire.membership.records import RELAY_ROLE
from stagewire.node.base import Node
from stagewire.transport.interface import Address, Environment


class RelayNode(Node):
    def __init__(
        self,
        environment: Environment,
        *,
        seeds: Sequence[Address],
        site: str = "",
        membership_settings: MembershipSettings | None = None,
    ) -> None:
        super().__init__(environment, Config(), RELAY_ROLE, seeds, site, membership_settings, None)

    async def start(self) -> None:
        self.membership.start()

    async def _hand_over_work(self) -> None:
        """Circuits move to their other relay as soon as the links close."""
