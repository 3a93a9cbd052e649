# View changes under load

## Problem

On [480 machines](time-budget.md), outcomes and cancels came up to 15 s late after a partition had healed, and `verify` failed. A heal changes about
120 views: each of the 64 old groups takes its members back, and each group that the smaller side created grows from three members to five.

Nine real entry processes with 900 streams showed it on five cores, with ends up to 5 s late. Counters in them gave the cause:

- A seal was 9 to 13 sequential steps, each of which waits for a store's disk thread. All changes ran at once, so every step took as long as one step of all
  of them, and **each group stayed sealed for nearly the whole repair:** 2.5 to 4.8 s on average. After 1 s, the other members began the same change.
- The disk thread needs the GIL after each SQLite call, and got little of it beside a busy event loop.
- Reads multiplied. A member on the smaller side read every orphan once a second, and repeated each failed read up to 14 times: 1,200 to 2,200 failed
  majority calls a second. Nodes outside a group that had followed for it made another 300 reads a second, until 12 s after the heal.

The simulator missed it because its transactions took no time. `SimulatedDisk.transaction_time_s` now gives them some: at 2 ms, the longest read after a heal was
1.10 s before the changes below, and 0.08 s after the first two.

## Options

`benchmarks/request_log_heal.py` runs nine logs whose event loops hold the GIL for a share of their time. The figures are the durations of the decisions in the 15 s
after the heal, which take 0.05 s without a repair. Two runs shared five cores at a time.

| One run each, loops 55% busy | p90 (s) | Longest (s) | Last view change (s) |
|---|---|---|---|
| Before | 2.18 | 4.6 | 7.6 |
| Only the short seal | 0.99 | 5.8 | 9.0 |
| The short seal, and one change at a time | 0.32 | 0.8 | 18.4 |
| Also a switch interval of 0.5 ms | 0.31 | 1.0 | 15.7 |

One change at a time without the short seal ran only with loops that were 30% busy: 0.14 and 0.8 s, against 0.31 and 1.9 s.

The final code, alternating on a quieter host, with loops that are 80% busy:

| Three runs each | p99 (s) | Longest (s) | Last view change (s) |
|---|---|---|---|
| Before | 1.58, 2.13, 1.24 | 2.07, 2.65, 1.75 | 4.2, 5.7, 4.1 |
| Only a switch interval of 0.2 ms | 1.69, 1.20, 0.94 | 1.98, 1.53, 1.19 | 4.5, 3.5, 3.2 |
| Only the changes below | 0.28, 0.46, 0.26 | 0.54, 0.63, 0.47 | 16.5, 15.2, 14.3 |
| Both | 0.41, 0.32, 0.39 | 0.65, 0.65, 0.65 | 14.9, 13.7, 14.7 |

In every row, up to four of about 370 decisions got 503. The smaller side needs a second or two to reconnect, which probably explains them.

**One change at a time.** A node proposes one change, or as many as fill a round trip at 10 ms each, so distant stores still repair
[all groups together](request-log-groups.md#what-the-repair-waited-for). A group that is sealed, or that would not survive another loss, does not wait:
three entry nodes repair as fast as before, and pause as many groups at once. The cost is a repair that takes two to four times as long for the other groups. A joining node's
`entry_node_syncing` therefore times out 10 s after the last view that added it, and not after its start.

**The short seal.** Votes carry their stores' digests, and a new member stages the next view at once if it has all of them. That is three steps. If a request began or ended
since the advance copy, only the members that lack it copy, and the proposer pulls only if it lacks something itself. That second part took the seal's p90 from 0.72 s to
0.58 and 0.46 s. With round trips of 400 ms, `request_log_repair.py` gave a repair of 3.1 s instead of 3.9 s, and a longest read of 2.0 s instead of 2.8 s.

**Fewer reads.** A follower reads only if its group has a majority, and one outside the group ends once its driver is silent. A failed call is repeated only with a majority or a new view.
A cancel ends its own request before it looks into the shard's other groups, and no longer reads its own group again for that. These were not timed by themselves.

**A killed proposer.** On 135 machines with the first two changes, every end that came over 2.2 s late in the seconds after a kill, with one node's own stalls aside, belonged to a group whose change
needed a second attempt. A ballot now names its proposer, and the next member continues as soon as that one's connection resets: under 0.2 s instead of 1.5 s in the simulator.

## What failed

- **The round trip of status calls as the distance.** Even the minimum of eight samples includes the event loops' queues, so load raised the limit, which raised the load: p99 was 1.9 s instead of 0.9 s.
  Membership's estimate excludes the time in both sockets.
- **Replacing a dead member only after 60 s while its group has a spare one.** It would save the copy away and back during a restart. But a second and third loss then have a minute in which to
  destroy a majority, and `test_lost_stores_are_replaced_and_block_no_denial` requires five copies within 6 s.
- **A pause after each change, as long as the change.** p90 went from 0.185 to 0.166 s, for a repair that took at least 35% longer. On 135 machines with four entry kills, the
  gaps' p50 and p99 were 0.35 and 0.93 s, and 0.40 and 1.18 s, with the pause. Without it they were 0.43 and 1.01 s, and 0.33 and 0.83 s.

## What remains

A seal waits for the slowest new member, while a request waits only for a majority. On a machine whose event loop is saturated, seals still took up to 6 s. A partition that cuts two of a
group's five members off changes all such groups at once.

In those two runs on 135 machines, four and six streams ended 1.9 to 2.9 s after their last token. Five were in a group that was changing its view, with seals of up to 2.1 s or a second attempt. The other five
met no seal, and ended during the cancels of the whole load. Why one seal takes 2 s while most take 0.2 to 0.8 s was not traced.
