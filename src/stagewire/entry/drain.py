"""Hands an entry node's requests and its membership of the log's groups over to the other entry nodes."""

import asyncio
import math
from collections.abc import Callable
from contextlib import suppress

from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.requests.follower import is_advancing
from stagewire.entry.requests.request_actor import RequestActor

DRAIN_TIMEOUT_S = 20.0
STREAM_DRAIN_TIMEOUT_S = 18.0  # After SIGTERM, whose sender soon kills the process.
SAVE_TIMEOUT_S = 1.0
POLL_INTERVAL_S = 0.02
REPORT_INTERVAL_S = 1.0
DRAINED_KEY = "was_drained"  # In the store's metadata, from a finished `stagewire drain` until the next start.
REMOVAL_WINDOW_S = 300.0  # From that start. A node that serves longer has returned to service.


class EntryDrain:
    def __init__(self, actor: RequestActor) -> None:
        self.count_unsent_responses: Callable[[], int] = lambda: 0  # The HTTP server sets it.
        self._actor = actor
        self._log, self._clock = actor.log, actor.context.clock
        self._stream_deadline = math.inf
        self._has_finished_command = False
        self._removal_deadline = -math.inf

    def consume_drain_mark(self) -> None:
        """Call this once the log has started. If the last run ended with a drain, `REMOVAL_WINDOW_S` begins."""
        if self._log.pop_metadata(DRAINED_KEY, bool):
            self._removal_deadline = self._clock.now() + REMOVAL_WINDOW_S
            self._actor.spawn_task(self._write_drain_mark(None))

    def limit_stream_wait(self, timeout_s: float) -> None:
        """Reset the attached streams after `timeout_s`, unless an earlier call has set an earlier deadline."""
        self._stream_deadline = min(self._stream_deadline, self._clock.now() + timeout_s)

    async def wait_until_dispensable(self, report_delay: Callable[[str], None]) -> None:
        """Wait until no group needs this store and no stream is attached. It serves until another store is writable."""
        report_at, stores = self._clock.now(), self._log.stores
        while True:
            has_successor = any(peer is not stores.local_peer for peer in stores.list_writable_stores())
            reason = await self._log.describe_handover() or self._describe_pending_work()
            if has_successor or self._log.can_hand_over() or not reason or self._actor.is_draining:
                self._advance_drain(may_return=False, keep_stalled=True)
            if not reason:
                self._has_finished_command = True
                return
            if self._clock.now() >= report_at:
                report_at = self._clock.now() + REPORT_INTERVAL_S
                report_delay(reason)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def hand_over_requests(self) -> str | None:
        """Hand over what the other nodes can take within `DRAIN_TIMEOUT_S`. Return why this store is still needed.

        A client that is receiving tokens may first finish its stream, because it may be unable to resume.
        A StatefulSet restarts a drained node, and the scale-in then sends SIGTERM. Within `REMOVAL_WINDOW_S`, that
        signal therefore also counts as a removal, so that no group waits for the store's return.
        """
        is_removal = self._clock.now() < self._removal_deadline
        self.limit_stream_wait(STREAM_DRAIN_TIMEOUT_S)
        actor, deadline = self._actor, self._clock.now() + DRAIN_TIMEOUT_S
        while True:
            # After SIGTERM, a stalled stream would hardly end in time, so its client may as well resume at once.
            self._advance_drain(may_return=not is_removal, keep_stalled=False)
            reason = await self._log.describe_handover()
            is_waiting = self._describe_pending_work() or (reason and self._log.can_hand_over())
            if not is_waiting or self._clock.now() >= deadline:
                break
            await asyncio.sleep(POLL_INTERVAL_S)
        actor.driver_table.release_requests(keep_streaming=False)
        if reason:
            actor.system.environment.log.write_event("request_log_drain_incomplete", store_id=self._log.store_id)
        with suppress(TimeoutError):  # The last save may have the tokens of a deleted request.
            async with asyncio.timeout(SAVE_TIMEOUT_S):
                await actor.save_progress()
        if self._has_finished_command:
            with suppress(TimeoutError):
                async with asyncio.timeout(SAVE_TIMEOUT_S):
                    await self._write_drain_mark(True)
        return reason

    async def _write_drain_mark(self, value: bool | None) -> None:
        with suppress(DiskError):  # A store that cannot write joins no group.
            await self._log.write_metadata(DRAINED_KEY, value)

    def _advance_drain(self, *, may_return: bool, keep_stalled: bool) -> None:
        if not self._actor.is_draining:
            self._actor.is_draining = True
            self._log.begin_drain(may_return=may_return)
        self._actor.driver_table.release_requests(
            keep_streaming=self._may_streams_continue(), keep_stalled=keep_stalled
        )

    def _may_streams_continue(self) -> bool:
        return self._clock.now() < self._stream_deadline

    def _describe_pending_work(self) -> str | None:
        table, follower_table = self._actor.driver_table, self._actor.follower_table
        remedy = "wait, or run `stagewire drain --timeout SECONDS` to reset them"
        if table.drivers or table.finish_reporter.has_recent_claims:
            return f"its streams have not ended yet ({len(table.drivers)} left); {remedy}"
        request_ids = filter(self._log.is_needed_by_request, self._log.unfinished_ids)
        followers = filter(None, map(follower_table.followers.get, request_ids))
        reports = (report for follower in followers for report in follower_table.list_reports(follower))
        if self._may_streams_continue() and any(is_advancing(each) and each.driver.has_client for each in reports):
            return "another entry node needs it to record the outcome of a stream"
        if self._may_streams_continue() and (response_count := self.count_unsent_responses()):
            return f"clients have not received their whole answers yet ({response_count} left); {remedy}"
        return None
