"""Chooses the pipelines that store copies of a request's KV blocks (S7)."""

from typing import NamedTuple

from stagewire.entry.scheduler.pipeline_view import PipelineView
from stagewire.entry.scheduler.routing import is_much_slower
from stagewire.entry.scheduler.settings import (
    BASE_COPY_COUNT,
    MAX_COPY_COST_SHARE,
    MAX_SECOND_COPY_COST_SHARE,
    MAX_STANDBY_SILENCE,
    STANDBY_CANDIDATE_COUNT,
)
from stagewire.entry.scheduler.stream import Attempt, Stream
from stagewire.pipeline.messages import MIN_COSTLY_POSITIONS


class _Choices(NamedTuple):
    views: list[PipelineView]  # That could continue a request of the primary pipeline.
    remote: list[PipelineView]  # Those of them at other sites than the primary.
    groups: list[list[PipelineView]]  # The fixed sets: remote at this node's site, remote, and at the primary's site.


def list_valid_standbys(attempt: Attempt, now: float) -> list[PipelineView]:
    """After a failover, the stream keeps whichever of its former standbys survive."""
    stream, standbys = attempt.stream, attempt.standbys
    if not attempt.copy_targets:
        views = (view for view in stream.pool.list_located(stream.locations) if view is not attempt.view)
        standbys = {view: view.location for view in views if stream.locations.get(view.location)}
    return [
        view
        for view, location in standbys.items()
        if location == view.location
        and view.accepts(frozenset())
        and attempt.view.can_copy_to(view)
        and not (view.is_unresponsive and now - view.progress_at > MAX_STANDBY_SILENCE * view.get_silence_timeout(now))
    ]


def list_prefix_holders(stream: Stream, primary: PipelineView) -> list[PipelineView]:
    """A long conversation keeps its standbys from turn to turn, because a new one would need all of its blocks."""
    is_continuation = len(stream.prefix.locations) > 1 and 2 * stream.prefix.position_count > stream.position_count
    if not is_continuation or _is_large(stream, primary):  # Its partner does not change either.
        return []
    views, remote, _ = _get_choices(stream, primary)
    holders = [view for view in stream.pool.list_located(stream.locations) if view in views]
    holders = [view for view in holders if not view.is_unresponsive]
    if remote and _count_copies(stream, primary, len(holders)) == 1:
        holders = [view for view in holders if view in remote]
    # The first standby stays first while its copy is in progress.
    kept = [view for view in holders if stream.locations[view.location] or view.location in stream.prefix.locations[:2]]
    return sorted(holders, key=lambda view: (view not in remote, view not in kept))


def select_standbys(
    stream: Stream, primary: PipelineView, kept: list[PipelineView], *, is_rebalancing: bool = False
) -> list[PipelineView]:
    """Extend `kept` from a fixed set of pipelines: one at another site than `primary`, and the others at its own.

    The entry node's site comes first, because it is the one that remains reachable in a partition. Speed and silence
    vary with the load, so they only filter the set: each new member would cost every stage a handshake (S8). If
    `is_rebalancing`, the partner of `primary` replaces the `kept` standby of a large request. While the other sites
    have the room, a pipeline there takes precedence over a partner at the site of `primary`.
    """
    is_large, attempt = _is_large(stream, primary), stream.attempt
    copy_count = 1 if is_large else _count_copies(stream, primary, len(kept))
    is_moving = attempt is not None and attempt.move_target is not None
    is_settled = copy_count == 1 or (attempt is not None and 0 < len(attempt.standbys) <= len(kept))
    if len(kept) >= copy_count and (is_moving or (is_settled and not (is_large and is_rebalancing))):
        return kept[:copy_count]
    views, remote, groups = _get_choices(stream, primary)
    times = {view: view.predict_token_time(1) for group in groups for view in group if not view.is_unresponsive}
    best_s = min(times.values(), default=0.0)
    has_remote_room = is_large and _has_remote_room(stream, primary, views)
    if is_large and views:
        partner = remote[0] if has_remote_room and len(remote) == 1 else _select_partner(views, primary)
        uses_partner = (is_rebalancing or not kept) if partner in remote else not has_remote_room
        if uses_partner and not (partner.is_unresponsive or is_much_slower(partner.predict_token_time(1), best_s)):
            return [partner]
    fast = [view for view, time_s in times.items() if not is_much_slower(time_s, best_s)]
    start = next(primary.standby_rotation)
    *remote_groups, near = (_rotate([view for view in group if view in fast], start) for group in groups)
    candidates = next((group for group in remote_groups if len(group) > 1), _rotate(fast, start))
    first = [] if any(view in remote for view in kept) else candidates[:1]
    ordered = [*first, *kept] if first and first[0] in remote and copy_count > 1 else [*kept, *first]
    standbys = list(dict.fromkeys([*ordered, *near, *(candidates if len(near) < 2 else ())]))
    if has_remote_room:
        standbys.sort(key=lambda view: view.wiring.site == primary.wiring.site)
    return standbys[:copy_count]


def is_copy_at_wrong_site(stream: Stream, primary: PipelineView, kept: list[PipelineView]) -> bool:
    """Return whether a large request's copy is remote although the other sites lack the room, or the reverse."""
    if not kept or not _is_large(stream, primary):
        return False
    is_remote = kept[0].wiring.site != primary.wiring.site
    return is_remote != _has_remote_room(stream, primary, _get_choices(stream, primary).views)


def _count_copies(stream: Stream, primary: PipelineView, kept_count: int) -> int:
    """A request replays if any stage loses all holders, so each cheap copy divides the replays of a mass loss.

    Further copies must not evict first ones, so each needs twice the free room of the previous one. The lower threshold
    for a new copy keeps the count from oscillating. Copies beyond `BASE_COPY_COUNT` start only with a prompt that is
    mostly new, so that they cost little beside its prefill, and never compete with the recovery from a fault.
    """
    cost, count = primary.status.cost, 1
    used_share = 1 - primary.status.free_block_count / max(1, cost.kv_capacity)
    if stream.attempt or stream.token_ids:
        max_count = min(max(kept_count, BASE_COPY_COUNT), STANDBY_CANDIDATE_COUNT)
    else:
        max_count = STANDBY_CANDIDATE_COUNT if stream.uncached_count > stream.stored_count else BASE_COPY_COUNT
    copy_share = cost.row_copy_s / cost.predict_position_time()
    is_worth_two = stream.position_count >= MIN_COSTLY_POSITIONS and copy_share < MAX_SECOND_COPY_COST_SHARE
    while count < max_count and (count * copy_share < MAX_COPY_COST_SHARE or (count == 1 and is_worth_two)):
        if used_share * 2 ** (count + 1) > (4 / 3 if count < kept_count else 1):
            break
        count += 1
    return count


def _rotate(views: list[PipelineView], start: int) -> list[PipelineView]:
    index = start % max(1, len(views))
    return views[index:] + views[:index]


def _is_large(stream: Stream, primary: PipelineView) -> bool:
    """Too few such requests fit into half of the capacity to spread evenly over the candidates."""
    return stream.block_count > primary.status.cost.kv_capacity / (2 * STANDBY_CANDIDATE_COUNT)


def _get_choices(stream: Stream, primary: PipelineView) -> _Choices:
    def compute_choices() -> _Choices:
        views = [view for view in pool.views if view is not primary and view.accepts(stream.sampling_fields)]
        views = list(filter(primary.can_copy_to, views))
        near = [view for view in views if view.wiring.site == primary.wiring.site]
        remote = [view for view in views if view.wiring.site != primary.wiring.site]
        local = [view for view in remote if view.wiring.site == pool.node.site]
        return _Choices(views, remote, [_select_candidates(group, primary) for group in (local, remote, near)])

    pool = stream.pool
    return pool.get_cached((_Choices, primary, stream.sampling_fields), compute_choices)


def _has_remote_room(stream: Stream, primary: PipelineView, others: list[PipelineView]) -> bool:
    """Return whether `primary` is within its share of the other sites' room, or each pipeline there fits its site."""
    local = [view.status for view in others if view.wiring.site == primary.wiring.site]
    free_counts = [view.status.free_block_count for view in others if view.wiring.site != primary.wiring.site]
    capacity = primary.status.cost.kv_capacity
    used_count = max(stream.block_count, capacity - primary.status.free_block_count)
    site_count = used_count + sum(status.cost.kv_capacity - status.free_block_count for status in local)
    is_within_share = used_count * (len(local) + 1) <= len(free_counts) * capacity / 2
    return is_within_share or site_count <= min(free_counts, default=0)


def _select_partner(views: list[PipelineView], primary: PipelineView) -> PipelineView:
    """Each pipeline is the partner of exactly one, on every entry node, so its copies fit into half of its capacity."""
    ordered = sorted([*views, primary], key=lambda view: (view.wiring.site, view.status.pipeline))
    return ordered[(ordered.index(primary) + len(ordered) // 2) % len(ordered)]


def _select_candidates(views: list[PipelineView], primary: PipelineView) -> list[PipelineView]:
    """Pipelines with neighbouring numbers were formed together, so they are the likeliest to fail together."""
    ordered = sorted(views, key=lambda view: view.status.pipeline)
    count, start = min(STANDBY_CANDIDATE_COUNT, len(ordered)), primary.status.pipeline
    return [ordered[(start + (2 * i + 1) * len(ordered) // (2 * count)) % len(ordered)] for i in range(count)]
