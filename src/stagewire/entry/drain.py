"""Hands an entry node's requests and stored copies over to the other entry nodes."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from stagewire.entry.request_log.copies import QUORUM_SIZE
from stagewire.entry.request_log.disk import DiskError
from stagewire.entry.request_log.log_messages import SyncNotice
from stagewire.entry.request_log.roster import StoreState
from stagewire.entry.requests.log_actor import LogActor
from stagewire.entry.requests.replicas import SILENT_DRIVER_TIMEOUT_S

DRAIN_TIMEOUT_S = 20.0
STREAM_DRAIN_TIMEOUT_S = 18.0
CHECKPOINT_TIMEOUT_S = 1.0
POLL_INTERVAL_S = 0.02
REPORT_INTERVAL_S = 1.0


class EntryDrain:
    def __init__(self, actor: LogActor) -> None:
        self._actor = actor
        self._stores, self._clock = actor.stores, actor.context.clock
        self._is_permanent = (
            False  # After `stagewire drain`, unlike after SIGTERM, the store is not expected to return.
        )
        self._is_obsolete = False
        self._awaited_addresses: list[str] = []  # Of dead stores, if nothing else needs this store's rows.

    async def wait_until_dispensable(self, report_delay: Callable[[str], None]) -> None:
        """Wait, with no timeout, until other stores hold every copy. The node serves until one of them is writable."""
        report_at = self._clock.now()
        while True:
            await self._check_obsolescence()
            if set(self._stores.list_writable_stores()) - {self._actor.log.store_id} or not self._describe_delay():
                self._begin_drain()
            if self._stores.is_draining:
                if self._actor.log.is_readable:
                    self._actor.repairer.request_verification()
                self._advance_drain()
            if not (reason := self._describe_delay()):
                self._is_permanent = True
                return
            if self._clock.now() >= report_at:
                report_at = self._clock.now() + REPORT_INTERVAL_S
                report_delay(reason)
            await asyncio.sleep(POLL_INTERVAL_S)

    async def hand_over_requests(self) -> str | None:
        """Hand over what the writable stores can take within `DRAIN_TIMEOUT_S`. Describe the copies that remain.

        A client that is receiving tokens may first finish its stream, because it may be unable to resume.
        """
        actor, deadline = self._actor, self._clock.now() + DRAIN_TIMEOUT_S
        self._begin_drain()
        await self._check_obsolescence()
        while self._clock.now() < deadline and (self._describe_pending_work() or self._can_hand_over_copies()):
            self._advance_drain()
            await asyncio.sleep(POLL_INTERVAL_S)
        actor.driver_table.release_requests(keep_streaming=False)
        if reason := self._describe_missing_copies():
            actor.context.environment.log.write_event("request_log_drain_incomplete", store_id=actor.log.store_id)
        elif not self._describe_pending_work():
            self._leave_roster()
        with suppress(DiskError, TimeoutError):  # The last checkpoints may have the tokens of a deleted request.
            async with asyncio.timeout(CHECKPOINT_TIMEOUT_S):
                await actor.replica_table.save_checkpoints(())
        return reason

    async def _check_obsolescence(self) -> None:
        """The tombstones of a cluster's last stores protect no request, unless a lost store returns with it."""
        stores, log = self._stores, self._actor.log
        with suppress(DiskError):
            if (
                any(not peer.status.is_draining for peer in stores.responsive_peers.values())
                or await log.has_requests()
            ):
                self._is_obsolete, self._awaited_addresses = False, []
            else:
                self._awaited_addresses = stores.list_outdated_addresses(await log.read_last_change_number())
                self._is_obsolete = not self._awaited_addresses

    def _leave_roster(self) -> None:
        """The store is lost and not retired if it leaves single copies, of which an absent store knows nothing.

        It is also lost if an unsynced store may have a request that it lost with an old disk.
        """
        roster, present_stores = self._stores.roster, {self._actor.log.store_id, *self._stores.responsive_peers}
        has_quorum = len(self._actor.repairer.find_replica_stores()) >= QUORUM_SIZE
        if has_quorum or self._is_permanent:
            are_all_present = present_stores.issuperset((*roster.active_stores, *roster.lost_stores))
            is_retired = (has_quorum or are_all_present) and not self._stores.list_unsynced_stores(includes_stale=False)
            self._stores.roster.set_state(
                self._actor.log.store_id, StoreState.RETIRED if is_retired else StoreState.LOST
            )
            self._actor.synchronizer.publish_store()

    def _begin_drain(self) -> None:
        if not self._stores.is_draining:
            self._stores.drain_started_at = self._clock.now()
            for peer in self._stores.responsive_peers.values():
                self._actor.send(peer.address, SyncNotice())
                peer.sync_requested.set()

    def _advance_drain(self) -> None:
        self._actor.driver_table.release_requests(keep_streaming=self._may_streams_continue())
        self._actor.repairer.check_stores()

    def _may_streams_continue(self) -> bool:
        return self._clock.now() - self._stores.drain_started_at < STREAM_DRAIN_TIMEOUT_S

    def _can_hand_over_copies(self) -> bool:
        if not self._actor.log.is_readable and self._actor.repairer.is_log_dispensable():
            return False
        return bool(self._stores.list_writable_stores()) and not self._actor.repairer.find_replica_stores()

    def _describe_delay(self) -> str | None:
        if reason := self._describe_missing_copies() or self._describe_pending_work():
            return reason
        remaining_count = sum(not peer.status.is_draining for peer in self._stores.responsive_peers.values())
        if remaining_count < QUORUM_SIZE and self._actor.replica_table.replicas:
            return "the last entry node needs it to record the outcomes of unfinished requests; wait, or start another"
        return None

    def _describe_missing_copies(self) -> str | None:
        if self._is_obsolete or self._actor.repairer.is_log_dispensable():
            return None
        if not self._actor.log.is_readable:
            return (
                "it cannot read its request log, so it cannot tell whether other entry nodes have its requests; "
                "repair its disk, restart entry nodes that are down, or stop it and keep its data directory"
            )
        if self._actor.log.has_dormant_outcomes:
            return "its answers from before a long downtime wait for their other entry nodes, or for their expiry"
        if self._can_hand_over_copies():
            return "other entry nodes have not copied all of its stored requests yet"
        if self._awaited_addresses:
            return (
                f"it stores only tombstones, without which the entry nodes at {', '.join(self._awaited_addresses)} may "
                "bring back erased requests; restart them, or, if their data directories are gone for good, "
                "stop this node with SIGTERM"
            )
        return "too few other entry nodes can store its requests; start one, or free space on their disks"

    def _describe_pending_work(self) -> str | None:
        if self._actor.driver_table.drivers or self._actor.log.pending_write_count:
            return "its streams have not ended yet"
        if self._may_streams_continue() and len(self._stores.list_writable_stores()) < QUORUM_SIZE:
            replicas = self._actor.replica_table.replicas.values()
            if any(
                each.has_client
                and not (each.is_stalled or each.is_driver_lost or each.silence_s > SILENT_DRIVER_TIMEOUT_S)
                for each in replicas
            ):
                return "another entry node needs it to record the outcome of a stream"
        return None
