"""Works out what a new or taken-over request demands, where its blocks are, and whether to admit it."""

import asyncio
import contextlib
import itertools
from collections import OrderedDict
from collections.abc import Collection, Iterator

from stagewire.actor import Actor, CallError
from stagewire.config import EntryConfig
from stagewire.entry.checkpoint import Checkpoint
from stagewire.entry.errors import OverloadedError
from stagewire.entry.records import RequestRecord
from stagewire.entry.routing.admission import AdmissionController, create_refusal
from stagewire.entry.routing.deadlines import set_first_token_deadline
from stagewire.entry.routing.estimate import count_free_blocks, estimate_next_token
from stagewire.entry.routing.fair_share import Usage, UsageTable
from stagewire.entry.routing.pipeline_view import PipelineView
from stagewire.entry.routing.prefix_index import PrefixIndex, hash_prefixes
from stagewire.entry.routing.router import Router
from stagewire.entry.routing.stream import Demand, Stream, count_reserved_blocks, get_cache_namespace, list_used_fields
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.cost import ASSUMED_LINK_BYTES_PER_S, NOTICEABLE_DELAY_S, PipelineCost
from stagewire.pipeline.messages import (
    MAX_DEADLINE_S,
    MAX_TOKEN_WAIT_S,
    CapacityReserved,
    Location,
    ReserveCapacity,
    pack_token_ids,
)

MAX_RESERVATION_COUNT = 1024
MAX_RESERVATION_ATTEMPTS = 3
MAX_MEASUREMENT_WAIT_S = 0.7  # So that a refusal comes within a second.


def _is_measuring(view: PipelineView) -> bool:
    return view.status.cost.is_stale and bool(view.status.prefills or view.unreported)


class Intake:
    def __init__(
        self, actor: Actor, router: Router, streams: Collection[Stream], config: EntryConfig, activation_bytes: int
    ) -> None:
        self._usage = UsageTable()
        self.refused_count = 0
        self._admission = AdmissionController(config, self._usage)
        self._actor = actor
        self._clock = actor.system.environment.clock
        self._router = router
        self._streams = streams
        self._config = config
        self._assumed_position_time_s = activation_bytes / ASSUMED_LINK_BYTES_PER_S
        self._prefixes = PrefixIndex()
        self._locations: dict[int, list[Location]] = {}  # By pipeline: its last two sets of members.
        self._costs: dict[int, PipelineCost] = {}  # By pipeline: as it was last ready.
        self._reservations: OrderedDict[str, PipelineView] = OrderedDict()  # By request id.

    def record_wiring(self, view: PipelineView) -> None:
        previous = self._locations.get(view.wiring.pipeline, [])
        if view.location not in previous[-1:]:
            self._locations[view.wiring.pipeline] = [*previous[-1:], view.location]

    def record_status(self, view: PipelineView) -> None:
        self._prefixes.record_prefixes(view.status.prefix_hashes, view.location)
        if view.is_ready:
            self._costs[view.status.pipeline] = view.status.cost

    async def reserve_capacity(self, record: RequestRecord, entry_count: int) -> None:
        """Raise `OverloadedError` unless a pipeline would start the request in time. `check_admission` follows.

        This waits only if statuses cannot decide: links are unmeasured, or other entry nodes could take what remains.
        """
        self._router.entry_count, arrived_at = entry_count, self._clock.now()
        with self._count_refusal():
            while views := self._list_views(record):
                self._admission.check_request(record, views)
                is_last_try = self._clock.now() - arrived_at > MAX_MEASUREMENT_WAIT_S
                try:
                    if await self._reserve_turn(record, views):
                        return
                    if is_last_try:
                        raise create_refusal("the pipelines that have room for the prompt do not answer")
                except OverloadedError:
                    if not any(map(_is_measuring, views)) or self._clock.now() - arrived_at > MAX_MEASUREMENT_WAIT_S:
                        raise
                await asyncio.sleep(NOTICEABLE_DELAY_S / 2)

    def check_admission(self, record: RequestRecord, entry_count: int) -> None:
        """Raise `OverloadedError` unless a stream may start for `record`, on one of `entry_count` entry nodes."""
        with self._count_refusal():
            if views := self._list_views(record):
                self._admission.check_request(record, views)
            else:
                self._check_outage(record, entry_count)

    def add_stream(self, stream: Stream, checkpoint: Checkpoint) -> PipelineView | None:
        """Set the stream's demand, and return the pipeline that has reserved its KV capacity, if any."""
        record, demand = stream.record, stream.demand
        if not stream.token_ids:
            demand = stream.demand = self._create_demand(record, stream.packed_prompt, stream.waiting_since)
        else:
            demand.due_at, demand.stored_count = stream.waiting_since, max(0, demand.position_count - BLOCK_POSITIONS)
        for pipeline in (*checkpoint.former_pipelines, checkpoint.standby, checkpoint.pipeline):
            locations = [] if pipeline is None else self._locations.get(pipeline, [])
            for location in locations:
                demand.add_location(location, is_complete=location is locations[-1])
        if checkpoint.pipeline is not None and checkpoint.standby is None:  # Each stage copied to its successor.
            for location in self._locations.get(checkpoint.pipeline, ()):
                demand.add_location((*location[1:], *location[:1]), is_complete=True)
        self.update_usage(stream)
        return self._reservations.pop(record.request_id, None)

    def update_usage(self, stream: Stream) -> None:
        usage, is_detached, prompt_count = Usage(), stream.detached_since is not None, len(stream.record.prompt_ids)
        if not stream.is_stopped:
            waiting_count = 0 if stream.token_ids or is_detached else prompt_count - stream.demand.stored_count
            usage = Usage(int(not is_detached), int(is_detached), waiting_count, prompt_count)
        self._usage.set_usage(stream, stream.record, usage)

    def _list_views(self, record: RequestRecord) -> list[PipelineView]:
        return self._router.list_usable(record.fingerprint, list_used_fields(record.sampling))

    @contextlib.contextmanager
    def _count_refusal(self) -> Iterator[None]:
        try:
            yield
        except OverloadedError:
            self.refused_count += 1
            raise

    def _check_outage(self, record: RequestRecord, entry_count: int) -> None:
        # The pipeline that returns may be the slowest, and may have lost every block.
        paused = [stream for stream in self._streams if stream.detached_since is None]
        times = (cost.estimate_position_time(cost.stage_count) for cost in self._costs.values())
        position_count = entry_count * sum(stream.position_count for stream in paused) + len(record.prompt_ids)
        paused_s = position_count * max(times, default=self._assumed_position_time_s)
        self._admission.check_paused_request(record, paused_s, len(paused))

    async def _reserve_turn(self, record: RequestRecord, views: list[PipelineView]) -> bool:
        """Return False if no feasible pipeline answered. The remaining ones may have no room for the request."""
        now = self._clock.now()
        demand = self._create_demand(record, pack_token_ids(record.prompt_ids), now)
        feasible = self._admission.list_feasible(demand, views, now)
        if self._has_room_for_all(next(iter(feasible)), demand, now):
            return True
        is_refused = False
        for view, estimate in itertools.islice(feasible.items(), MAX_RESERVATION_ATTEMPTS):
            backlog_s = estimate.queue_s + estimate.overtaken_s + min(estimate.slack_s, MAX_TOKEN_WAIT_S)
            own_s = estimate.own_count * estimate.position_time_s
            limits_s = self._admission.get_queue_limit(estimate), max(backlog_s - own_s, estimate.queue_s)
            max_counts = (round(limit_s / estimate.position_time_s) for limit_s in limits_s)
            counts = demand.block_count, demand.position_count - demand.stored_count
            request = ReserveCapacity(record.request_id, *counts, demand.get_deadline(view) - now, *max_counts)
            timeout_s = view.get_silence_timeout(now) + view.heartbeat_time_s
            with contextlib.suppress(CallError):
                if (await self._actor.call(view.head, request, CapacityReserved, timeout_s)).is_granted:
                    self._reservations[record.request_id] = view
                    if len(self._reservations) > MAX_RESERVATION_COUNT:
                        self._reservations.popitem(last=False)
                    return True
                is_refused = True
        if is_refused:
            raise create_refusal("other requests have just taken the remaining KV or prefill capacity")
        return False

    def _has_room_for_all(self, view: PipelineView, demand: Demand, now: float) -> bool:
        """Return whether `view` could take it if every entry node had just sent it as much as this one."""
        entry_count = self._router.entry_count
        if count_free_blocks(view, entry_count) - entry_count * demand.block_count < view.status.cost.kv_capacity / 2:
            return False
        return self._admission.is_feasible(
            estimate_next_token(view, demand, now, burst_factor=entry_count), entry_count - 1
        )

    def _create_demand(self, record: RequestRecord, packed_prompt: bytes, arrived_at: float) -> Demand:
        demand = Demand(len(record.prompt_ids), count_reserved_blocks(record), arrived_at, arrived_at + MAX_DEADLINE_S)
        if prefix := self._prefixes.find_prefix(hash_prefixes(get_cache_namespace(record), packed_prompt)):
            demand.locations[prefix[0]], demand.stored_count = True, prefix[1]
        if views := self._list_views(record):
            set_first_token_deadline(self._config, record, demand, views, self._usage, self._router.entry_count)
        return demand
