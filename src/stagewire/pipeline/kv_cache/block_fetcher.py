"""Requests the blocks that an opening sequence lacks from another stage, and pins them as they arrive."""

from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from stagewire.actor import ActorAddress, CallError
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.execution.sequence import Sequence
from stagewire.pipeline.kv_cache.block_manager import BlockManager
from stagewire.pipeline.kv_cache.block_messages import BlocksFound, RequestBlocks
from stagewire.pipeline.messages import FetchAdvanced
from stagewire.pipeline.wiring.fence import Wiring

# Without a block for any fetch from one source. A KV row is no larger than an activation, so a replay is not faster.
FETCH_TIMEOUT_S = 10.0
CHECK_INTERVAL_S = 0.25


@dataclass(slots=True)
class _Fetch:
    wiring: Wiring
    source: ActorAddress
    missing_keys: deque[bytes]
    deadline: float


class BlockFetcher:
    """Calls `handle_end` once for each fetch that is not cancelled, with however many blocks have arrived."""

    def __init__(
        self, context: StageContext, manager: BlockManager, handle_end: Callable[[Wiring, Sequence], None]
    ) -> None:
        self._actor = context.actor
        self._clock = context.environment.clock
        self._manager = manager
        self._handle_end = handle_end
        self._fetches: dict[Sequence, _Fetch] = {}
        self._is_check_scheduled = False

    def start_fetch(self, wiring: Wiring, sequence: Sequence, source: ActorAddress, keys: list[bytes]) -> None:
        self._fetches[sequence] = _Fetch(wiring, source, deque(keys), self._clock.now() + FETCH_TIMEOUT_S)
        request = RequestBlocks(sequence.spec.request_id, sequence.copy.get_key_before(len(sequence.blocks)), keys)
        self._actor.spawn_task(self._request_blocks(sequence, source, request))

    def cancel_fetch(self, sequence: Sequence) -> None:
        self._fetches.pop(sequence, None)

    def end_fetches(self, source: ActorAddress) -> None:
        for sequence, fetch in list(self._fetches.items()):
            if fetch.source == source:
                self._end_fetch(sequence)

    def pin_arrived_blocks(self) -> None:
        for sequence, fetch in list(self._fetches.items()):
            if blocks := self._manager.pin_prefix(fetch.missing_keys):
                sequence.blocks += blocks
                for _ in blocks:
                    fetch.missing_keys.popleft()
                self._record_progress(sequence, fetch)
            if not fetch.missing_keys:
                self._end_fetch(sequence)

    def _record_progress(self, sequence: Sequence, fetch: _Fetch) -> None:
        wiring, deadline = fetch.wiring, self._clock.now() + FETCH_TIMEOUT_S
        self._actor.send(wiring.members[0], FetchAdvanced(wiring.pipeline, wiring.epoch, sequence.spec.attempt_id))
        for other in self._fetches.values():  # The source sends one request's blocks at a time.
            if other.source == fetch.source:
                other.deadline = deadline

    async def _request_blocks(self, sequence: Sequence, source: ActorAddress, request: RequestBlocks) -> None:
        try:
            found_count = (await self._actor.call(source, request, BlocksFound, FETCH_TIMEOUT_S)).block_count
        except CallError:
            found_count = 0
        if fetch := self._fetches.get(sequence):
            for _ in range(min(len(request.keys) - found_count, len(fetch.missing_keys))):
                fetch.missing_keys.pop()
            self.pin_arrived_blocks()
            if not self._is_check_scheduled:
                self._check_deadlines()

    def _check_deadlines(self) -> None:
        for sequence, fetch in list(self._fetches.items()):
            if fetch.deadline <= self._clock.now():
                self._end_fetch(sequence)
        self._is_check_scheduled = bool(self._fetches)
        if self._fetches:
            self._actor.call_later(CHECK_INTERVAL_S, self._check_deadlines)

    def _end_fetch(self, sequence: Sequence) -> None:
        self._handle_end(self._fetches.pop(sequence).wiring, sequence)
