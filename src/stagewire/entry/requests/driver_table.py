"""The requests that this node drives, their calls to the log, and the progress that they send to their groups."""

import functools
import math
from collections import defaultdict
from collections.abc import Iterable

from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.records import Outcome, RequestRecord, encode_record
from stagewire.entry.request_log.interface import Content, KeyLookup, StoredRequest, get_lifetime_s
from stagewire.entry.requests.context import RequestContext
from stagewire.entry.requests.driver import Driver, Phase
from stagewire.entry.requests.finish_reporter import FinishReporter
from stagewire.entry.requests.follower import HEARTBEAT_INTERVAL_S
from stagewire.entry.requests.follower_table import FollowerTable
from stagewire.entry.requests.messages import Progress, ProgressBatch
from stagewire.entry.requests.progress_query import QueryTable
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.scheduler import Dispatcher
from stagewire.entry.token_range import TokenRange
from stagewire.transport.interface import NodeId, Timer

# Between heartbeats, for all requests together. A takeover gets later tokens from stage 0, and recomputes them only if
# the pipeline was lost too.
MAX_PROGRESS_PER_S = 400
MAX_PROGRESS_INTERVAL_S = HEARTBEAT_INTERVAL_S / 4  # A longer one gains too little over the heartbeats alone.


class DriverTable:
    def __init__(
        self,
        context: RequestContext,
        dispatcher: Dispatcher,
        retention_s: float,
        follower_table: FollowerTable,
    ) -> None:
        self.context = context
        self.dispatcher = dispatcher
        self.queries = QueryTable(context)
        self.finish_reporter = FinishReporter(context)
        self.drivers: dict[str, Driver] = {}
        self.token_times: dict[str, float] = {}  # By fingerprint: when this node last received a new token.
        self.received_token_count = 0
        self._retention_s = retention_s
        self._follower_table = follower_table
        self._pending_drivers: dict[Driver, None] = {}
        self._progress_timer: Timer | None = None
        self._announced_drivers: dict[Driver, None] = {}
        context.actor.call_every(HEARTBEAT_INTERVAL_S, self._send_heartbeats, is_deferrable=True)

    def start_driver(self, record: RequestRecord, state: RequestState, checkpoint: Checkpoint, phase: Phase) -> Driver:
        if record.dropped_prompt_count:
            raise ValueError(f"the record of request {record.request_id!r} has no prompt to run")
        driver = self.drivers[record.request_id] = Driver(self, record, state, checkpoint, phase)
        return driver

    def remove_driver(self, driver: Driver) -> None:
        del self.drivers[driver.request_id]

    async def read_request(self, request_id: str) -> StoredRequest | None:
        return self.observe_request(await self.context.log.read_request(request_id))

    async def look_up_key(self, key: str, excluded_group_id: str = "") -> KeyLookup:
        lookup = await self.context.log.look_up_key(key, excluded_group_id)
        for stored in lookup.requests:
            self.observe_request(stored)
        return lookup

    async def decide_request(
        self, stored: StoredRequest, record: RequestRecord, outcome: Outcome, tokens: TokenRange, timeline: bytes = b""
    ) -> StoredRequest | None:
        """Propose `outcome` with `tokens`, and return the decided request. Raises `UnavailableError`."""
        outcome = replace(outcome, proposer_id=self.context.node_id)
        encoded_record = encode_record(record.drop_prompt(tokens.digest))
        content = Content(encoded_record, outcome, tokens.token_ids, tokens.logprobs, timeline)
        retention_s = record.min_retention_s if record.min_retention_s < math.inf else self._retention_s
        lifetime_s = get_lifetime_s(retention_s, record.is_stored)
        return self.observe_request(await self.context.log.decide_request(stored, content, lifetime_s))

    def observe_request(self, stored: StoredRequest | None) -> StoredRequest | None:
        """Every result of the log passes here, because any call may complete a decision, or reveal one."""
        if stored is not None:
            if driver := self.drivers.get(stored.request_id):
                driver.handle_stored_request(stored)
            if stored.is_decided_here and stored.status == "decided":
                self.finish_reporter.handle_decision(stored)
        return stored

    def list_advancing_models(self) -> set[str]:
        """Return the fingerprints of the requests that a takeover by this node may help."""
        stalled = {driver.state.record.fingerprint for driver in self.drivers.values() if driver.is_node_stalled}
        return set(filter(self.dispatcher.has_usable_pipeline, self.dispatcher.fingerprints)) - stalled

    def release_requests(self, *, keep_streaming: bool, keep_stalled: bool = False) -> None:
        """Leave requests to their groups. `keep_streaming` exempts those that serve a client or are being decided.

        A stalled one is exempt only with `keep_stalled` and a client.
        """
        drivers = []
        for driver in self.drivers.values():
            status = driver.get_status()
            is_stalled = status.is_stalled and not (keep_stalled and status.has_client)
            if not keep_streaming or is_stalled or not (status.has_client or driver.proposal):
                drivers.append(driver)
        self._send_progress(drivers, is_heartbeat=True, is_release=True)
        for driver in drivers:
            driver.hand_over_request()

    def schedule_progress(self, driver: Driver) -> None:
        if not self._pending_drivers:
            interval_s = len(self.drivers) / MAX_PROGRESS_PER_S + 2 * self.context.actor.system.timer_delay_s
            if interval_s > MAX_PROGRESS_INTERVAL_S:
                return
            self._progress_timer = self.context.actor.call_later(interval_s, self._flush_progress)
        self._pending_drivers[driver] = None

    def announce_driver(self, driver: Driver) -> None:
        """Send a heartbeat in this iteration of the event loop, so that the members know before the client."""
        if not self._announced_drivers:
            self.context.clock.call_soon(self._flush_announcements)
        self._announced_drivers[driver] = None

    def report_locally(self, request_ids: Iterable[str]) -> None:
        """Bring this node's followers up to date with its own drivers."""
        self._send_progress(filter(None, map(self.drivers.get, request_ids)), is_heartbeat=True)

    def _flush_announcements(self) -> None:
        drivers, self._announced_drivers = self._announced_drivers, {}
        self._send_progress(drivers, is_heartbeat=True)

    def _send_heartbeats(self) -> None:
        if self._progress_timer is not None:
            self._progress_timer.cancel()
        self._pending_drivers = {}
        for driver in self.drivers.values():
            driver.sample_stall_timer()
        self._send_progress(self.drivers.values(), is_heartbeat=True)

    def _flush_progress(self) -> None:
        drivers, self._pending_drivers = self._pending_drivers, {}
        self._send_progress(drivers)

    def _send_progress(
        self, drivers: Iterable[Driver], *, is_heartbeat: bool = False, is_release: bool = False
    ) -> None:
        batches: defaultdict[NodeId, list[Progress]] = defaultdict(list)
        for driver in drivers:
            if driver.phase is not Phase.REMOVED:
                progress = driver.pop_progress(is_heartbeat=is_heartbeat)
                if progress.driver is None and not progress.tokens.token_ids:  # It would pass for a new token.
                    continue
                for node_id in self._list_recipients(driver.request_id):
                    batches[node_id].append(progress)
        create_batch = functools.partial(ProgressBatch, is_release=is_release)
        for node_id, items in batches.items():
            if node_id == self.context.node_id:
                self._follower_table.handle_batch(node_id, create_batch(items))
            else:
                self.context.send_progress(node_id, items, create_batch)

    def _list_recipients(self, request_id: str) -> list[NodeId]:
        """A local follower may be the only one that another driver reaches."""
        node_ids, local_id = self.context.list_followers(request_id), self.context.node_id
        is_added = local_id not in node_ids and request_id in self._follower_table.followers
        return [*node_ids, local_id] if is_added else node_ids

    def get_statistics(self) -> dict[str, float]:
        statuses = [driver.state.status for driver in self.drivers.values() if driver.state.outcome is None]
        running_count = statuses.count("running")
        return {
            "tokens_received_total": self.received_token_count,
            "num_requests_running": running_count,
            "num_requests_waiting": len(statuses) - running_count,
            **{f"requests_{status}_total": count for status, count in self.finish_reporter.outcome_counts.items()},
        }
