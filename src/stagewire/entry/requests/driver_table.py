"""The requests that this node drives, and the token batches that it sends to their other holders."""

from collections import Counter, defaultdict
from collections.abc import Awaitable, Callable, Iterable, Iterator
from itertools import chain

from msgspec.structs import replace

from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.request_log.batching import MAX_MESSAGE_BYTES, split_items
from stagewire.entry.request_log.copies import ABANDONED, RequestCopy, StoreId, count_output_bytes
from stagewire.entry.request_log.log_context import LogContext
from stagewire.entry.request_log.log_messages import Progress, ProgressBatch
from stagewire.entry.request_log.lookup import LookupResult
from stagewire.entry.request_log.replication import Replicator
from stagewire.entry.requests.driver import Driver
from stagewire.entry.requests.finish_reporter import FinishReporter
from stagewire.entry.requests.request_state import RequestState
from stagewire.entry.requests.unreachable_stages import UnreachableStages
from stagewire.entry.scheduler import Dispatcher

# A takeover recomputes the tokens of up to one interval, which adds that much to the client's gap.
MIN_BATCH_INTERVAL_S = 0.01
MAX_BATCH_INTERVAL_S = 0.05
MAX_PROGRESS_PER_S = 4000  # Bounds the CPU time of shorter intervals.
HEARTBEAT_INTERVAL_S = 0.5


class DriverTable:
    def __init__(
        self,
        context: LogContext,
        dispatcher: Dispatcher,
        replicator: Replicator,
        unreachable_stages: UnreachableStages,
        look_up_request: Callable[[str], Awaitable[LookupResult]],
        handle_release: Callable[[Driver], None],
    ) -> None:
        self.context = context
        self.dispatcher = dispatcher
        self.replicator = replicator
        self.unreachable_stages = unreachable_stages
        self.look_up_request = look_up_request
        self.finish_reporter = FinishReporter(context.environment)
        self.drivers: dict[str, Driver] = {}
        self.token_times: dict[str, float] = {}  # By fingerprint: when this node last received a new token.
        self.received_token_count = 0
        self._handle_release = handle_release
        self._pending_drivers: dict[Driver, None] = {}
        self._accepted_drivers: list[Driver] = []
        self._outcome_counts = Counter(completed=0, failed=0, cancelled=0, abandoned=0)
        context.actor.call_every(HEARTBEAT_INTERVAL_S, self._schedule_heartbeats)

    def start_driver(self, state: RequestState, copy: RequestCopy, checkpoint: Checkpoint) -> Driver:
        driver = self.drivers[copy.request_id] = Driver(self, state, copy, checkpoint)
        if state.output_text.is_stopped:
            driver.handle_finish("stop")
        return driver

    def remove_driver(self, driver: Driver) -> None:
        del self.drivers[driver.request_id]
        if driver.outcome is not None:
            is_abandoned = driver.outcome.error_code == ABANDONED  # Its client caused it, so no alert may fire.
            self._outcome_counts["abandoned" if is_abandoned else driver.outcome.status] += 1
        if driver.final_copy is None:
            self._handle_release(driver)

    def list_advancing_models(self) -> set[str]:
        """Return the fingerprints of the requests that a takeover by this node may help."""
        stalled = {driver.state.record.fingerprint for driver in self.drivers.values() if driver.is_node_stalled}
        return set(filter(self.dispatcher.has_usable_pipeline, self.dispatcher.fingerprints)) - stalled

    def release_requests(self, *, keep_streaming: bool) -> None:
        """Leave requests to their other holders. `keep_streaming` exempts those that send tokens to a client."""
        statuses = {driver: driver.get_status() for driver in self.drivers.values()}
        drivers = [
            driver
            for driver, status in statuses.items()
            if not (keep_streaming and status.has_client and not status.is_stalled)
        ]
        self._send_progress(drivers, is_release=True)
        for driver in drivers:
            driver.release_request()

    def schedule_progress(self, driver: Driver) -> None:
        if not self._pending_drivers:
            interval_s = min(max(len(self.drivers) / MAX_PROGRESS_PER_S, MIN_BATCH_INTERVAL_S), MAX_BATCH_INTERVAL_S)
            self.context.actor.call_later(interval_s, self._flush_progress)
        self._pending_drivers[driver] = None

    def announce_acceptance(self, driver: Driver) -> None:
        """Tell the holders before the client, so that any one of them can serve a resume alone."""
        if not self._accepted_drivers:
            self.context.clock.call_soon(self._flush_acceptances)
        self._accepted_drivers.append(driver)

    def announce_completion(self, driver: Driver) -> None:
        """Give the holders a completion that their disks could not record, before a client receives it."""
        driver.schedule_heartbeat(resend_tokens=True)
        progress = driver.pop_progress()
        progress.proposal = driver.get_completion()
        for store_id in driver.holders:
            self.send_batch(store_id, [progress], is_release=True)

    def _flush_acceptances(self) -> None:
        drivers, self._accepted_drivers = self._accepted_drivers, []
        self._send_progress(drivers)

    def _schedule_heartbeats(self) -> None:
        writable_stores = set(self.context.stores.list_writable_stores())
        for driver in self.drivers.values():
            driver.replace_lost_holders(writable_stores)
            driver.check_proposal()
            driver.sample_stall_timer()
            driver.schedule_heartbeat()

    def _flush_progress(self) -> None:
        drivers, self._pending_drivers = self._pending_drivers, {}
        self._send_progress(drivers)

    def _send_progress(self, drivers: Iterable[Driver], *, is_release: bool = False) -> None:
        """Send a batch to each peer that holds any of the requests."""
        batches: defaultdict[StoreId, list[Progress]] = defaultdict(list)
        for driver in drivers:
            if driver.outcome is None and not driver.state.is_detached:
                progress = driver.pop_progress()
                for store_id in driver.holders:
                    batches[store_id].append(progress)
        for store_id, items in batches.items():
            self.send_batch(store_id, items, is_release)

    def send_batch(self, store_id: StoreId, items: list[Progress], is_release: bool) -> None:
        if peer := self.context.stores.responsive_peers.get(store_id):
            for part in split_items(chain.from_iterable(map(_split_progress, items)), _count_progress_bytes):
                self.context.actor.send(peer.address, ProgressBatch(part, is_release))

    def get_statistics(self) -> dict[str, float]:
        running_count = sum(driver.state.status == "running" for driver in self.drivers.values())
        return {
            "tokens_received_total": self.received_token_count,
            "num_requests_running": running_count,
            "num_requests_waiting": len(self.drivers) - running_count,
            **{f"requests_{status}_total": count for status, count in self._outcome_counts.items()},
        }


def _count_progress_bytes(progress: Progress) -> int:
    return count_output_bytes(progress.token_ids, progress.logprobs)


def _split_progress(progress: Progress) -> Iterator[Progress]:
    """Yield consecutive parts of at most `MAX_MESSAGE_BYTES`. Only the last has the status and the proposal."""
    token_ids, logprobs, index = progress.token_ids, progress.logprobs, len(progress.token_ids) // 2
    if not index or _count_progress_bytes(progress) <= MAX_MESSAGE_BYTES:
        yield progress
        return
    first = replace(progress, token_ids=token_ids[:index], logprobs=logprobs[:index], driver=None, proposal=None)
    yield from _split_progress(first)
    start_index = progress.start_index + index
    yield from _split_progress(
        replace(progress, start_index=start_index, token_ids=token_ids[index:], logprobs=logprobs[index:])
    )
