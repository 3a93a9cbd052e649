"""Reports whether this node has joined its cluster, and whether it could join again after a restart."""

from stagewire.api.health import SEEDS_GONE_TAG, publish_tag
from stagewire.membership import Membership
from stagewire.node.seed_file import SeedFile

CHECK_INTERVAL_S = 1.0
FIRST_REPORT_DELAY_S = 8.0  # Longer than the timeout of a connection, whose result the report names.
REPORT_INTERVAL_S = 30.0
SEED_SILENCE_TIMEOUT_S = 5.0  # Lets a seed restart.


class JoinMonitor:
    def __init__(self, membership: Membership) -> None:
        self._membership = membership
        self._clock = membership.environment.clock
        self._seed_file: SeedFile | None = None
        self._next_report_at = self._clock.now() + FIRST_REPORT_DELAY_S
        self._timer = self._clock.call_later(CHECK_INTERVAL_S, self._run_check)

    def use_seed_file(self, seed_file: SeedFile) -> None:
        self._seed_file = seed_file
        self._membership.discovery.add_learned_seeds(seed_file.load_addresses())

    def stop(self) -> None:
        self._timer.cancel()

    def check_health(self) -> str | None:
        routes = self._membership.local_record.routes
        if not self._membership.has_peers:
            return "not_joined" if self._membership.discovery.list_other_seeds() else None
        return None if routes.accepts_connections or routes.relay_ids else "no_relay"

    def _run_check(self) -> None:
        self._timer = self._clock.call_later(CHECK_INTERVAL_S, self._run_check)
        membership, now = self._membership, self._clock.now()
        if (reason := self.check_health()) is None:
            self._next_report_at = now + FIRST_REPORT_DELAY_S
        elif now >= self._next_report_at:
            self._next_report_at = now + REPORT_INTERVAL_S
            membership.environment.log.write_event("join_failed", reason=reason, detail=self.describe_failure())
        if membership.has_peers:
            are_seeds_gone = membership.discovery.get_seed_silence_s() > SEED_SILENCE_TIMEOUT_S
            publish_tag(membership, SEEDS_GONE_TAG, "1" if are_seeds_gone else "")
            if self._seed_file is not None:
                self._seed_file.save_addresses(membership.discovery.list_learned_seeds())

    def describe_failure(self) -> str:
        if self._membership.has_peers:
            address = self._membership.local_record.address
            return f"No peer can connect to {address}, and this node has a connection to no relay."
        return f"No seed answers: {', '.join(self._membership.describe_seed_failures())}."
