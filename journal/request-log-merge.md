# Merging two histories of a group

## Problem

A view that is chosen without a proven majority may have a sibling, or a parent that still accepts requests. 0.5.0 told
them apart by 16 ancestors. It took a child or a distant view for a descendant, and then lost requests, undid DELETEs and
adopted a wrong clock. It reported a sibling as a fork, whose remedy emptied one side. Four bugs came from that:
[1](bugs/forget-of-cut-off-nodes.md), [2](bugs/fork-without-misuse.md), [3](bugs/returning-node-erases-new-answers.md) and
[4](bugs/outsider-clock.md).

## Options

A throwaway model with atomic quorum operations compared the designs. Bad seeds of 3,000, with any restore, loss or `forget`:

| Design | Result |
|---|---|
| Exact lineage, and a merge of unrelated views | 499 lose a request: the view of a `forget` is a true child of one that still serves. |
| Exact lineage, and 503 | 827 stay blocked, and 335 still lose a request. |
| The existing handover of decided rows | 656 lose a request. |
| Imports, but the group stays open | 55 lose a request, and 20 undo a DELETE. |
| Imports with the winner's or the highest clock | 20 or 53 expire an answer early. |
| Close the group, order all views, and import with the remaining retention | About 6 lose an hours-old request, below the watermark. |

[The manual](../docs/request-log.md#two-histories) has the rules of the last one.

## Decisions in the code

- **Segments.** Rewriting a losing store's rows in place deadlocks: it cannot be a member until it has imported, and cannot
  import until the view has members. Moving them to another table copies the whole log in one transaction, or needs a
  guard in every operation while it pages. So the column `group_id` names a segment, and a store changes its segment
  in the transaction that adopts the view. It then looks empty to the protocol, which needed no other change.
- **The clock continues.** A closing view gets a new `clock_id`, but its parent's time. Its members therefore keep their
  rows, and a reboot of all nodes rewrites nothing.
- **`complete_epoch`.** A store that missed only open views before an intact closing uses the ordinary handover.
  Otherwise every stale node would import all its rows after a power failure, including its failed writes.
- **The creation time is in the nonce.** Every path already carries the nonce, so none can forget a new field, and format
  4's values decode unchanged. Their nonces are lower, and count as the earliest.
- **The importer ranks a cancel.** The rank would need a decoded body in every read. The importer's first write goes through
  Paxos, so two importers see each other, and a cancel replaces another outcome with a later expiry.
- **The wait.** The design had members refuse until they had imported, which deadlocks as above. Instead an importer announces
  itself, and every node that hears it delays the group's calls.
- **Crash loops.** Refusing prompts at the limit of closed groups would stop a cluster for hours after eight reboots. The
  newest closed group accepts them instead. Imports depend on the clock, not on the closing, so only the watermark and two
  runs of one key in two histories get less exact.

## What failed

- Withholding every unknown row below the watermark kept expired answers on disk after an ordinary restore of one backup,
  which an existing test showed. `complete_until_ms` now erases those.
- Closing an accepted successor is not free. With ordinary faults, 2 of 2,500 seeds of the message-level model chose both
  the successor and its closed copy, which then merged without a wrong reply. The model's check of one view for each epoch
  excepts two views only if one is or descends from that successor, and the other from its copy. Without the rule, 5 of
  4,000 disasters lost a request with the successor's disks, against 0.
- An independent reviewer (a model) found the model's first exemptions too wide. One such pair disabled the check of
  epochs for the whole group. And any row that an import skipped counted as withheld, although no disk kept it, and although
  the real code erases those below `complete_until_ms`. Now a 404 is exempt only if the watermark excluded every required
  request of the key, none is that old, and a disk still has each one. The model does not expire a withheld row. The
  table below was the same with either version.
- The message-level model does not notice an import without the translation of expiry times, or without the rank of a
  cancel, in 3,000 seeds. Tests of the real code do.

## Results

`benchmarks/request_log_model.py`, now with these rules and `forget` of running nodes:

| Profile | Failing seeds | Checked for survival | Imported rows | Exempt |
|---|---|---|---|---|
| `disaster` | 0 of 15,000 | 47,554 | 44,185 | 8 withheld, 4 with all staged disks lost (39 before). None in forks (44 before). |
| `sites` | 0 of 2,000 | 4,868 | 3,573 | |
| `bounded` | 0 of 2,500 | 8,815 | 8,705 | |

Without the closing, 7 of 1,500 disasters lose a request, and without the import 19. Without the watermark, 76 of 1,000
bounded seeds serve an erased answer.

`tests/request_log/test_random_disasters.py` runs the real code. Of 60 seeds, 11 fail without the import, 3 without the
closing, and 3 without the ranks.

On real processes, with three entry nodes on five busy cores, two forgotten nodes accepted 8,000 requests. All were readable on the
third node 12.5 s after the heal. Reads until then got 200 or 503, and 24 streams that crossed the merge completed.

## Open

If the losing history has dropped a request's tombstone, its members [erase the winner's row](bugs/late-merge-revives-request.md).
A history that has lost a majority of its disks cannot, because it cannot tell a dropped row from a missed one.
