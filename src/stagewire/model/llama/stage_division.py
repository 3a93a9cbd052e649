"""Divides a model's layers into stages."""

import bisect
import itertools
from collections.abc import Sequence


def balance_layers(measures: Sequence[Sequence[int]], stage_count: int) -> list[range]:
    """Return each stage's layers, so that the largest share that a stage has of any measure is smallest.

    A measure has a size for each layer. Among equal divisions an even one is preferred, in which the last stage has the
    most layers, because a prompt needs no logits.
    """
    layer_count = len(measures[0])
    sums = [[0, *itertools.accumulate(sizes)] for sizes in measures]

    def compute_share(layers: range) -> float:
        return max((totals[layers.stop] - totals[layers.start]) / totals[-1] for totals in sums)

    def fill_stages(max_share: float) -> list[range]:
        """Give each stage but the last as many layers as fit, and leave one for each later stage."""
        starts = [0]
        for max_stop in range(layer_count - stage_count + 1, layer_count):
            stop = starts[-1] + 1
            while stop < max_stop and compute_share(range(starts[-1], stop + 1)) <= max_share:
                stop += 1
            starts.append(stop)
        return _create_ranges(starts, layer_count)

    def compute_largest_share(stages: list[range]) -> float:
        return max(map(compute_share, stages))

    shares = sorted({compute_share(range(*ends)) for ends in itertools.combinations(range(layer_count + 1), 2)})
    index = bisect.bisect_left(shares, True, key=lambda share: compute_largest_share(fill_stages(share)) <= share)
    even_divisions = [divide_evenly(layer_count, stage_count, start) for start in range(stage_count - 1, layer_count)]
    return min([*even_divisions, fill_stages(shares[index])], key=compute_largest_share)


def divide_evenly(layer_count: int, stage_count: int, last_start: int) -> list[range]:
    """Give the last stage the layers from `last_start`, and divide the others evenly."""
    starts = [0, *(last_start * index // (stage_count - 1) for index in range(1, stage_count))]
    return _create_ranges(starts, layer_count)


def _create_ranges(starts: list[int], layer_count: int) -> list[range]:
    return [range(start, stop) for start, stop in itertools.pairwise([*starts, layer_count])]
