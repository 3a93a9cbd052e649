# Replicating the request log in groups with agreed views

## Problem

Release 0.4.3 ([request-log-replication.md](request-log-replication.md)) lost accepted requests with their site, reverted
acknowledged cancels (13 of 113 beside connection resets) and served deleted answers (17 of 60). Four passes of fixes left
18 known issues, with three causes:

| Cause | Consequence |
|---|---|
| Any two stores could decide, and repair added holders without agreement | Quorums need not intersect. |
| Any store could hold any id | A 404 needed every store that ever existed, and a keyed prompt cost 264 messages on 64 nodes. |
| A restored disk voted, and tombstones expired on each store's timer | Backups erased or revived answers. |

## Options

Only the last was built, so the others have no numbers.

| Option | Verdict |
|---|---|
| Holders in the id, reconfigured for each request | Our clients send a key with every prompt, which still needs a lookup on every store. A replaced machine needs one agreement for each retained request. |
| Raft for each shard | Prompts in a log complicate erasure. It needs elections, snapshots and a unique first configuration, and still trusts a restored disk. |
| Repair the old design | A third of the work, but two sides still decide, and lookups still reach every store. |
| Fixed shards, views chosen by Paxos, one CASPaxos register for each request | Chosen. It has no leader and no log. docs/request-log.md has the rules. |

## Rules that differ from the first design

A randomized model of one shard checked the first design. These changes came from the implementation.

- **A first view needs no messages.** The design staged it on every member. Its id is now a hash of its members, so nodes
  that know the same stores derive the same group, and a member installs it when it first hears of it. Groups are created
  at a shard's first request. Nine nodes that submit one key to a new shard at once create one request.
- **Empty stores replace only a minority.** The design let an empty store answer for any member at its address. A crashed
  disk that returned beside two empty nodes was then a whole quorum, and would have served a request that was deleted after
  its crash. A missing majority now needs `forget`.
- **`forget` names a view.** A permanent list of forgotten stores would have to be saved, and undone when a store returns.
  A pair of a view and a store lives in memory, and ends with that view.
- **A group with a silent member shrinks after 60 s.** The design shrank only after a drain or `forget`, because sizing by
  the stores that answer had blocked 23% of the model's groups. But every new member must fsync before a change, so a view
  with a dead member can never be renewed, and would keep its tombstones for ever.
- **Drains shrink a group to one member.** Otherwise two spot machines that get SIGTERM in turn leave the third blocked. The
  price is that this store decides alone. Three rules limit it, each after a failing seed:
  - The drained store keeps its rows, and a recovery without a majority asks every store for unfinished rows. The last
    store was destroyed, and its unfinished requests were gone although the drained disk had them.
  - A row that a majority provably never had is dropped at a view change. It had become accepted with one copy.
  - An unproven single member waits for a second store. Its backup had chosen its own successor, and forked the group.
- **All rows of a view change pass through its proposer.** If new members copied from each voter, one blocked link between
  two members would prevent every change. The price is one or two more round trips while the view is sealed.
- **Group time travels with every view.** Each value is a lower bound, so a node keeps the highest of the same view. With
  the design's fixed `floor`, a member that learned a first view late would lag for the life of that view.
- **All damage has one rule:** a new incarnation, after which the view change restores the rows. Overwriting a damaged row
  from a peer can replace a tombstone with the content.
- **Digests are kept by triggers.** A scan every 10 s would read 10 million rows on three nodes at 1,000 prompts/s. A cache
  in memory goes wrong when a transaction is repeated, or commits after its timeout.
- **Promises are fsynced.** Keeping them in memory needs a saved bound on all ballots, which the fast path for random ids
  would have to exceed. A keyed prompt therefore costs two fsyncs.

## Wrong guesses

- **Equal digests mean equal rows.** They cover keys and expiry times, so a drain of one of two nodes left a damaged row as
  the only copy. The members of a view that shrinks below three now verify their rows first.
- **A group whose missing members are a minority will recover.** After two deaths and three reboots, reads were 503 while
  `status` reported nothing. The estimate now applies the quorum rule of a view change.
- **Saving the clock every 10 s is enough.** That write is also the only probe of an idle disk, so a hung one counted as
  writable for 15 s.
- **A batch may wait 10 ms while another is in flight.** A majority answers before the last member, so one always was, and
  sequential reads took 10.3 ms. Flushing when the last batch ends gives 1.5 ms.
- **The new code would be smaller.** The estimate was 1,600 new lines for 2,500 old ones. Without the migration, the log
  has about 4,490 lines against 4,340, and the drivers have 2,130 against 1,550.

## Checks

`tests/request_log/test_random_faults.py` compares every reply with the earlier ones, on 2 to 9 nodes. Removing one rule at
a time, with 60 seeds:

| Removed rule | Failing seeds | Other tests that fail |
|---|---|---|
| A sealed member stops serving | 36 | 0 |
| A member keeps its promise | 60 | 3 |
| A missing marker gives a new incarnation | 0 | 9 |
| Unproven voters need every member | 2 | 3 |
| Rows are copied again after the seal | 0 | 1, written after this run |
| Unfinished rows come from the newest view only | 0 | 1, written after this run |

So random faults rarely reach the rules for old disks, and the directed tests are needed.

## Cost

`benchmarks/request_log.py`, three processes on four cores of a loaded host, one run each:

| | 0.4.3 | Groups |
|---|---|---|
| Accepted/s, and CPU µs for each | 1,472, 717 | 1,690, 599 |
| The same with a key | 1,037, 1,019 | 1,370, 749 |

Before the change to batching, groups gave 1,313 and 1,113, so the difference from 0.4.3 may be noise. Copying 100,000
retained requests to two empty stores took 6.1 s, and each takes 778 bytes without its prompt.

With 100,000 retained requests, an idle simulated node among 64 uses 0.8% of a core. Among 9 it uses 8.9%, and among 3,
18%, presumably because a simulated disk copies its whole database at each commit. A real idle node among 3, with 20,000
requests, uses 1.1%.

## A crash during a restart needed an operator

With three nodes, SIGTERM shrank every view to two members. If one of those crashed before the restarted node had rejoined,
14 of 44 requests got 503 although two intact stores ran. Release 0.4.3 served them.

| Option | Result |
|---|---|
| SIGTERM never changes a view | Not built: two spot terminations in turn would need `forget`. |
| The store stays a member whenever the others are a majority | Not built: a view of five with two absent members survives no crash, and one of three survives one. |
| It stays only if no store can replace it and all other members can write | Chosen. It survives every loss that the smaller view survives. |

Two nodes that stop together could each count on the other, so each first asks the members for their status again. With two nodes,
SIGTERM still leaves a view of one, and the loss of that disk needs `forget`.

## A DELETE missed its key's run in another group

A key ran once on each side of a partition, and the client deleted the id that it knew. After the heal, its retry got the other
run's answer in 12 of 12 cases, and that run stayed on five disks. The DELETE had reached only the groups that answered.

A deleted tombstone now wins a key's lookup, and members erase the other run in the background. They start from their deleted
keys, which are rare, and only in shards with several groups. Starting from the rows of the newer group would repeat a read of
every request of the partition until it expires.

## Faults found in a review

Each has a test in `tests/request_log/test_long_outages.py` that failed before its fix.

- **A replaced member of two served a deleted answer.** One decided reply sufficed in a view of two, because both members
  take part in its change. An empty store at a member's address breaks that premise: the member can return with its
  marker, unsealed. It now withholds decided rows until its process has received the other member's views. The cost is a
  503 for a survivor that restarts alone, which cannot tell the two cases apart.
- **A proposed outcome fell below the horizon.** After an outage longer than its lifetime, `retention_s` and the margin,
  the next view staged a value that no store would record as decided. The row kept its content and stayed unfinished. A
  view change now omits it, as it does a decided row of that age.
- **Forgetting every member forked the group.** The quorum was empty, so only the delay between proposers kept them
  apart. At 300 ms round trips, three nodes reported 19 to 31 forked groups in total, with the same addresses on both
  sides. All planned members now vote instead.
- **A recovery ignored staged rows.** See [the model](request-log-model.md#the-request-that-disaster-lost).

## Fault gaps against 0.4.3, and a second loss before the repair

`benchmarks/targets.py entry-kill kill --seed 4711` on 32 cores, alternating 1249c53 and 42d8894. The host stole much CPU time in
the first pair.

| p99 gap in ms | 0.4.3 | Groups |
|---|---|---|
| `entry-kill` | 1,077; 470; 334 | 2,849; 431; 366 |
| `kill` | 449; 235; 177 | 522; 281; 222 |

The `kill` gap was longer in every pair, and has not been traced. The ranges overlap.

In the first `entry-kill` run, `durability` did not pass. On 7 cores that recurred, with no violation: 81 of 243 requests were 503
at the end. The first replacement took 4.7 s to start, and the next kill came 1.7 s later, when 32 groups had changed their view.
The others had then lost two of three disks, which needs `forget`. Release 0.4.3 passes there, because one disk may answer. A
shorter repair would narrow this window, and five entry nodes close it.

That verdict is `untested`, and no promise is broken. The schedule counts its 5 s for the repair from the replacement's spawn, so a slow
start uses them up. With the second disk destroyed on purpose as the first replacement started, 256 of 378 accepted requests got 503. After
`forget`, all 378 had their streamed outcome and text.

## What the repair waited for

`benchmarks/request_log_repair.py` replaces one of three stores, with 512 ended and 128 running requests in 64 groups.

| Wait | Change |
|---|---|
| A proposer sealed 8 groups at a time, and a store fetched for 4 | No limit on groups. 8 MiB may be in flight, and a sealed group's fetch waits for no other. |
| Each running prompt crossed three links while its group was sealed, and was written twice on every member | It is copied before the seal, and only to a store that lacks it. Votes and staged rows refer to it by key and nonce. |
| The new store's two bulk connections were opened one after the other, in three round trips each | Both open at the first contact. |
| The second member started its own change after 1 s, and duelled with the first | That delay includes the round trips. |

| Simulated, 400 ms and 64 Mbit/s: repair; longest read | Prompts of 4 KiB | Of 256 KiB, whose copy takes 4.3 s |
|---|---|---|
| 38c6a48 | 16.5; 3.4 s | 19.5; 6.4 s |
| The first two changes | 6.4; 3.3 s | 10.4; 4.4 s |
| All four | 3.9; 3.4 s | 7.2; 3.9 s |

What remains is the copy and nine or ten round trips, five of them sealed. Digests in the votes would save two while no request ends, and about one
under load, and were not built.

On real processes whose event loops are never idle (`processes --busy`), alternating: 1.25, 1.26 and 1.25 s before, and 0.54, 0.49 and 0.52 s
after. The longest read was 0.23 to 0.30 s in both. In one pair of `entry-kill` runs with 5 pipelines on 3 saturated cores, the last repair
ended 5.7 s after the replacement's start before, and 0.43 s after. In a pair with 8 pipelines it was 1.7 s before, and 2.9 s after, of which
2.35 s preceded the first change, and were not traced.

**No repair can close the window.** In both pairs a replacement needed 6 to 23 s to start, and `entry-kill` killed
the next node within 0.3 s of that. Both versions then need `forget`. Shrinking to two members 3 s after a death would pass,
because the harness replaces a node at its address. It was rejected: rented machines return at new addresses, where it gains nothing,
and a view of two is blocked if its other member dies during a restart.

On 480 machines, a stream's end came 3.3 s after its last token. One cause, reproduced in the simulator: a call that met a sealed view waited
for a silent member, although the others had refused it and the next view was known. It now ends at either event. An end still
waits for the seal, and the seal for every new member, up to the 2 s after which that one counts as silent.

With views that age after 5 s, seed 1000001 left a group of two sealed for 18 s after its partition had healed. Each reconnection forgot the
promise of the failed change, and waited for its proposer again. A member now remembers it.

## Full disks

- **A full disk blocked its own view change,** in two ways. Tombstones could use all the reserve that a view change may use, and only
  a view change drops them. It now has an eighth of its own. And staging duplicated every running prompt, so one that exceeded the
  reserve left its group sealed: it could neither end nor be deleted. Staged rows now have no prompt. Tests: `test_full_disks.py`.
- **`status` was healthy with no free byte,** in 2 of 9 runs. No write had failed: rows reused free pages, and the write-ahead log its
  own blocks. A store is now full once that log has less room than the reserve. 0 of 9 runs were healthy then.

## CPU time of a request

Without batching, which is the usual case at 20 requests a second, a keyed request costs each member four commits and about 4.8 ms on a virtual
machine. In a profile, 54% was the interpreter, spread thinly, 20% the kernel and 9% SQLite, so only the number of steps matters.
`benchmarks/request_log.py accept-idempotent --client-count 1 --pause-ms 10`, alternating on a loaded host:

| | A member's µs for each request |
|---|---|
| Four commits | 4,883; 4,601; 4,883 |
| The decision shares the next commit | 4,381; 4,667; 4,147 |
| It is also a message without a reply | 4,041; 4,205; 4,513. Within the noise, so not kept. |

An earlier series gave 5,702; 5,184; 5,399 against 4,453; 4,700; 4,748 for the first two. Writing to only a majority would save two fifths in a
group of five, but every request would then wait for the slowest of three chosen members, and not for the third fastest of five.

## One key ran twice in a new shard

A shard's first group is created at its first use, from the stores that the node reaches. With a firewall between two other nodes, two
nodes that reached each other derived different groups, and a key that both received at once ran in each: 22 of 50 keys in the simulator.
A node now chooses the group again after its prepare round. By then it has the other's announcement, unless their link is much slower
than that round. None of 50 ran twice. Creating all 64 groups at the start would have the same race while nodes join.

## A retry on the smaller side ran its key again

In 0.4.3, the accepting node always held the request, and a retry asked every store that it reached. With groups, a retry whose group had no majority was accepted in a new
group, even beside members that had the request, and even on the node that was running it. That concerned every retry without `X-Request-Digest`, as of a non-streaming call.

Such a retry now asks the members that answer. If one has a driver's report of the acceptance, or the ended row, the retry continues that id as a resume with its
prompt does. This costs each new key on the smaller side two more round trips. Tests: `test_minority_retries.py`.

| Rejected evidence | Why |
|---|---|
| A running row on two stores | It may be a failed write, which the majority's next view drops. The client would have had 200 for a lost request. |
| A tombstone, as a reason for 404 | Built first. In seed 1000002 a DELETE got 503 and reached one member, and the majority later served the request. It is 503 now. |
| Any row, as a reason for 503 | A prompt whose first attempt met the partition could not be accepted until the heal. |

A retry that reaches no member still runs again once its request has ended, also on the node that ran it, because that node keeps nothing. With three of nine nodes cut off, that is 5% of the groups. Keeping
a copy there would add a store that every DELETE must find.

## Three known issues that no small rule fixes

- **Two nodes, SIGTERM of one, and then the loss of the other's disk.** The returning store cannot know whether the other one acknowledged a DELETE alone, or added a third store. If it stayed a member
  instead, no request could end while it is stopped, and a replacement at a new address would need `forget`.
- **A group that a cut-off node created, and whose other members were drained.** Nodes derive equal first views, so the others may have accepted requests in it. Their empty successors look like two lost disks.
- **A keyed prompt that runs after its 503.** The proposer cannot tell a lost write from a late acknowledgement. Failing the request instead would fail its retry.
