"""Fetches the blocks that an opening sequence lacks, from whichever live stage stores most of them (S7)."""

import itertools
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

from stagewire.actor import ActorAddress
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.context import StageContext
from stagewire.pipeline.cost import SETUP_ROUND_TRIPS
from stagewire.pipeline.kv_cache.block_chain import BlockChain
from stagewire.pipeline.kv_cache.block_finder import BlockFinder
from stagewire.pipeline.kv_cache.block_manager import BlockManager
from stagewire.pipeline.kv_cache.block_sender import MAX_FETCH_LAG_S
from stagewire.pipeline.kv_cache.standby_copies import MAX_TRAILING_BLOCKS
from stagewire.pipeline.stage_messages import FetchBlocks
from stagewire.transport.interface import Timer

MAX_ANSWER_TIME_S = 2.0  # Of a source that runs. It covers those round trips on a relay link.
MIN_TRANSFER_TIMEOUT_S = 1.0  # For a source that has answered. It covers a TCP retransmission and a slower link.
MAX_FETCH_SILENCE_S = 10.0  # However long the replay is, a silent source must not use up the stall timeout.
PROGRESS_INTERVAL_S = 0.5


@dataclass(slots=True, eq=False)
class _Fetch:
    fetch_id: int
    chain: BlockChain
    missing_keys: deque[bytes]
    block_replay_s: float
    ring_time_s: float
    handle_progress: Callable[[float], None]
    handle_end: Callable[[], None]
    unanswered_count: int
    progress_at: float
    reported_at: float
    max_answer_time_s: float
    found_counts: dict[ActorAddress, int] = field(default_factory=dict)
    source: ActorAddress | None = None
    timer: Timer | None = None
    replayed_at: float = 0.0  # When a replay would have computed the blocks that `source` has sent since the request.
    requested_at: float = 0.0
    received_count: int = 0  # Blocks from `source` since then, for any fetch.

    @property
    def deadline(self) -> float:
        """Silence may last twice as long as a short replay that an answer could save, or a part of a long one."""
        found_count = max(self.found_counts.values(), default=0) if self.source is None else 0
        saved_s = (len(self.missing_keys) - found_count) * self.block_replay_s
        timeout_s = min(2 * saved_s, max(saved_s / 4, MAX_ANSWER_TIME_S), MAX_FETCH_SILENCE_S)
        timeout_s = min(timeout_s, self.max_answer_time_s) if self.source is None else timeout_s
        timeout_s += SETUP_ROUND_TRIPS * self.ring_time_s
        return self.progress_at + (timeout_s if self.source is None else max(timeout_s, MIN_TRANSFER_TIMEOUT_S))

    def estimate_remaining_time(self, fetches: list["_Fetch"]) -> float:
        """`fetches` are all those from `source`, which sends the shortest first."""
        counts = (len(fetch.missing_keys) for fetch in fetches)
        block_count = sum(count for count in counts if count <= len(self.missing_keys))
        return block_count * (self.progress_at - self.requested_at) / self.received_count if self.received_count else 0


class BlockFetcher:
    def __init__(self, context: StageContext, manager: BlockManager, finder: BlockFinder) -> None:
        self._actor = context.actor
        self._clock = context.environment.clock
        self._fence, self._membership = context.fence, context.membership
        self._manager = manager
        self._finder = finder
        self._saved_share = 1 - context.backend.kv_bytes_per_token / context.backend.activation_bytes
        self._fetches: dict[BlockChain, _Fetch] = {}
        self._fetch_ids = itertools.count()

    def start_fetch(
        self,
        chain: BlockChain,
        keys: list[bytes],
        sources: list[ActorAddress],
        position_time_s: float,
        ring_time_s: float,
        handle_progress: Callable[[float], None],
        handle_end: Callable[[], None],
        max_answer_time_s: float = MAX_FETCH_SILENCE_S,
    ) -> None:
        """Pin and append to `chain` as many of `keys` as arrive, then call `handle_end`, unless cancelled.

        `position_time_s` is the time to replay one position. With 0, nothing is fetched. This stage's own address
        is the source for its disk. `handle_progress` gets the seconds that remain.
        """
        block_replay_s = BLOCK_POSITIONS * position_time_s
        # The times may be stale, so the replay must also send few more bytes than the fetch.
        is_short = len(keys) * self._saved_share <= MAX_TRAILING_BLOCKS and len(keys) * block_replay_s <= ring_time_s
        if is_short or not sources or not position_time_s:
            handle_end()
            return
        fetch_id, now = next(self._fetch_ids), self._clock.now()
        fetch = _Fetch(
            fetch_id,
            chain,
            deque(keys),
            block_replay_s,
            ring_time_s,
            handle_progress,
            handle_end,
            len(sources),
            now,
            now,
            max_answer_time_s,
        )
        self._fetches[chain] = fetch
        for source in sources:
            self._finder.find_blocks(source, chain.request_id, keys, partial(self._handle_count, fetch, source))
        self._set_timer(fetch)

    def cancel_fetch(self, chain: BlockChain) -> None:
        if fetch := self._fetches.pop(chain, None):
            if fetch.timer is not None:
                fetch.timer.cancel()
            if fetch.source is not None and fetch.missing_keys:
                self._actor.send(fetch.source, FetchBlocks(fetch.fetch_id, chain.request_id, b"", []))

    def handle_blocks(self, sender: ActorAddress) -> None:
        """Pin the fetched blocks that have arrived. A source serves one fetch at a time, so the others only queue."""
        fetches = [fetch for fetch in self._fetches.values() if fetch.source == sender]
        saved_s, received_count = 0.0, 0
        for fetch in fetches:
            for block in self._manager.pin_prefix(fetch.missing_keys, fetch.chain.request_id):
                fetch.chain.blocks.append(block)
                fetch.missing_keys.popleft()
                saved_s += fetch.block_replay_s
                received_count += 1
        max_lag_s = min(MAX_FETCH_LAG_S, sum(len(fetch.missing_keys) * fetch.block_replay_s for fetch in fetches))
        for fetch in fetches:
            fetch.progress_at = self._clock.now()
            fetch.replayed_at += saved_s
            fetch.received_count += received_count
            # A replay can be faster only if it sends fewer bytes, or sends them over other links.
            lag_s = fetch.progress_at - fetch.replayed_at
            is_slow = self._saved_share < 0 and lag_s > max_lag_s
            is_slow = is_slow or (lag_s > MAX_FETCH_LAG_S and self._is_remote(sender))
            if is_slow or not fetch.missing_keys:
                self._end_fetch(fetch)
            elif fetch.progress_at - fetch.reported_at >= PROGRESS_INTERVAL_S:
                fetch.reported_at = fetch.progress_at
                fetch.handle_progress(fetch.estimate_remaining_time(fetches))

    def end_fetches(self, fetch_ids: list[int]) -> None:
        """The source has sent what it had of these fetches."""
        for fetch in [fetch for fetch in self._fetches.values() if fetch.fetch_id in fetch_ids]:
            self._change_source(fetch)

    def handle_loss(self, address: ActorAddress) -> None:
        for fetch in [fetch for fetch in self._fetches.values() if fetch.source == address]:
            self._change_source(fetch)

    def _is_remote(self, source: ActorAddress) -> bool:
        """Return whether all stages of this pipeline are at one site, and `source` is at another."""
        members = self._fence.wiring.members if self._fence.wiring else ()
        records = [self._membership.get_member(address.node_id) for address in (source, *members)]
        source_site, *sites = (record.site if record else None for record in records)
        return set(sites) == {self._membership.local_record.site} and source_site not in (None, *sites)

    def _change_source(self, fetch: _Fetch) -> None:
        """Continue with the other sources that have the next block. Without one, the rest is replayed."""
        assert fetch.source is not None
        self.cancel_fetch(fetch.chain)
        fetched_count = fetch.found_counts.pop(fetch.source) - len(fetch.missing_keys)
        sources = [source for source, count in fetch.found_counts.items() if count > fetched_count]
        keys, times = list(fetch.missing_keys), (fetch.block_replay_s / BLOCK_POSITIONS, fetch.ring_time_s)
        self.start_fetch(fetch.chain, keys, sources, *times, fetch.handle_progress, fetch.handle_end)

    def _handle_count(self, fetch: _Fetch, source: ActorAddress, block_count: int) -> None:
        fetch.found_counts[source] = block_count
        if block_count and source != self._actor.address:
            fetch.chain.source_ids.add(source.node_id)
        if self._fetches.get(fetch.chain) is not fetch or fetch.source is not None:
            return
        fetch.unanswered_count -= 1
        if not fetch.unanswered_count or block_count == len(fetch.missing_keys):
            self._request_blocks(fetch)
        else:
            self._set_timer(fetch)

    def _request_blocks(self, fetch: _Fetch) -> None:
        source = max(fetch.found_counts, key=fetch.found_counts.__getitem__, default=None)
        if source is None or not fetch.found_counts[source]:
            self._end_fetch(fetch)
            return
        chain, keys = fetch.chain, list(fetch.missing_keys)[: fetch.found_counts[source]]
        fetch.source, fetch.missing_keys, fetch.progress_at = source, deque(keys), self._clock.now()
        fetch.replayed_at = fetch.requested_at = fetch.progress_at
        previous_key = chain.last_key if chain.blocks else b""
        self._actor.send(
            source, FetchBlocks(fetch.fetch_id, chain.request_id, previous_key, keys, fetch.block_replay_s)
        )
        self._set_timer(fetch)

    def _set_timer(self, fetch: _Fetch) -> None:
        if fetch.timer is not None:
            fetch.timer.cancel()
        delay_s = max(0.0, fetch.deadline - self._clock.now())
        fetch.timer = self._actor.call_later(delay_s, self._handle_timeout, fetch, fetch.progress_at)

    def _handle_timeout(self, fetch: _Fetch, progress_at: float) -> None:
        if fetch.progress_at > progress_at:
            self._set_timer(fetch)
        elif fetch.source is None:
            self._request_blocks(fetch)
        else:
            self._change_source(fetch)

    def _end_fetch(self, fetch: _Fetch) -> None:
        self.cancel_fetch(fetch.chain)
        fetch.handle_end()
