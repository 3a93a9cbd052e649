"""Tells a load of weights that may never finish from a slow model, by comparing it with other nodes' loads."""

from stagewire.placement.advertisement import Advertisement
from stagewire.transport.interface import Clock, NodeId

OVERDUE_FACTOR = 2.0
OVERDUE_MARGIN_S = 2.0
REFERENCE_QUANTILE = 0.9


class LoadTimes:
    def __init__(self, clock: Clock) -> None:
        self._clock = clock
        self._times: dict[NodeId, tuple[str, float]] = {}  # The model digest and the seconds of each finished load.
        # The stage index and the progress of each unfinished load, and since when it has had them.
        self._loads: dict[NodeId, tuple[tuple[int, str | None], float]] = {}

    def update_node(self, node_id: NodeId, advertisement: Advertisement) -> bool:
        """Return whether the node's load is overdue. None is until some node has loaded the same model.

        The time counts from the latest progress, because a download takes far longer than a load from a cache.
        """
        now, stage_index = self._clock.now(), advertisement.loading_stage
        if stage_index is None:
            self._loads.pop(node_id, None)
            if advertisement.loaded_stage is not None:
                self._times[node_id] = advertisement.model_digest, advertisement.load_time_s
            return False
        if self._loads.get(node_id, (None,))[0] != (state := (stage_index, advertisement.load_progress)):
            self._loads[node_id] = state, now
        times_s = sorted(time_s for digest, time_s in self._times.values() if digest == advertisement.model_digest)
        if not times_s:
            return False
        timeout_s = OVERDUE_FACTOR * times_s[int(REFERENCE_QUANTILE * len(times_s))] + OVERDUE_MARGIN_S
        return now - self._loads[node_id][1] > timeout_s

    def remove_node(self, node_id: NodeId) -> None:
        self._times.pop(node_id, None)
        self._loads.pop(node_id, None)
