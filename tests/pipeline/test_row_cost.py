from random import Random

import pytest

from stagewire.model.synthetic_drafts import SpeculativeStage
from stagewire.pipeline.cost import PassCost
from stagewire.pipeline.execution.forward_pass import ForwardPass, LoadedModel, WorkItem
from stagewire.pipeline.execution.pass_statistics import PassStatistics

FIXED_S, ROW_S = 0.010, 0.0006


def fit_passes(cost, row_counts, random):
    """One pass in twenty is suspended."""
    statistics, loaded = PassStatistics(None), LoadedModel(SpeculativeStage(None, None), True, True, 4)
    for row_count in row_counts:
        work = WorkItem(None, [], None, row_count, 0, 0, has_drafts=row_count > 1)
        forward_pass = ForwardPass(loaded, [work], row_count, 0, 0)
        duration_s = (FIXED_S + row_count * ROW_S) * random.uniform(0.95, 1.05) + 0.1 * (random.random() < 0.05)
        forward_pass.ended_at = duration_s
        statistics.record_pass(cost, forward_pass, duration_s)


@pytest.mark.parametrize("initial_row_s", [ROW_S / 8, ROW_S * 8])
def test_wrong_row_time_is_corrected_within_100_laps(initial_row_s):
    row_times = []
    for random in map(Random, range(9)):
        cost = PassCost(FIXED_S + ROW_S - initial_row_s, initial_row_s)
        fit_passes(cost, random.choices((1, 1, 1, 2, 3, 8), k=100), random)
        row_times.append(cost.token_s)
    assert min(row_times) > ROW_S / 1.5 and max(row_times) < ROW_S * 1.5
