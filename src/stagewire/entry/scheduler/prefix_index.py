"""Where the prefixes of earlier prompts are cached, and why a prompt missed. Stages verify their own keys."""

import functools
from collections import OrderedDict
from collections.abc import Iterable
from typing import Literal, NamedTuple, get_args

from xxhash import xxh3_64_intdigest

from stagewire.entry.scheduler.settings import MAX_PREFIX_COUNT
from stagewire.model.interface import BLOCK_POSITIONS
from stagewire.pipeline.messages import (
    MIN_COSTLY_POSITIONS,
    REWRITTEN_BLOCKS,
    TOKEN_ID_BYTES,
    CachedPrefix,
    Location,
    RunningPrefix,
)

MissCause = Literal["new", "no_namespace", "deleted", "not_stored", "expired", "evicted", "lost"]
_BLOCK_BYTES = BLOCK_POSITIONS * TOKEN_ID_BYTES
_STRIDE_BYTES = 64 * _BLOCK_BYTES


class PrefixMatch(NamedTuple):
    position_count: int = 0
    locations: tuple[Location, ...] = ()  # The pipeline that computed it, then its standbys.
    unmatched_cause: MissCause = "new"  # For the rest of the prompt.
    request_id: str = ""  # As in `CachedPrefix`.


class _Entry(NamedTuple):
    locations: tuple[Location, ...]
    expires_at: float
    namespace_hash: int
    is_stored: bool
    request_id: str


def describe_prefix(cache_namespace: str, packed_prompt: bytes, lifetime_s: float, *, is_stored: bool) -> CachedPrefix:
    """Its hashes of 1, 2, 4, ... blocks find a shared beginning, and the last ones find the next turn."""
    hasher = _PrefixHasher(cache_namespace, packed_prompt)
    counts = [2**exponent for exponent in range(hasher.block_count.bit_length())]
    counts += (count for count in (hasher.block_count - REWRITTEN_BLOCKS, hasher.block_count) if count > 0)
    selected = list(map(hasher.hash_prefix, counts))
    return CachedPrefix(selected, *_hash_namespace(cache_namespace), lifetime_s, is_stored)


def describe_running_prefix(cache_namespace: str, packed_prompt: bytes) -> RunningPrefix:
    """Its hashes omit the last 0, 1, 3, 7, ... blocks, so a match omits at most twice as many as differ.

    Further ones, at a constant ratio, find all but a fifth of a prefix that precedes a long suffix.
    """
    hasher = _PrefixHasher(cache_namespace, packed_prompt)
    counts = [hasher.block_count + 1 - 2**exponent for exponent in range(hasher.block_count.bit_length())]
    count = MIN_COSTLY_POSITIONS // BLOCK_POSITIONS
    while count < hasher.block_count:
        counts.append(count)
        count += count // 4
    hashes = {count: hasher.hash_prefix(count) for count in sorted(counts, reverse=True)}
    return RunningPrefix(_hash_namespace(cache_namespace)[1], hashes)


def match_running_prefixes(
    cache_namespace: str, packed_prompt: bytes, prefixes: Iterable[tuple[RunningPrefix, Location]]
) -> PrefixMatch:
    namespace_hash, match = _hash_namespace(cache_namespace)[1], PrefixMatch()
    if candidates := [item for item in prefixes if item[0].namespace_hash == namespace_hash]:
        hasher = _PrefixHasher(cache_namespace, packed_prompt)
        for prefix, location in candidates:
            counts = (count for count in prefix.hashes if count <= hasher.block_count)
            block_count = next((count for count in counts if hasher.hash_prefix(count) == prefix.hashes[count]), 0)
            if block_count * BLOCK_POSITIONS > match.position_count:
                match = PrefixMatch(block_count * BLOCK_POSITIONS, (location,))
    return match


def select_rendezvous(cache_namespace: str, packed_prompt: bytes, locations: Iterable[Location]) -> Location | None:
    """Every entry node selects the same one for prompts that begin alike."""
    seed = xxh3_64_intdigest(packed_prompt[:_STRIDE_BYTES], _hash_namespace(cache_namespace)[1])
    return max(locations, key=lambda location: xxh3_64_intdigest(location[0].encode(), seed), default=None)


class PrefixIndex:
    def __init__(self) -> None:
        self._prefixes: OrderedDict[int, _Entry] = OrderedDict()
        self._scopes: OrderedDict[int, _Entry] = OrderedDict()  # The latest prefix of each.

    def record_prefixes(self, prefixes: list[CachedPrefix], location: Location, now: float) -> None:
        for prefix in prefixes:
            locations = _intern_locations((location, *prefix.standbys))
            expires_at = now + prefix.lifetime_s
            entry = _Entry(locations, expires_at, prefix.namespace_hash, prefix.is_stored, prefix.request_id)
            for table, keys in ((self._prefixes, prefix.hashes), (self._scopes, [prefix.scope_hash])):
                for key in keys:
                    table[key] = entry
                    table.move_to_end(key)
                while len(table) > MAX_PREFIX_COUNT:
                    table.popitem(last=False)

    def find_prefix(self, cache_namespace: str, packed_prompt: bytes, now: float) -> PrefixMatch:
        """Return the longest prefix that a pipeline has announced.

        The cause of a miss never depends on the prompt, so that no metric confirms an erased one.
        """
        scope_hash, namespace_hash = _hash_namespace(cache_namespace)
        if (latest := self._scopes.get(scope_hash)) is None:
            return PrefixMatch()
        cause: MissCause = "new"
        if latest.namespace_hash != namespace_hash:
            cause = "deleted"
        elif latest.expires_at <= now:
            cause = "expired" if latest.is_stored else "not_stored"
        hasher = _PrefixHasher(cache_namespace, packed_prompt)
        for block_count in range(hasher.block_count, 0, -1):
            if (entry := self._prefixes.get(hasher.hash_prefix(block_count))) and now < entry.expires_at:
                return PrefixMatch(block_count * BLOCK_POSITIONS, entry.locations, cause, entry.request_id)
        return PrefixMatch(unmatched_cause=cause)


class CacheStatistics:
    """Counts each prompt token as a hit, or as a miss with one cause."""

    def __init__(self) -> None:
        names = "queries", "hits", *(f"misses_{cause}" for cause in get_args(MissCause))
        self.counters = {f"prefix_cache_{name}_total": 0 for name in names}

    def record_prompt(self, prompt_count: int, cached_count: int, match: PrefixMatch, *, is_intact: bool) -> None:
        """`is_intact` means that the pipeline that computed `match` still has the same members."""
        expected_count = max(cached_count, match.position_count)
        counts = {
            "queries": prompt_count,
            "hits": cached_count,
            "misses_evicted" if is_intact else "misses_lost": expected_count - cached_count,
            f"misses_{match.unmatched_cause}": prompt_count - expected_count,
        }
        for name, count in counts.items():
            self.counters[f"prefix_cache_{name}_total"] += count


class _PrefixHasher:
    """Hashes any prefix of whole blocks in one call, after one pass over the prompt in large strides."""

    def __init__(self, cache_namespace: str, packed_prompt: bytes) -> None:
        self.block_count = max(0, len(packed_prompt) - 1) // _BLOCK_BYTES  # That the prompt could reuse.
        self._prompt, self._seeds = packed_prompt, [xxh3_64_intdigest(cache_namespace.encode())]
        for end in range(_STRIDE_BYTES, len(packed_prompt), _STRIDE_BYTES):
            self._seeds.append(xxh3_64_intdigest(packed_prompt[end - _STRIDE_BYTES : end], self._seeds[-1]))

    def hash_prefix(self, block_count: int) -> int:
        index = (end := block_count * _BLOCK_BYTES) // _STRIDE_BYTES
        return xxh3_64_intdigest(self._prompt[index * _STRIDE_BYTES : end], self._seeds[index])


def _hash_namespace(cache_namespace: str) -> tuple[int, int]:
    """Return the hashes of its scope and of itself. A DELETE changes only what follows the scope."""
    return xxh3_64_intdigest(cache_namespace.partition(".")[0].encode()), xxh3_64_intdigest(cache_namespace.encode())


@functools.lru_cache(maxsize=4096)
def _intern_locations(locations: tuple[Location, ...]) -> tuple[Location, ...]:
    return locations
