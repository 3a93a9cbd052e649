"""One seeded run: a safety phase under faults, then a liveness phase after every fault is undone."""

import functools
import traceback
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from random import Random

from stagewire.config import ComputeConfig
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.service import EntryService
from stagewire.errors import UsageError
from stagewire.testing import checks
from stagewire.testing.simulation.client import SimulatedClient
from stagewire.testing.simulation.clock import START_UNIX_TIME
from stagewire.testing.simulation.cluster import SimulatedCluster
from stagewire.testing.simulation.compute_checks import ComputeChecker
from stagewire.testing.simulation.fault_injector import FaultInjector
from stagewire.testing.simulation.host import create_random_host
from stagewire.testing.simulation.lane_probe import LaneProbe
from stagewire.testing.simulation.leak_checks import find_leaks
from stagewire.testing.simulation.livelock_checks import find_livelocks
from stagewire.testing.simulation.machine import EntryMachine, Machine, StageMachine
from stagewire.testing.simulation.shape import (
    LOSS_KINDS,
    SHORT_SUSPICION_SETTINGS,
    RunShape,
    choose_shape,
    scale_delays,
)
from stagewire.testing.simulation.sites import SiteTable
from stagewire.testing.simulation.storage_checks import (
    count_durable_copies,
    find_contradictions,
    find_lookup_violations,
    find_surviving_duplicates,
    find_unexpired_requests,
    find_unrepaired_requests,
)
from stagewire.testing.simulation.view_checks import ViewChecker
from stagewire.testing.simulation.workload import Workload

_CHECK_INTERVAL_S = 0.5
_COMPLETION_TIMEOUT_S = 1800.0  # Only bounds the run. The limit on each wait between tokens is much tighter.
_SETTLING_TIMEOUT_S = 40.0
_OPERATOR_INTERVAL_S = 10.0
_RECONNECT_TIME_S = 10.0  # Until then, a connection may still wait for a retransmission.


@dataclass(frozen=True)
class RunResult:
    seed: int
    violations: list[str]
    duration_s: float  # Of virtual time.
    fault_count: int
    token_count: int


class SeededRun:
    def __init__(self, seed: int, shape: RunShape | None = None) -> None:
        self.seed = seed
        self.shape = shape = shape or choose_shape(seed)
        self.cluster = cluster = SimulatedCluster(seed, shape.config)
        if shape.has_short_suspicions:
            cluster.membership_settings = SHORT_SUSPICION_SETTINGS
        if seed % 2:
            cluster.create_host = functools.partial(create_random_host, Random(f"hosts {seed}"))
        self._world = cluster.world
        self._random = cluster.world.create_random()
        self._violations: list[str] = []
        self._outages: list[checks.Interval] = []
        self._sites = SiteTable(cluster, shape.site_delay_s, shape.site_count)
        self._views = ViewChecker(cluster, self._violations)
        self._injector = FaultInjector(cluster, shape, self._sites, self._violations)
        self._workload = Workload(cluster, shape)
        self._workload.submit_callbacks.append(ComputeChecker(cluster, self._violations).add_reference_states)
        self._workload.acceptance_callbacks.append(self._check_acceptance)
        LaneProbe(cluster, self._violations)
        cluster.start_callbacks.append(self._skew_clock)
        cluster.start_callbacks.append(self._limit_link_rate)
        cluster.get_compute = self._choose_compute

    def execute(self) -> RunResult:
        """Run until the first violation, or to the end."""
        with self.cluster:
            try:
                self._start_nodes()
                self._run_safety_phase()
                self._run_liveness_phase()
            except Exception:
                self._violations.append(f"exception: {traceback.format_exc()}")
            violations = self.cluster.find_actor_failures() + self._violations
            violations += find_contradictions(self.cluster) + find_livelocks(self._world)
        return RunResult(
            seed=self.seed,
            violations=violations,
            duration_s=self._world.now,
            fault_count=self._injector.fault_count,
            token_count=sum(len(client.stream.texts) for client in self.cluster.clients),
        )

    def _start_nodes(self) -> None:
        shape, stage_count = self.shape, self.shape.config.model.stage_count
        for _ in range(shape.entry_count):
            self._schedule_start("entry", self.cluster.start_entry)
        for number in range(shape.pipeline_count * stage_count):
            stage_index = None if shape.placement == "free" else number % stage_count
            pipeline = number // stage_count if shape.placement == "pinned" else None
            self._schedule_start("stage", self.cluster.start_stage, stage_index, pipeline)
        for _ in range(shape.spare_count):
            self._schedule_start("stage", self.cluster.start_stage)

    def _schedule_start(self, role: str, start_machine: Callable[..., Machine], *arguments: object) -> None:
        site = self._random.choice(list(self._sites.hosts))
        if self.shape.targets_stores:  # The sites have equal shares of the entry nodes, which are scheduled first.
            site = min(self._sites.hosts, key=lambda name: len(self._sites.hosts[name]))
        host = self._sites.add_host(role, site)
        delay_s = self._random.uniform(0, self.shape.start_spread_s)
        self._world.call_later(delay_s, lambda: start_machine(*arguments, host=host, site=site))

    def _choose_compute(self, host: str) -> ComputeConfig:
        if host.startswith("entry"):
            return self.shape.entry_compute
        return scale_delays(self.shape.config.compute, self.shape.stage_speed_range ** -self._random.random())

    def _limit_link_rate(self, machine: Machine) -> None:
        if isinstance(machine, StageMachine) and self.shape.min_activations_per_s:
            factor = self.shape.link_rate_range ** self._random.random()
            self.cluster.limit_link_rate(self.shape.min_activations_per_s * factor, machine.host)

    def _skew_clock(self, machine: Machine) -> None:
        machine.process.clock.unix_offset_s = self._random.randint(-2, 2)
        machine.process.clock.timer_error_s = self._random.uniform(0, 0.001)

    def _run_safety_phase(self) -> None:
        while self._world.now < self.shape.fault_phase_s and not self._violations:
            started_at, was_outage = self._world.now, self._is_stage_outage()
            fault_count = self._injector.fault_count
            self._world.run_for(_CHECK_INTERVAL_S)
            if was_outage and self._is_stage_outage() and not self._injector.has_entry_fault_after(fault_count):
                self._outages.append((started_at, self._world.now))

    def _is_stage_outage(self) -> bool:
        """Return whether too few stages are alive for any pipeline, while nothing delays the entry nodes."""
        return len(self.cluster.stages) < self.shape.config.model.stage_count and not self._injector.has_entry_fault()

    def _run_liveness_phase(self) -> None:
        if self._violations:
            return
        self._injector.heal()
        healed_at = self._world.now
        self._world.write_event("faults_healed")
        self._workload.submit_request()
        if self.shape.fault_weights.keys() != set(LOSS_KINDS):
            self._world.call_later(_OPERATOR_INTERVAL_S, self._forget_lost_stores)
        self._wait_until_ready(healed_at)
        self._world.run_until(lambda: self._have_streams_stopped(healed_at), _COMPLETION_TIMEOUT_S, _CHECK_INTERVAL_S)
        for client in self._workload.detached_clients:
            self._finish_detached_request(client)
        self._check_streams(healed_at)
        self._finish_duplicate_runs()
        self._wait_for_no_violation(self._find_unsettled_state, _SETTLING_TIMEOUT_S)
        if not self._violations:
            self._world.run_for(max(0.0, healed_at + _RECONNECT_TIME_S - self._world.now))
            self._violations += find_lookup_violations(self.cluster)
        if self.shape.has_expiry and not self._violations:
            timeout_s = self.shape.config.entry.retention_s + _RECONNECT_TIME_S
            self._wait_for_no_violation(lambda: find_unexpired_requests(self.cluster), timeout_s)
            self._violations += find_lookup_violations(self.cluster)

    def _forget_lost_stores(self) -> None:
        """Do what `stagewire status` advises, but only for the addresses of disks that were destroyed."""

        async def forget_store(service: EntryService, address: str) -> None:
            with suppress(UsageError):  # A member answers at that address.
                await service.log.forget_store(address)

        if entries := [entry for entry in self.cluster.entries if entry.is_started]:
            service = (entry := self._random.choice(entries)).node.service
            for address in service.list_missing_addresses():
                if address in self._injector.lost_addresses:
                    entry.process.write_event("operator_forgot_store", address=address)
                    entry.process.spawn(forget_store(service, address))
        self._world.call_later(_OPERATOR_INTERVAL_S, self._forget_lost_stores)

    def _wait_for_no_violation(self, find_violations: Callable[[], list[str]], timeout_s: float) -> None:
        if not self._world.run_until(lambda: self._violations or not find_violations(), timeout_s, _CHECK_INTERVAL_S):
            self._violations += find_violations()

    def _wait_until_ready(self, healed_at: float) -> None:
        """`stagewire drain` waits for its node's streams, so the deadline of that node alone starts when they end."""
        world, timeout_s = self._world, checks.RESUME_DEADLINE_S
        find_violations = self._find_missing_pipelines
        if world.run_until(lambda: self._violations or not find_violations(), timeout_s, _CHECK_INTERVAL_S):
            return
        waiting = self._list_entries_that_drain_streams()
        if not (waiting and self.cluster.is_ready(self.shape.pipeline_count, waiting)):
            self._violations += find_violations()
            return
        world.run_until(
            lambda: not self._list_entries_that_drain_streams() or self._have_streams_stopped(healed_at),
            _COMPLETION_TIMEOUT_S,
            _CHECK_INTERVAL_S,
        )
        self._wait_for_no_violation(find_violations, timeout_s)

    def _list_entries_that_drain_streams(self) -> list[EntryMachine]:
        serving = [client.entry for client in self._get_attached_clients() if not client.is_finished]
        return [entry for entry in self.cluster.entries if entry.is_draining and entry in serving]

    def _find_missing_pipelines(self) -> list[str]:
        if self.cluster.is_ready(self.shape.pipeline_count):
            return []
        views = {
            entry.host: [entry.node.service.check_health()]
            + [summary.reason for summary in entry.node.dispatcher.describe_pipelines()]
            for entry in self.cluster.entries
        }
        return [f"resume: expected healthy entry nodes and {self.shape.pipeline_count} ready pipelines: {views}"]

    def _get_attached_clients(self) -> list[SimulatedClient]:
        return [
            client
            for client in self.cluster.clients
            if not (client in self._workload.detached_clients or client.has_expired)
        ]

    def _have_streams_stopped(self, healed_at: float) -> bool:
        """Return whether every attached client has finished, or no stage has processed anything for too long."""
        if self._violations or all(client.is_finished for client in self._get_attached_clients()):
            return True
        progress_at = max(
            healed_at, *(time for client in self.cluster.clients for time in client.stream.token_times[-1:]), 0
        )
        return self._world.now - progress_at > 3 * self.shape.config.entry.stall_timeout_s

    def _finish_detached_request(self, client: SimulatedClient) -> None:
        """Check that the request reaches an outcome with no client attached, then read its stream."""
        progress_at, token_count = self._world.now, 0
        while not self._violations:
            lookup = client.look_up(self._random.choice(self.cluster.entries))
            state = lookup.result() if self._world.run_until(lookup.done, _SETTLING_TIMEOUT_S) else None
            if state.outcome if isinstance(state, RequestState) else client.reports.deletion:
                client.connect()
                self._world.run_until(lambda: client.is_finished, _SETTLING_TIMEOUT_S)
                return
            if isinstance(state, RequestState) and len(state.texts) > token_count:
                progress_at, token_count = self._world.now, len(state.texts)
            if self._world.now - progress_at > 3 * self.shape.config.entry.stall_timeout_s:
                self._violations.append(f"I9: {client.request_id} has no client, no outcome and no progress")
            self._world.run_for(4 * _CHECK_INTERVAL_S)

    def _finish_duplicate_runs(self) -> None:
        """A best-effort key may run once in each group, but a client follows one run. Wait while another advances."""
        client_ids = {client.request_id for client in self.cluster.clients}

        def count_tokens() -> dict[str, int]:
            streams = (stream for entry in self.cluster.entries for stream in entry.node.dispatcher.streams)
            counts = ((stream.record.request_id, len(stream.token_ids)) for stream in streams)
            return {request_id: count for request_id, count in counts if request_id not in client_ids}

        deadline, previous_counts = self._world.now + _COMPLETION_TIMEOUT_S, dict[str, int]()
        while (counts := count_tokens()) and counts != previous_counts and self._world.now < deadline:
            previous_counts = counts
            self._world.run_for(_SETTLING_TIMEOUT_S / 4)

    def _check_acceptance(self, client: SimulatedClient) -> None:
        disks = (machine.disk for machine in self.cluster.machines if isinstance(machine, EntryMachine))
        copy_count = count_durable_copies(disks)[client.request_id]
        if copy_count < checks.REQUIRED_COPY_COUNT:
            self._violations.append(f"I7: {client.request_id} was accepted with {copy_count} fsynced copies")
        if self.shape.targets_stores and len(self._sites.hosts) > 1 and not self._injector.has_recent_fault():
            entries = [each for each in self.cluster.entries if count_durable_copies([each.disk])[client.request_id]]
            if len({entry.site for entry in entries}) < 2:
                self._violations.append(f"I7: {client.request_id} was accepted with copies at only one site")

    def _check_streams(self, healed_at: float) -> None:
        if self._violations:
            return
        streams = [client.stream for client in self._get_attached_clients()]
        outages, stall_timeout_s = checks.merge_intervals(self._outages), self.shape.config.entry.stall_timeout_s
        refusals = checks.find_refusal_violations(streams, outages, stall_timeout_s, self._list_failing_ids(outages))
        self._violations += [
            *self.cluster.find_stream_violations(),
            *(f"I9: {message}" for message in refusals),
            *(
                f"resume: {message}"
                for message in checks.find_resume_violations(streams, [(healed_at, self._world.now)])
            ),
        ]
        for client in self.cluster.clients:
            stream = client.stream
            expected_codes = [client.expected_error_code, "stage_unavailable"]
            expected_codes += ["cancelled"] * client.is_cancel_requested
            self._violations += [f"I7: {stream.request_id} ran again as {other_id}" for other_id in client.second_ids]
            if client.has_expired:
                continue
            if not client.is_accepted:
                self._violations.append(f"resume: {stream.request_id} was never accepted: {client.error_codes[-3:]}")
            elif stream.error_code not in expected_codes:
                self._violations.append(f"I9: {stream.request_id} failed: {stream.error_code}: {stream.error_message}")

    def _list_failing_ids(self, outages: list[checks.Interval]) -> set[str]:
        """Return the requests that make `forward` raise, and that had a failed attempt outside `outages`."""
        return {client.request_id for client in self.cluster.clients if client.expected_error_code} & {
            event["request_id"]
            for event in self._world.get_events("attempt_started", reason="attempt_failed")
            if not any(start <= event["time"] - START_UNIX_TIME <= end for start, end in outages)
        }

    def _find_unsettled_state(self) -> list[str]:
        messages = find_unrepaired_requests(self.cluster) + self._injector.find_damaged_copies()
        messages += find_surviving_duplicates(self.cluster)
        return messages + self._views.find_divergence() + find_leaks(self.cluster) + self._find_missing_pipelines()


def run_seed(seed: int) -> RunResult:
    return SeededRun(seed).execute()
