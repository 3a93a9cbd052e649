"""Detects an entry node that stopped serving without closing its connections.

A node is probed when all its streams have been silent for longer than their recent intervals. It is suspected when that
probe is later than its recent round trips or reports it unhealthy, and a later probe of another node does better. The
last condition rules out a stalled client and a failure of the client's own network. A node whose port still accepts
connections is only short of CPU time or frozen, so it gets as long as a resume on another node would take.
While most nodes stall, no node is worse than the rest, and every timeout on a live process grows.

A stream that is silent while others of its node flow is suspected alone, and only if the node reports itself unhealthy.
That takes two probes a token interval apart, because a node that has stalled may answer one before it sends its tokens.
"""

import asyncio
import contextlib
import enum
import math
import statistics
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from time import monotonic
from urllib.parse import urlsplit

import aiohttp
import msgspec

from stagewire.api.health import REPAIR_REASON
from stagewire.client.resume_queue import ResumeQueue

MONITOR_INTERVAL_S = 0.02  # Also the shortest silence that causes a probe.
MAX_SILENCE_S = 0.5  # The longest time between two probes of a silent node with open requests.
MIN_PROBE_DEADLINE_S = 0.05
MAX_TOLERATED_STALL_S = 0.2  # A resume takes about this long, so waiting out a longer stall gains nothing.
# The survivors of a loss stall while they take over its streams. Leaving them as well would multiply that work.
TAKEOVER_PERIOD_S = 2.0
TAKEOVER_PROBE_DEADLINE_S = 1.0
TAKEOVER_HOP_COUNT = 4  # The resume, a lookup and its reply, and the first token each wait for an entry node.
PROBE_TIMEOUT_S = 3.0
MAX_NETWORK_ROUND_TRIP_S = 0.5
STALL_MEMORY_FACTOR = 20  # A stall predicts another for this many times its duration.
MAX_STALL_MEMORY_S = 30.0
MAX_RESUME_DELAY_S = 20.0
RECOVERY_PROBE_INTERVAL_S = 1.0
IDLE_PROBE_INTERVAL_S = 5.0  # Keeps a connection open to each node, and its round trip measured.
CONNECTION_ERRORS = (aiohttp.ClientError, OSError)
GATEWAY_STATUSES = (502, 504)  # A load balancer has lost its entry node.

_SAMPLE_COUNT = 32
_MIN_SAMPLE_COUNT = (
    3  # For a node's distance. The first round trip includes the handshakes, and any may include a stall.
)
_LATE_FACTOR = 1.5


class Health(enum.IntEnum):
    UNREACHABLE = 0
    UNHEALTHY = 1  # It answers, but cannot serve: it may be partitioned from the cluster.
    RESUME_ONLY = 2  # It reports itself unhealthy, but reaches a pipeline.
    HEALTHY = 3


class _HealthBody(msgspec.Struct):
    reason: str = ""
    pipeline_status: str = ""


def parse_health(status: int, body: bytes) -> Health:
    if status == 200:
        return Health.HEALTHY
    if status in GATEWAY_STATUSES:
        return Health.UNREACHABLE
    with contextlib.suppress(msgspec.DecodeError, UnicodeError):
        health = msgspec.json.decode(body, type=_HealthBody)
        if health.pipeline_status == "ready":  # A node that only reports a repair serves as well as the others.
            return Health.HEALTHY if health.reason == REPAIR_REASON else Health.RESUME_ONLY
    return Health.UNHEALTHY


def compute_silence_timeout(intervals_s: Sequence[float]) -> float:
    """Return how long a node may send nothing before it is probed, given the recent intervals between its chunks."""
    late_s = _LATE_FACTOR * _compute_percentile(intervals_s, 0.9) if intervals_s else 0.0
    return min(max(late_s, MONITOR_INTERVAL_S), MAX_SILENCE_S)


def compute_probe_deadline(round_trips_s: Sequence[float]) -> float:
    """Return when a probe is late. Frequent stalls raise it by at most `MAX_TOLERATED_STALL_S`."""
    if not round_trips_s:
        return MAX_SILENCE_S
    late_s = max(_LATE_FACTOR * _compute_percentile(round_trips_s, 0.9), MIN_PROBE_DEADLINE_S)
    return min(late_s, _LATE_FACTOR * _compute_percentile(round_trips_s, 0.5) + MAX_TOLERATED_STALL_S)


def compute_resume_delay(stall_s: float) -> float:
    """Return what a resume would wait if each entry node on its path stalled for `stall_s`."""
    return min(TAKEOVER_HOP_COUNT * stall_s, MAX_RESUME_DELAY_S)


async def check_port(url: str) -> bool:
    """Return whether the node's kernel accepts a connection, which needs no CPU time in its process."""
    parts = urlsplit(url)
    port = parts.port or (443 if parts.scheme == "https" else 80)
    try:
        transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, parts.hostname or "", port)
    except OSError:
        return False
    transport.close()
    return True


def _compute_median(samples: Sequence[float]) -> float:
    return statistics.median_low(samples or [0.0])


def _compute_percentile(samples: Sequence[float], fraction: float) -> float:
    return sorted(samples)[math.ceil(fraction * len(samples)) - 1]


@dataclass(eq=False)
class Entry:
    """One entry node as this client sees it. Times are `time.monotonic()` values."""

    url: str
    health: Health = Health.HEALTHY
    unhealthy_count: int = 0  # Of its latest probes, in a row.
    heard_at: float = 0.0  # Of its last chunk, or of its first open request if that is later.
    chunk_received_at: float = -math.inf
    probed_at: float = -math.inf  # When its last probe ended.
    answered_at: float = -math.inf  # When it last answered a probe.
    failed_at: float = -math.inf  # When a probe last got no answer.
    probe_started_at: float = math.inf  # Of the probe that is outstanding.
    checked_at: float = 0.0  # When the last check of its silence ended.
    fallback_ends_at: float = 0.0  # Until then it is not suspected for being unhealthy.
    intervals_s: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLE_COUNT))
    round_trips_s: deque[float] = field(default_factory=lambda: deque(maxlen=_SAMPLE_COUNT))
    stalls: deque[tuple[float, float]] = field(default_factory=deque)  # End time and duration, the longest first.
    # One for each open request, with the time of its last chunk. That is infinite for a request that is not a stream.
    suspicion_callbacks: dict[Callable[[], object], float] = field(default_factory=dict)
    probe_task: asyncio.Task[None] | None = None
    check_task: asyncio.Task[None] | None = None

    @property
    def is_measured(self) -> bool:
        return len(self.round_trips_s) >= _MIN_SAMPLE_COUNT

    @property
    def is_congested(self) -> bool:
        """Whether its latest round trip exceeds what its distance explains, including a handshake."""
        distance_s = min([*self.round_trips_s, 2 * MAX_NETWORK_ROUND_TRIP_S])
        return bool(self.round_trips_s) and self.round_trips_s[-1] > distance_s + MAX_NETWORK_ROUND_TRIP_S

    @property
    def probe_interval_s(self) -> float:
        if self.unhealthy_count == 1:
            return compute_silence_timeout(self.intervals_s)
        if self.health != Health.HEALTHY:
            return RECOVERY_PROBE_INTERVAL_S
        return IDLE_PROBE_INTERVAL_S if self.is_measured else MAX_SILENCE_S

    def record_chunk(self, handle_suspicion: Callable[[], object], *, is_first: bool) -> None:
        """The wait for a stream's first chunk is a prefill, which says nothing about the interval between tokens."""
        now = monotonic()
        if not is_first:
            self.intervals_s.append(now - self.heard_at)
        self.heard_at = self.chunk_received_at = self.suspicion_callbacks[handle_suspicion] = now

    def record_round_trip(self, duration_s: float) -> None:
        """The shortest round trip is no baseline by itself: on a saturated host it includes a stall too."""
        self.round_trips_s.append(duration_s)
        self.record_stall(duration_s - min(*self.round_trips_s, MIN_PROBE_DEADLINE_S))

    def record_stall(self, stall_s: float) -> None:
        now = monotonic()
        while self.stalls and self.stalls[-1][1] <= stall_s:
            self.stalls.pop()
        self.stalls.append((now, stall_s))
        while self.stalls[0][0] < now - MAX_STALL_MEMORY_S:
            self.stalls.popleft()

    def get_longest_stall_s(self, since: float) -> float:
        """An outstanding probe counts up to the node's last chunk, which shows that the node was running."""
        ended_s = next((stall_s for ended_at, stall_s in self.stalls if ended_at > since), 0.0)
        return max(ended_s, self.chunk_received_at - self.probe_started_at)

    def predict_stall_s(self, now: float) -> float:
        """Return the longest stall that is recent for its duration."""
        recent_s = (
            stall_s
            for ended_at, stall_s in self.stalls
            if now - ended_at < min(STALL_MEMORY_FACTOR * stall_s, MAX_STALL_MEMORY_S)
        )
        return max(next(recent_s, 0.0), self.chunk_received_at - self.probe_started_at)

    def get_delay_s(self) -> float:
        """Return the part of its latest round trip that no distance explains, or 0 if it is unreachable."""
        if self.health == Health.UNREACHABLE or not self.round_trips_s:
            return 0.0
        round_trip_s = max(self.round_trips_s[-1], self.chunk_received_at - self.probe_started_at)
        return max(0.0, round_trip_s - MAX_NETWORK_ROUND_TRIP_S)

    def get_rank(self, now: float) -> tuple[bool, Health]:
        """A node whose probe is long overdue was probably lost with another, so those that answer rank higher."""
        is_silent = self.chunk_received_at < self.probe_started_at < now - MAX_SILENCE_S
        is_overdue = is_silent and now - self.probe_started_at > MAX_SILENCE_S + compute_probe_deadline(
            self.round_trips_s
        )
        return self.health != Health.UNREACHABLE and not is_overdue, self.health

    def list_silent_streams(self, now: float, timeout_s: float = MAX_SILENCE_S) -> list[Callable[[], object]]:
        return [callback for callback, heard_at in self.suspicion_callbacks.items() if now - heard_at > timeout_s]

    def is_check_due(self, now: float) -> bool:
        """While a silence lasts, the time between checks doubles."""
        if not self.suspicion_callbacks or (self.check_task and not self.check_task.done()):
            return False
        if self.checked_at > self.heard_at:
            return now - self.checked_at > min(self.checked_at - self.heard_at, MAX_SILENCE_S)
        return now - self.heard_at > compute_silence_timeout(self.intervals_s)


class EntryMonitor:
    """All requests to one entry node share its probe, so the probe rate does not grow with the stream count.

    Probes have their own `session`, so that no stream takes their connection and none includes a handshake.
    """

    def __init__(self, entries: Sequence[Entry], session: aiohttp.ClientSession) -> None:
        self.resume_queue = ResumeQueue()
        self._entries = entries
        self._session = session
        self._task: asyncio.Task[None] | None = None
        self._takeover_ends_at = 0.0

    async def close(self) -> None:
        tasks = [task for entry in self._entries for task in (self._task, entry.probe_task, entry.check_task) if task]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        await self._session.close()

    def record_takeover(self) -> None:
        """Note that a request is moving from one entry node to another."""
        self._takeover_ends_at = monotonic() + TAKEOVER_PERIOD_S

    def watch_entry(self, entry: Entry, handle_suspicion: Callable[[], object], *, is_stream: bool) -> None:
        """Call `handle_suspicion` whenever `entry` is suspected, until it is removed from `suspicion_callbacks`."""
        if not entry.suspicion_callbacks:
            entry.heard_at = monotonic()
        entry.suspicion_callbacks[handle_suspicion] = monotonic() if is_stream else math.inf
        if len(self._entries) > 1 and (self._task is None or self._task.done()):
            self._task = asyncio.create_task(self._monitor_entries())

    def start_probe(self, entry: Entry) -> asyncio.Task[None]:
        if entry.probe_task is None or entry.probe_task.done():
            entry.probe_task = asyncio.create_task(self._probe_entry(entry))
        return entry.probe_task

    def may_hedge(self, entry: Entry) -> bool:
        """Return whether a duplicate may get past a frozen node behind `entry`, and would not add to an overload.

        Unless a probe has failed, a slow link explains a late response. So do the stalls of one of several URLs,
        which is usually a single node.
        """
        now = monotonic()
        stall_s = entry.predict_stall_s(now) - min(entry.round_trips_s, default=0.0)  # Distance is no stall.
        is_stalling = len(self._entries) > 1 and stall_s > MAX_TOLERATED_STALL_S
        is_slow = bool(entry.round_trips_s) and entry.round_trips_s[-1] > MAX_NETWORK_ROUND_TRIP_S
        has_failed = now - entry.failed_at < MAX_STALL_MEMORY_S
        return not entry.is_congested and (has_failed or not (is_slow or is_stalling))

    def get_shared_delay_s(self) -> float:
        """Return by how much most nodes currently answer late. A single URL may hide both live and frozen nodes."""
        return statistics.median_low(map(Entry.get_delay_s, self._entries)) if len(self._entries) > 1 else 0.0

    def _get_silence_allowance_s(self) -> float:
        """Return how much longer an unhealthy node may be silent, because all nodes' tokens are that far apart."""
        return compute_resume_delay(self.get_shared_delay_s())

    async def _monitor_entries(self) -> None:
        while any(entry.suspicion_callbacks for entry in self._entries):
            now = monotonic()
            for entry in self._entries:
                if entry.is_check_due(now):
                    entry.check_task = asyncio.create_task(self._check_silent_entry(entry))
                elif now - entry.probed_at > entry.probe_interval_s or (
                    now - entry.probed_at > MAX_SILENCE_S and entry.list_silent_streams(now)
                ):
                    self.start_probe(entry)
            await asyncio.sleep(MONITOR_INTERVAL_S)

    async def _check_silent_entry(self, entry: Entry) -> None:
        started_at, probe = monotonic(), self.start_probe(entry)

        def get_health() -> Health:
            if entry.heard_at > started_at:
                return Health.HEALTHY
            return entry.health if probe.done() else Health.UNREACHABLE

        deadline_s = compute_probe_deadline(entry.round_trips_s)
        if started_at < self._takeover_ends_at and entry.health == Health.HEALTHY:
            deadline_s = max(deadline_s, TAKEOVER_PROBE_DEADLINE_S)
        await asyncio.wait([probe], timeout=deadline_s)
        required_health = Health.UNHEALTHY if monotonic() < entry.fallback_ends_at else Health.HEALTHY
        if get_health() < required_health:
            port_check = asyncio.create_task(check_port(entry.url))
            try:
                required_health = await self._probe_other_entries(entry, get_health, required_health)
                if get_health() < required_health and not port_check.done() and self._has_stalled(started_at):
                    await asyncio.wait([port_check], timeout=MIN_PROBE_DEADLINE_S)
                if get_health() < required_health and port_check.done() and port_check.result():
                    await self._wait_for_stall_end(entry, probe, started_at)
                    if probe.done() and get_health() == Health.UNREACHABLE:  # It may be older than the silence.
                        probe = self.start_probe(entry)
                        await self._wait_for_stall_end(entry, probe, started_at)
            finally:
                port_check.cancel()
            if Health.UNREACHABLE < get_health() < required_health and entry.unhealthy_count == 1:
                await asyncio.sleep(entry.probed_at + entry.probe_interval_s - monotonic())
                await asyncio.wait([self.start_probe(entry)], timeout=deadline_s)
            health, is_overdue = get_health(), monotonic() - entry.heard_at >= self._get_silence_allowance_s()
            if health < required_health and (health == Health.UNREACHABLE or is_overdue):
                entry.health = health
                for handle_suspicion in list(entry.suspicion_callbacks):
                    handle_suspicion()
        if entry.heard_at < started_at:
            entry.checked_at = monotonic()

    async def _probe_other_entries(self, entry: Entry, get_health: Callable[[], Health], max_health: Health) -> Health:
        """Return the health of the first node that does better than `entry`, up to `max_health`, or `UNREACHABLE`."""
        pending = {self.start_probe(other): other for other in self._entries if other is not entry}
        while pending and get_health() < max_health:
            done, _ = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            if (health := max(pending.pop(task).health for task in done)) > get_health():
                return min(health, max_health)
        return Health.UNREACHABLE

    def _has_stalled(self, since: float) -> bool:
        """Return whether a probe was late. If this client was the cause, it has not finished its port check either."""
        return any(entry.get_longest_stall_s(since) > MIN_PROBE_DEADLINE_S for entry in self._entries)

    def _compute_stall_timeout(self, entry: Entry, silent_since: float) -> float:
        """Return how long the live process of `entry` may take to answer.

        Only stalls of most of the other nodes count, so one that has stalled or restarted delays nothing. Those before
        `silent_since` must also be those of most of all nodes. Outstanding probes show an overload that has no history.
        """
        now, others = monotonic(), [other for other in self._entries if other is not entry]
        current_s = [max(other.get_longest_stall_s(silent_since), now - other.probe_started_at) for other in others]
        recent_s = [max(other.predict_stall_s(now), stall_s) for other, stall_s in zip(others, current_s, strict=True)]
        shared_s = min(_compute_median(recent_s), _compute_median([*recent_s, entry.predict_stall_s(now)]))
        return max(compute_resume_delay(max(_compute_median(current_s), shared_s)), MAX_TOLERATED_STALL_S)

    async def _wait_for_stall_end(self, entry: Entry, probe: asyncio.Task[None], started_at: float) -> None:
        """The timeout rises if other probes turn out late meanwhile.

        So it does if a partition has since cut off this node together with most others, which only its port shows.
        """
        port_check, interval_s = None, MAX_SILENCE_S
        check_at = monotonic() + interval_s
        try:
            while not probe.done():
                now, deadline = monotonic(), started_at + self._compute_stall_timeout(entry, started_at)
                if now >= deadline:
                    return
                if now >= check_at:
                    if port_check and not (port_check.done() and port_check.result()):
                        return
                    port_check, check_at = asyncio.create_task(check_port(entry.url)), now + interval_s
                    interval_s *= 2
                await asyncio.wait([probe], timeout=min(deadline, check_at) - now)
        finally:
            if port_check:
                port_check.cancel()

    async def _probe_entry(self, entry: Entry) -> None:
        started_at = entry.probe_started_at = monotonic()

        async def expire_probe() -> None:
            await asyncio.sleep(PROBE_TIMEOUT_S)
            while monotonic() - started_at < self._compute_stall_timeout(entry, started_at):
                await asyncio.sleep(PROBE_TIMEOUT_S)
            timeout.reschedule(0)

        timer = asyncio.create_task(expire_probe())
        try:
            async with asyncio.timeout(None) as timeout, self._session.get(f"{entry.url}/health") as response:
                body = await response.read()
            entry.health = parse_health(response.status, body)
            entry.record_round_trip(monotonic() - started_at)
        except CONNECTION_ERRORS:
            entry.health = Health.UNREACHABLE
            if entry.chunk_received_at > started_at:
                entry.record_stall(entry.chunk_received_at - started_at)
        finally:
            timer.cancel()
        entry.probed_at, entry.probe_started_at = monotonic(), math.inf
        if entry.health != Health.UNREACHABLE:
            entry.answered_at = entry.probed_at
        else:
            entry.failed_at = entry.probed_at
        entry.unhealthy_count = entry.unhealthy_count + 1 if Health.UNREACHABLE < entry.health < Health.HEALTHY else 0
        if entry.unhealthy_count > 1:
            timeout_s = MAX_SILENCE_S + self._get_silence_allowance_s()
            for handle_suspicion in entry.list_silent_streams(entry.probed_at, timeout_s):
                handle_suspicion()
