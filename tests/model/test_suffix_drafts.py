from random import Random

from stagewire.model.suffix_drafts import MAX_SEARCHED_POSITIONS, SuffixMatcher


def test_drafts_continue_the_longest_match_and_then_the_latest():
    assert SuffixMatcher([1, 2, 3, 4, 5, 9, 3, 6, 7, 2, 3]).propose_drafts(2, 0.0) == [4, 5]
    assert SuffixMatcher([1, 2, 3, 4, 5, 9, 3, 6, 7, 8, 3]).propose_drafts(2, 0.0) == [6, 7]


def test_new_or_only_token_has_no_drafts():
    assert SuffixMatcher([1]).propose_drafts(4, 0.0) == SuffixMatcher([1, 1, 2]).propose_drafts(4, 0.0) == []


def test_periodic_text_continues_past_its_end():
    assert SuffixMatcher([7, 1, 2, 1, 2]).propose_drafts(5, 0.0) == [1, 2, 1, 2, 1]
    assert SuffixMatcher([3] * 110_000).propose_drafts(31, 0.0) == [3] * 31


def test_only_the_latest_positions_are_searched():
    token_ids = list(range(MAX_SEARCHED_POSITIONS + 100))
    assert SuffixMatcher([*token_ids, 200]).propose_drafts(2, 0.0) == [201, 202]
    assert SuffixMatcher([*token_ids, 50]).propose_drafts(2, 0.0) == []


def test_longer_match_gets_more_drafts():
    counts = [len(SuffixMatcher([*range(100), *range(length)]).propose_drafts(31, 0.3)) for length in (1, 4, 32)]
    assert counts[0] == 0 < counts[1] < counts[2] < 31


def test_drafts_stop_in_text_whose_matches_predict_nothing():
    random = Random(0)
    matcher, counts = SuffixMatcher(random.choices(range(100), k=1000)), []
    for _ in range(400):
        counts.append(len(matcher.propose_drafts(31, 0.2)))
        matcher.append_tokens([random.randrange(100)])
    assert any(counts[:20]) and sum(counts[200:]) < 5


def test_match_is_followed_without_a_search_until_it_fails(monkeypatch):
    matcher = SuffixMatcher([*range(100), 0, 1])
    assert matcher.propose_drafts(2, 0.0) == [2, 3]
    with monkeypatch.context() as patch:
        patch.setattr(SuffixMatcher, "_find_match", None)
        matcher.append_tokens([2, 3, 4])
        assert matcher.propose_drafts(2, 0.0) == [5, 6]
    matcher.append_tokens([5, 50])
    assert matcher.propose_drafts(2, 0.0) == [51, 52]
