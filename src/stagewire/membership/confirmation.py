"""The probes that a new suspicion triggers, so that confirmations and correlated failures need no further period."""

import bisect

from stagewire.membership.probe import Prober
from stagewire.membership.records import MemberRecord, MemberStatus
from stagewire.membership.settings import MembershipSettings
from stagewire.membership.suspicion import SuspicionTimers
from stagewire.membership.table import MemberTable
from stagewire.transport.interface import Environment, Timer


class PredecessorMonitor:
    """Each node is responsible for the members before it in id order, up to `monitored_member_count` unsuspected ones.

    It confirms the suspects among them. While several suspects are unreachable, more have probably failed, so it probes
    the unsuspected ones too. Suspects with open ports do not count: they may share busy CPUs, which probes would load
    further. Ids are random, so a member's monitors are unlikely to fail with it.
    """

    def __init__(
        self,
        environment: Environment,
        settings: MembershipSettings,
        table: MemberTable,
        suspicions: SuspicionTimers,
        prober: Prober,
    ) -> None:
        self._environment = environment
        self._settings = settings
        self._table = table
        self._suspicions = suspicions
        self._prober = prober
        self._timer: Timer | None = None
        table.subscribe(self._handle_change)

    def stop(self) -> None:
        if self._timer:
            self._timer.cancel()

    def _handle_change(self, old: MemberRecord | None, new: MemberRecord | None) -> None:
        if new and new.status is MemberStatus.SUSPECT and self._timer is None:
            self._timer = self._environment.clock.call_soon(self._probe_predecessors)

    def _probe_predecessors(self) -> None:
        self._timer = None
        live_ids, remaining_count = self._table.live_ids, self._settings.monitored_member_count
        local_index = bisect.bisect_left(live_ids, self._environment.node_id)
        is_mass_failure = self._suspicions.count_unreachable() > 1
        for distance in range(1, len(live_ids)):
            if remaining_count == 0:
                return
            record = self._table.records[live_ids[local_index - distance]]
            if record.status is MemberStatus.ALIVE:
                remaining_count -= 1
                if is_mass_failure:
                    self._prober.probe_during_failure(record)
            elif self._suspicions.needs_local_report(record.node_id):
                self._prober.probe_indirectly(record)
