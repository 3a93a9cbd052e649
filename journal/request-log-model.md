# A model of the request log's protocol

## Problem

The simulator runs the real code, at seconds for each seed, and its old version passed 10,000 seeds while accepted
requests could be lost. `benchmarks/request_log_model.py` has only the rules of one shard, runs a seed in tens of
milliseconds, and can remove each rule to show that an invariant depends on it. Its first version had neither sites nor
tokens, and lost about one request in 10,000 seeds of the profile `disaster`.

## The request that `disaster` lost

Seeds 2275 and 13742 are the two of the first 15,000. In both, a successor view was staged and chosen. Then every store
that knew of the choice or had an installed row was restored or destroyed. A new member still had the staged row, but had
never learned the choice. The recovery read only the installed rows of the old view's members, and its own successor
then made that store discard the last copy.

No impossibility is involved. Staged rows are merged from a sealed quorum, so they contain every value that the view can
have chosen, whether or not their successor was chosen. The rule `recover_staged_rows` has a recovery ask all stores, and
counts staged rows as rows of the view with the lowest ballot. Both seeds pass with it, and fail without it:

    FIRST_SEED=2275 python benchmarks/request_log_model.py rules 1 recover_staged_rows

**The implementation had the same flaw,** and needed no restore for it: both members are lost while a third store joins,
and an operator forgets them. A vote now includes the staged rows.

The check still exempts an unfinished request whose successor lost all its disks between staging and choice. The old
members then drop their rows for a view that has none. Only a chain of older copies could cover that, and it would also
revive requests that were deleted since.

## Sites

The profile `sites` has two or three sites, every fault except those of disks, and then destroys one site with the
messages that it has in flight. After `forget`, every invariant of `bounded` must hold: no lost request, second outcome or
revived answer. It exempts what was answered, and groups whose members were chosen, while the other sites were silent.
That share is large, because the faults are frequent. A successor that only the lost site knew may be chosen again.

Without `majority_spans_sites` no call waits for the timeout, so only a stopped, paused or cut-off site exempts a request.
Some of its failures may therefore be lost messages, which the complete protocol would exempt too.

## Tokens

In `bounded`, a driver delivers four tokens and sends its progress to the members. Two invariants apply:

- `tokens_changed`: all replies with one outcome have the same token count.
- `stream_exceeds_outcome`: a client has no more tokens than the outcome, unless a cancel got no answer from the driver
  within 1 s, or the request was refused.

## Runs

Seeds start at 0. With all rules:

| Profile | Failing seeds | Accepted requests | Checked for survival | Exempt |
|---|---|---|---|---|
| `bounded` | 0 of 1,000 | 14,547 | 3,754, and 6,996 streams | |
| `sites` | 0 of 2,000 | 14,705 | 4,907 | 2,747 with silent sites |
| `disaster`, before the new rule | 2 of 15,000 | 100,695 | 47,929 | 40 with all staged disks lost |
| `disaster` | 0 of 15,000 | 100,563 | 47,855 | 39 with all staged disks lost |

In the last row, 44 more requests stayed 503 in forks, and 47 in groups whose members were all destroyed.

The first version of the new rule failed seed 6348 as `stuck`. With no other store to ask, it still waited for the
timeout, and the final check, which does not retry, met a sealed view. It passed 3,000 seeds of `bounded` and 5,000 of
`sites`.

Failing seeds without one of the new rules: `members_span_sites` 13 of 500, `majority_spans_sites` 6 of 500,
`tokens_in_outcome` 38 of 100, `cancel_stops_driver` 60 of 100, and `recover_staged_rows` the two seeds above.

Without an earlier rule, measured with that first version:

- Of 150 seeds: `write_majority` 142, `drop_stale_undecided` 116, `promise` 94, `read_majority` 82, `unknown_group_503` 81,
  `seal` 58, `copy_before_vote` 34, `monotonic_clock` 24, `change_majority` 21, `view_fence` 19, `drop_at_view_change` 11,
  `erase_majority` 9, `restart_marker` 6, `floor` 6 and `agreed_successor` 1.
- Of 1,000: `only_post_creates` 16 and `recovery_needs_all` 2. Of 3,000: `handover` 4.

**The removal of `fork_detection` is not detected** in 7,000 seeds. With groups of three it failed 2 of 3,000. The
implementation's rule has a test in `tests/request_log/test_view_changes.py`.

## Differences from the implementation

| Model | Implementation |
|---|---|
| One shard, at most three groups, no retirement | 64 shards. Empty groups retire. |
| Random members among the stores that answer, at random times | Rendezvous hashing, delays before a replacement or a shrink, drains, and views of one |
| A view spans two sites | Also, none of three sites has a majority. |
| An empty disk at a member's address votes as that member | It is another store, which excuses the member. The model's old disk never returns, so it missed the [deleted answer in a view of two](request-log-groups.md#faults-found-in-a-review). |
| `forget` is global, and a group without a surviving member stays 503 | It is announced for one view, and the new members vote for such a group. The model missed that fork. |
| Every recovery asks all stores for staged rows | Only one without an intact majority does. A restored disk counts as intact, so a staged copy on a non-member is missed if most members are restored. |
| A proposed outcome is always staged | One below the horizon is omitted. No invariant of the model checks that content is erased. |
| Absent ids are 404 after any recovery | They are 503 for `retention_s` after the loss of a majority. |
| A view change copies all rows in one message | Digests, pages, and a copy before the seal |
| The marker detects every restore, and writes are atomic | A file in tmpfs, damaged rows, and full or hung disks |
| All ancestors are known | 16 are. |
| One driver, and a token count | Takeovers, token lists, resumes without a majority, and provisional ends |
| No migration | Formats 1 to 3 are imported. |
