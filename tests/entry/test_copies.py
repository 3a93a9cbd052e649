from functools import partial, reduce

import pytest
from hypothesis import given, strategies

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.copies import merge_copies
from tests.support.entry import create_copy

TOKEN_IDS = [5, 6, 7, 8]
STATUSES = [None, "failed", "cancelled", "completed"]
merge = partial(merge_copies, unix_time=0.0)


@strategies.composite
def draw_copy(draw):
    status = draw(strategies.sampled_from(STATUSES))
    token_count = len(TOKEN_IDS) if status == "completed" else draw(strategies.integers(0, len(TOKEN_IDS)))
    holders = tuple(sorted(draw(strategies.sets(strategies.sampled_from("abcd"), min_size=1))))
    return create_copy("request", holders, token_ids=TOKEN_IDS[:token_count], outcome=status and Outcome(status))


@given(strategies.lists(draw_copy(), min_size=1, max_size=5), strategies.randoms())
def test_copies_merge_in_any_order_to_the_highest_outcome_and_the_most_tokens(copies, random):
    merged = reduce(merge, copies)
    assert reduce(merge, random.sample(copies * 2, 2 * len(copies))) == merged
    assert merged.token_ids == max(copy.token_ids for copy in copies)
    expected_status = max((copy.outcome and copy.outcome.status for copy in copies), key=STATUSES.index)
    assert (merged.outcome and merged.outcome.status) == expected_status


@pytest.mark.parametrize("token_ids", [[5, 9], [*TOKEN_IDS, 9]])
def test_conflict_with_a_completed_copy_is_a_permanent_failure(token_ids):
    completed = create_copy("request", token_ids=TOKEN_IDS, outcome=Outcome("completed"))
    failed = merge(completed, create_copy("request", token_ids=token_ids))
    assert (failed.outcome.error_code, failed.token_ids) == ("token_mismatch", [])
    assert merge(completed, failed) == merge(failed, completed) == failed


STALL_OUTCOMES = [
    None,
    Outcome("failed", error_code="stage_unavailable"),
    Outcome("failed", error_code="stage_unavailable", client_token_count=9),
    Outcome("failed", error_code="generation_failed"),
]


@given(
    strategies.lists(strategies.tuples(strategies.integers(0, 3), strategies.integers(0, 3)), min_size=1, max_size=5),
    strategies.randoms(),
)
def test_stall_failure_survives_a_merge_only_if_no_copy_has_a_later_token(cases, random):
    copies = [
        create_copy("request", token_ids=TOKEN_IDS[:count], outcome=STALL_OUTCOMES[index]) for count, index in cases
    ]
    expected_index = 3 if any(index == 3 for _, index in cases) else max(cases)[1]
    assert reduce(merge, random.sample(copies * 2, 2 * len(copies))).outcome == STALL_OUTCOMES[expected_index]
