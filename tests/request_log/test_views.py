from collections import Counter
from itertools import pairwise

import pytest
from msgspec.structs import replace

from stagewire.entry.request_log.ids import SHARD_COUNT, format_request_id, parse_request_id
from stagewire.entry.request_log.views import Member, choose_members, create_first_view


def create_members(sites):
    return [Member(f"store-{index}", 1, f"entry-{index}:7000", site) for index, site in enumerate(sites)]


@pytest.mark.parametrize(
    ("sites", "expected_counts"),
    [
        ("aa", [2]),
        ("aaaa", [3]),
        ("a" * 9, [5]),
        ("aab", [1, 2]),
        ("aaaaaab", [1, 4]),
        ("aaabbb", [2, 3]),
        ("aaabc", [1, 1, 1]),
        ("aaabbc", [1, 2, 2]),
        ("aaabbbccc", [1, 2, 2]),
        ("aaaaabcd", [1, 1, 1, 2]),
    ],
)
def test_members_are_spread_over_the_sites(sites, expected_counts):
    for shard in range(SHARD_COUNT):
        members = choose_members(shard, create_members(sites))
        assert sorted(Counter(member.site for member in members).values()) == expected_counts


def test_lost_store_changes_only_its_own_seats():
    members = create_members("a" * 20)
    for shard in range(SHARD_COUNT):
        before, after = (set(choose_members(shard, candidates)) for candidates in (members, members[1:]))
        assert before - after <= {members[0]}


def test_closed_view_outranks_open_ones_and_continues_only_a_proven_history():
    first = create_first_view(0, 0, tuple(create_members("aa")), 3600)
    second = replace(first, view_id=1, epoch=1, origin_ids=first.lineage_ids)
    distant = replace(second, view_id=2, epoch=100)
    closed, sibling = (replace(second, view_id=each, epoch=2, clock_id=each, complete_epoch=1) for each in (3, 4))
    views = [first, second, distant, closed, sibling]
    assert all(lower.precedence < higher.precedence for lower, higher in pairwise(views))
    assert [closed.continues_history(each) for each in (first, second, distant)] == [True, False, False]
    assert distant.continues_history(first) and not sibling.continues_history(closed)
    format_4_child = replace(first, view_id=5, epoch=1, parent_ids=(first.view_id,))
    assert format_4_child.continues_history(first)
    assert not any(each.continues_history(format_4_child) for each in (distant, replace(closed, complete_epoch=9)))


def test_id_with_a_wrong_checksum_has_no_group():
    request_id = format_request_id("cmpl-00ff", "0123456789")
    assert parse_request_id(request_id) == ("cmpl-00ff", "0123456789")
    for other_id in (request_id.replace("345", "346"), request_id[:-1], "cmpl-" + "a" * 32):
        assert parse_request_id(other_id) == (other_id, None)
