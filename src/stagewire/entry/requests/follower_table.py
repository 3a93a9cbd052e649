"""The unfinished requests of this node's groups, and the rule for taking one over."""

import zlib
from collections import defaultdict
from collections.abc import Iterable

import msgspec
from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.request_log.ids import parse_request_id
from stagewire.entry.requests.context import RequestContext
from stagewire.entry.requests.follower import HEARTBEAT_INTERVAL_S, Follower, KnownDriver, choose_checkpoint
from stagewire.entry.requests.messages import (
    DriverReport,
    DriverStatus,
    ForwardedProgress,
    Progress,
    ProgressBatch,
    Query,
    QueryReply,
    ResendTokens,
)
from stagewire.entry.stall_timer import advance_checkpoint
from stagewire.entry.token_range import TokenRange
from stagewire.transport.interface import NodeId

SILENT_DRIVER_TIMEOUT_S = 2.0
LOST_DRIVER_TIMEOUT_S = 0.5  # Plus up to one tick.
# For a lost driver's client to resume first, so that the request is taken over once. Stage 0 keeps the attempt running
# for more than twice as long.
CLIENT_WAIT_S = 2.0
STALLED_DRIVER_TIMEOUT_S = 3.0  # The driver's node receives no token, and this node is not stalled.
ANNOUNCEMENT_LIFETIME_S = 2.0  # Of a resume or a cancel.
FOLLOWER_RETENTION_S = 10.0  # Without a row in this store.
RANK_DELAY_S = 1.0  # Between the timeouts of successive members, and between one member's checks.


class SavedProgress(msgspec.Struct, array_like=True, gc=False):
    """An unfinished request's progress on disk. It shortens the recovery after all members stop."""

    tokens: TokenRange
    stalled_s: float
    delivered_count: int
    pipeline: int | None = None  # These three are as in `Checkpoint`.
    standby: int | None = None
    epoch: int | None = None
    recorded_on: tuple[str, ...] = ()  # As in `Follower`.


class FollowerTable:
    """Members are where the drivers of a request meet: each forwards one driver's progress to the others."""

    def __init__(self, context: RequestContext) -> None:
        self.followers: dict[str, Follower] = {}
        self._context = context
        self._resumed_at: dict[NodeId, float] = {}  # When a client last resumed any request of each driver.

    def add_follower(self, request_id: str) -> Follower:
        if request_id not in self.followers:
            now = self._context.get_running_time()
            self.followers[request_id] = Follower(request_id, now, now)
        return self.followers[request_id]

    def restore_follower(self, request_id: str, saved: SavedProgress | None) -> None:
        """Add a request from before this process, as if its driver had just been lost."""
        follower = self.add_follower(request_id)
        if not follower.drivers:
            saved = saved or SavedProgress(follower.tokens, 0.0, 0)
            checkpoint = Checkpoint(
                saved.pipeline, saved.standby, saved.stalled_s, delivered_count=saved.delivered_count, epoch=saved.epoch
            )
            heard_at = follower.created_at
            status = DriverStatus("", "paused", True, True, "")  # It may have had a client, which has later tokens.
            follower.tokens, follower.recorded_on = saved.tokens, saved.recorded_on
            follower.drivers[""] = KnownDriver(status, checkpoint, saved.tokens.end_index, heard_at, heard_at)

    def build_saved_progress(self) -> dict[str, SavedProgress]:
        saved = {}
        for request_id, follower in self.followers.items():
            checkpoint = self._choose_saved_checkpoint(follower)
            placement = checkpoint.pipeline, checkpoint.standby, checkpoint.epoch
            saved[request_id] = SavedProgress(
                follower.tokens, checkpoint.stalled_s, checkpoint.delivered_count, *placement, follower.recorded_on
            )
        return saved

    def _choose_saved_checkpoint(self, follower: Follower) -> Checkpoint:
        token_count = follower.tokens.end_index
        if len(follower.drivers) == 1:  # Nearly every request. `choose_checkpoint` has the same result.
            [driver] = follower.drivers.values()
            if driver.token_count >= token_count and not driver.checkpoint.is_stalled:
                return driver.checkpoint
        return choose_checkpoint(self.list_reports(follower), token_count)

    def list_reports(self, follower: Follower) -> list[DriverReport]:
        now, get_allowance_s = self._context.get_running_time(), self._context.get_stall_allowance_s
        return [driver.build_report(now, get_allowance_s([node_id])) for node_id, driver in follower.drivers.items()]

    def answer_query(self, node_id: NodeId, query: Query) -> list[QueryReply]:
        if (follower := self.followers.get(query.request_id)) is None:
            return [QueryReply(query.query_id, TokenRange(""), [])]
        now = self._context.get_running_time()
        if query.client_owner:
            self._resumed_at |= {driver_id: now for driver_id in follower.drivers if driver_id != node_id}
        times = follower.client_times | ({(node_id, query.client_owner): now} if query.client_owner else {})
        follower.client_times = {key: time for key, time in times.items() if now - time < ANNOUNCEMENT_LIFETIME_S}
        is_cancelling = now - follower.cancelled_at < ANNOUNCEMENT_LIFETIME_S
        follower.cancelled_at = now if query.is_cancel else follower.cancelled_at
        *parts, last_part = follower.tokens.split_range()
        reports, clients = self.list_reports(follower), list(follower.client_times)
        view = self._context.log.find_running_view(query.request_id)
        running_view = (view.view_id, view.majority) if view else None
        return [
            *(QueryReply(query.query_id, part) for part in parts),
            QueryReply(query.query_id, last_part, reports, clients, is_cancelling, running_view, follower.recorded_on),
        ]

    def handle_batch(self, node_id: NodeId, batch: ProgressBatch) -> None:
        context, incomplete_ids = self._context, []
        now, latency_s = context.get_running_time(), context.get_round_trip_s(node_id) / 2
        forwarded: defaultdict[NodeId, list[Progress]] = defaultdict(list)
        for progress in batch.items:
            follower = self.followers.get(progress.request_id)
            if follower is None and progress.driver:
                follower = self.add_follower(progress.request_id)
            if follower is None or not (progress.driver or node_id in follower.drivers):
                continue
            status = progress.driver or replace(follower.drivers[node_id].status, status="running", is_stalled=False)
            checkpoint = advance_checkpoint(progress.checkpoint, latency_s)
            driver = follower.drivers[node_id] = KnownDriver(status, checkpoint, progress.tokens.end_index, now)
            follower.heard_at, follower.recorded_on = now, status.recorded_on or follower.recorded_on
            if not _merge_tokens(follower, progress.tokens):
                incomplete_ids.append(progress.request_id)
            if batch.is_release:
                driver.lost_at = now
            elif len(follower.drivers) > 1:
                for other_id, other in self._remove_silent_drivers(follower).items():
                    if other is not driver and (progress.driver or other.status.is_stalled):
                        tokens = follower.tokens.copy_range(min(other.token_count, follower.tokens.end_index))
                        forwarded[other_id].append(Progress(progress.request_id, tokens, checkpoint, status))
        for other_id, items in forwarded.items():
            context.send_progress(other_id, items, ForwardedProgress)
        if incomplete_ids and not batch.is_release:
            context.send_message(node_id, ResendTokens(incomplete_ids))

    def _remove_silent_drivers(self, follower: Follower) -> dict[NodeId, KnownDriver]:
        now, get_allowance_s = self._context.get_running_time(), self._context.get_stall_allowance_s
        follower.drivers = {
            node_id: driver
            for node_id, driver in follower.drivers.items()
            if driver.is_live(now, get_allowance_s([node_id]))
        }
        return follower.drivers

    def handle_driver_loss(self, node_id: NodeId) -> None:
        now = self._context.get_running_time()
        for follower in self.followers.values():
            if driver := follower.drivers.get(node_id):
                driver.lost_at = min(driver.lost_at, now)

    def count_undriven_requests(self, fingerprint: str) -> int:
        """Count the requests without a driver that may need a pipeline of the model with `fingerprint`."""
        now, count = self._context.get_running_time(), 0
        for follower in self.followers.values():
            if reports := self.list_reports(follower):
                has_model = any(report.driver.fingerprint in ("", fingerprint) for report in reports)
                count += has_model and not any(report.is_live for report in reports)
            else:  # The node that accepts a request reports within a heartbeat.
                count += now - follower.created_at > HEARTBEAT_INTERVAL_S
        return count

    def advance_timers(self, elapsed_s: float, advancing_models: set[str]) -> None:
        min_time = self._context.get_running_time() - FOLLOWER_RETENTION_S
        self._resumed_at = {node_id: time for node_id, time in self._resumed_at.items() if time > min_time}
        for follower in self.followers.values():
            is_avoidable = False
            for driver in follower.drivers.values():
                fingerprint = driver.status.fingerprint
                is_avoidable = driver.status.is_stalled and (
                    fingerprint in advancing_models if fingerprint else bool(advancing_models)
                )
                if not is_avoidable:
                    break
            follower.avoidable_stall_s = follower.avoidable_stall_s + elapsed_s if is_avoidable else 0.0

    def is_orphan(self, follower: Follower, now: float) -> bool:
        """Return whether it is this member's turn to take the request over. `now` is the running time."""
        if now - follower.heard_at <= LOST_DRIVER_TIMEOUT_S and not follower.avoidable_stall_s:
            return False
        drivers = follower.drivers
        client_wait_s = max(map(self._get_client_wait_s, drivers.values()), default=0.0)
        silence_s = now - follower.heard_at - max(SILENT_DRIVER_TIMEOUT_S, client_wait_s)
        overdue_s = max(silence_s, follower.avoidable_stall_s - STALLED_DRIVER_TIMEOUT_S)
        if overdue_s > 0:  # The driver may only be slow.
            overdue_s -= self._context.get_stall_allowance_s(drivers or self._context.list_members(follower.request_id))
        if drivers:
            lost_s = now - max(driver.lost_at for driver in drivers.values())
            overdue_s = max(overdue_s, lost_s - max(LOST_DRIVER_TIMEOUT_S, client_wait_s))
        return overdue_s > 0 and overdue_s > self._get_rank(follower.request_id, drivers) * RANK_DELAY_S

    def is_obsolete(self, follower: Follower) -> bool:
        """Return whether no driver has reported for so long that its client, if any, has resumed elsewhere."""
        return self._context.get_running_time() - follower.heard_at > FOLLOWER_RETENTION_S

    def _get_client_wait_s(self, driver: KnownDriver) -> float:
        """The wait grows while the driver's other clients still arrive, because this one may queue behind them."""
        if not driver.status.has_client:
            return 0.0
        extension_s = self._resumed_at.get(driver.status.node_id, driver.heard_at) - driver.heard_at
        return CLIENT_WAIT_S + min(max(extension_s, 0.0), CLIENT_WAIT_S)

    def _get_rank(self, request_id: str, driver_ids: Iterable[NodeId]) -> int:
        """Order the members differently for each request, which spreads a lost node's requests over them."""
        context, key = self._context, parse_request_id(request_id)[0]
        other_ids = set(filter(context.can_take_over, context.list_members(request_id))).difference(driver_ids)
        candidates = sorted({context.node_id, *other_ids})
        return (candidates.index(context.node_id) + zlib.crc32(key.encode())) % len(candidates)


def _merge_tokens(follower: Follower, tokens: TokenRange) -> bool:
    """Return False if earlier tokens are missing. Only the drivers of the recorded request send tokens."""
    if not (tokens.token_ids or tokens.start_index or tokens.finish_reason):
        return True
    if follower.tokens.digest != tokens.digest:
        follower.tokens = TokenRange(tokens.digest)
    if tokens.start_index < len(follower.tokens.token_ids) and follower.tokens.conflicts_with(tokens):
        follower.has_mismatch = True
        return True
    return follower.tokens.extend_range(tokens)
