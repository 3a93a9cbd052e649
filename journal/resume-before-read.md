# A resume does not wait for the request log

## Problem

On 480 machines, the streams of a killed entry node continued after 0.3 s (p50), but the slowest after 0.9 s for a first kill, and after
6 to 13 s for later ones. The clients saw the reset within 0.1 s, and an attachment took 10 to 30 ms. All the rest preceded
`request_taken_over`. The resume waited for its majority read, and that for the disk threads and for the groups that the previous kill had sealed.

The read is there so that a cancelled or deleted request gets no further token.

## Options

| Option | Why not, or why |
|---|---|
| Start the attempt during the read, and withhold its tokens | It saves only the attachment. |
| Trust the cancel's announcement | It lasts 2 s, and a restart forgets it. |
| Answer reads in a sealed view | They would still wait for the disk thread. |
| **Members say from memory that the row has no outcome** (chosen) | It needs no new message, because the resume already queries their progress. |

A member says so only if its row has no proposed outcome, it is proven in an installed view, and it has accepted no successor of that
view. An outcome needs a majority of this view or of a successor, and so does the successor. A majority of such answers therefore shows that none
had been chosen. The node then rebuilds the record from the client's prompt. The read continues, and the end waits for it, so that is not provisional.

A resume by id has no prompt, and still waits for the read.

## A wrong guess

The first version gave the read 40 ms in eight polls, to save the tokenization. On 135 machines, the tail then lay on the slowest entry
nodes, whose event loops took about 70 ms for an iteration. There a wait costs its iterations and not its milliseconds, and takeovers also left in groups of three or four,
because they had 10 ms of each iteration. The polls are gone, and a backlog gets half of the loop's time.

The cost is one tokenization for most resumes, which was not measured with a real tokenizer. A long prompt's stops when the read ends.

## What each change gained

The p99 fault gap of `entry-kill` in milliseconds, from alternating runs on a shared host. In the first four rows, each iteration of the survivors' loops slept for 30 ms.

| Measurement | Before | After |
|---|---|---|
| 200 streams on 5 entry nodes: the read, against the first version | 877, 808, 862 | 890, 889, 951 |
| The same: the first version, against no polls and the longer slice | 890, 889, 951 | 569, 565, 576 |
| The longer slice alone, with 3 entry nodes | 735, 644 | 725, 640 |
| The same, if each takeover also sleeps for 3 ms | 1,357, 1,037, 1,383 | 940, 853, 854 |
| The first version, with 420 streams on 6 entry nodes and no sleep | 308, 336, 358 | 315, 413, 410 |
| Simulator: the next token, with the group sealed for 1 s | 1,010 | Under 150 |

Without slow disks or slow loops, nothing shows. These runs had 8 pipelines of 2 stages and 120 streams on 5 cores, and include the other changes since bbbe7c7:

| | Target | bbbe7c7 | After |
|---|---|---|---|
| `entry-kill` | 180 | 228, 570, 229 | 230, 183, 236 |
| `entry-silent-loss` | 350 | 236, 267, 252 | 245, 228, 403 |
| 900 streams resume on one node, without their digest | 1,000 | 2,088, 1,649, 2,244 | 2,670, 2,898, 1,901 |

- In the last row, the unchanged client's CPU time varied as much as the entry node's. The ratio of the two was 1.7 to 1.9 before, and 1.7 to 2.0 after.
  That row is one core's work, 1.5 to 2.7 ms for each resume, with a flat profile.
- A series of `entry-silent-loss` that shared its cores with a test suite gave 259, 4,983 and 3,185 before, and 2,776, 5,188 and 7,203 after.
  The load was not controlled. It showed that [a reset discarded a hedge](client-bugs.md#a-reset-of-the-original-connection-discarded-its-hedge), and was not repeated after that fix.
- A silent node is suspected after about 95 ms. A client with few streams there needs longer, because it waits for 1.5 token times.

On 135 machines, with the changes to view changes and to the switch interval, four kills gave p99 gaps of 1.01 and 0.83 s, against 1.19 s with 0.4.3.

## Takeovers without a fault

Those of the 480 machines came in two bursts. In each, one entry node's streams paused for 0.25 to 0.45 s, and some clients hedged as designed. In one
of them the machine answered UDP probes in time, so the process itself had stalled. Why was not traced.
