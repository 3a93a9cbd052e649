from functools import reduce

import pytest
from hypothesis import given, strategies

from stagewire.entry.records import Outcome
from stagewire.entry.request_log.copies import Proposal, merge_copies
from tests.support.entry import create_copy

TOKEN_IDS = [5, 6, 7, 8]
STATUSES = [None, "failed", "cancelled", "completed"]


@strategies.composite
def draw_copy(draw):
    status = draw(strategies.sampled_from(STATUSES))
    token_count = len(TOKEN_IDS) if status == "completed" else draw(strategies.integers(0, len(TOKEN_IDS)))
    holders = tuple(sorted(draw(strategies.sets(strategies.sampled_from("abcd"), min_size=1))))
    return create_copy("request", holders, token_ids=TOKEN_IDS[:token_count], outcome=status and Outcome(status))


@given(strategies.lists(draw_copy(), min_size=1, max_size=5), strategies.randoms())
def test_copies_merge_in_any_order_to_the_highest_outcome_and_the_most_tokens(copies, random):
    merged = reduce(merge_copies, copies)
    assert reduce(merge_copies, random.sample(copies * 2, 2 * len(copies))) == merged
    assert merged.token_ids == max(copy.token_ids for copy in copies)
    expected_status = max((copy.outcome and copy.outcome.status for copy in copies), key=STATUSES.index)
    assert (merged.outcome and merged.outcome.status) == expected_status


@pytest.mark.parametrize("token_ids", [[5, 9], [*TOKEN_IDS, 9]])
def test_conflict_with_a_completed_copy_is_flagged_permanently_and_keeps_the_answer(token_ids):
    completed = create_copy("request", token_ids=TOKEN_IDS, outcome=Outcome("completed"))
    other = create_copy("request", token_ids=token_ids)
    flagged = merge_copies(completed, other)
    assert (flagged.outcome, flagged.token_ids, flagged.has_conflict) == (completed.outcome, TOKEN_IDS, True)
    assert (
        merge_copies(completed, flagged) == merge_copies(flagged, completed) == merge_copies(other, flagged) == flagged
    )


@given(
    strategies.lists(strategies.tuples(strategies.integers(0, 3), strategies.integers(0, 3)), min_size=1, max_size=5),
    strategies.randoms(),
)
def test_proposals_merge_in_any_order_to_the_highest_ballot_and_never_to_an_outcome(cases, random):
    proposals = [None, *(Proposal((counter, 0), Outcome("failed", error_code=str(counter))) for counter in (1, 2, 3))]
    copies = [create_copy("request", token_ids=TOKEN_IDS[:count], proposal=proposals[index]) for count, index in cases]
    merged = reduce(merge_copies, random.sample(copies * 2, 2 * len(copies)))
    assert (merged.outcome, merged.proposal) == (None, proposals[max(index for _, index in cases)])
    assert merged.token_ids == TOKEN_IDS[: max(cases)[0]]
