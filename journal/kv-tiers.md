# Memory and disk for KV blocks

The prefix cache had 256 MiB, and a conversation of 110,000 tokens with rows of 8 KiB has 900 MB on each stage. So no turn
was cached. The synthetic default of 256 bytes hid that. All real runs below are single runs on 4 cores of a shared host, whose
load average was between 20 and 115, so their times are upper bounds.

## The memory budget

| Option | Result |
|---|---|
| Half of the machine for each stage | 480 stages on one host would claim 240 times its memory. |
| Grow until the available memory is low | N stages converge on N/(N+1) of it, and free slabs return to the kernel 10 to 20 s late. |
| Count the stages by their address | Wrong behind NAT, and for containers. |
| **Divide half among the stages with the same boot id or cgroup, and shrink under pressure** | Chosen. The ids travel in the member record. |

Stages of another cluster are not counted, and only the pressure rule covers them. The separate limit of the prefix cache is gone.

## Memory against disk

Simulated `agent`, 2 pipelines, 8 conversations and a budget of one context, so about four times as much state as memory,
with a loss every 15 s. Seeds 1 to 3:

| | Reusable tokens that were reused |
|---|---|
| Memory only | 11%, 5%, 3% |
| With the disk | 99.9%, 98.9%, 99.9% |

On real processes, with 6 conversations of 100,000 tokens and 1,100 MiB for each stage (4.3 times), three runs reused 98.6%,
99.7% and 85.7%, with a median first token of 2.2 to 5.0 s. The first two had the same seed. In the last, both holders of one
stage index were killed 16 s apart, and the later misses fit a restoration of 4.9 GB that had not finished. A budget
of one context also admits one such turn at a time, so 81 to 85% of the attempts got 429. Without faults, 400 MB came back
from the file in 0.7 to 1.5 s, probably from the page cache. With SmolLM2-135M, a turn from disk took 0.6 to 1.0 s against 5.6
to 7.0 s, and its text equalled the uncached one.

## Design

- **The disk is one more source of a fetch.** A stage asks itself as it asks a peer, so checksums, timeouts and the change of
  source exist once. It costs two more copies of each block in memory.
- **Writes run ahead of eviction,** from half of the budget on. A fetch evicts at the link's rate, which a disk may not follow.
  Writing only while the unwritten and pinned blocks exceed half was rejected on paper: clean conversations that cycle through
  the memory then push out an unwritten one.
- **An eviction also writes,** within 16 MiB of queue. Without that, a stage whose own blocks fill its budget dropped each
  block of a copy on arrival, and a failover replayed 2,000 of 4,300 positions.
- **Each block has its own key,** so erasure is the deletion of an index entry, even while the disk hangs.

## What failed

| Symptom | Cause | Change |
|---|---|---|
| A killed stage was declared dead after 1.4 to 7 s, and hedges noticed it before any reset. | Linux closed the file before the sockets, and freeing 3 GiB took 0.2 to 0.5 s. `O_DIRECT` (0.4 to 0.5 s, at a third of the write rate) and `POSIX_FADV_DONTNEED` did not help. | The file is opened before any socket: 1 ms in the same experiment, and deaths after 1.0 s again. This relies on the kernel's order of closing. |
| 2,060 MiB resident under a budget of 1,100 | A replay beside surviving blocks held each block twice. The first guess, references from closed sequences, changed nothing. | The block store adopts the new buffer: 1,281 MiB. |
| After one damaged block, the next turn missed again. | The later damaged blocks still counted as written. | A failed read erases the rest of its fetch. |
| The first tests spilled almost nothing. | With rows of 256 bytes, an index entry is a seventh of its block, and the index is limited. | None. A disk gains little for such rows. |

## Four times as much state as memory, with a loss every 15 s

Two pipelines of two stages, 6 conversations of 100,000 tokens, 1,100 MiB each, and six kills: three more runs on 4 shared
cores reused 79.9%, 87.5% and 88.1%. Later turns' first token had a median of 3.7 to 6.1 s.

- The second run missed twice before any fault. Each stage counted the other stages' files as foreign, so four of them got 36%
  of the free space, which was less than their state. They now get half. The third run had a fixed size, and missed only after faults.
- Those misses followed the loss of both holders of one stage index, 16 s apart, and most found a partial copy. A stage's 4.9 GB need
  410 MB/s to be restored in that time, and one fetch from disk alone ran at 400 to 550 MB/s. So this cluster, in which each
  fault takes a quarter of all stages, is at the limit of its cores. A larger one did not fit the host's disk.

### A second cause: restored copies outran the disk

A later run missed while only one holder of an index had been lost, so the explanation above was incomplete. A log of each copy showed that restored
ones arrived without 2 to 550 of their 6,400 blocks although the disk had room: the link was faster than the writes, and an eviction drops a block
when the queue is full. Such a copy counted as refused, and was never repeated. Others lost blocks after their confirmation, when the next one evicted them.

| Change | Conversations of 4 that miss in `test_copies_are_restored_over_a_link_that_is_faster_than_the_disk` |
|---|---|
| None | 2 and 3, in the two cases without pinned blocks |
| Only repeating an incomplete copy | The same |
| Only answering a copy once it is written, or after 5 s | None in those, and 4 if a running request pins most of the memory |
| Both, repeating while the stored prefix grows | 1 in the last case, because a round can fill later gaps and lose the same first block |
| **Both, repeating while the number of missing blocks falls** | None |

Real processes on 5 cores, as above with activations of 16 KiB and 7,500 MiB of disk, seeds 1 to 3 in alternation. "After" also has the changes to the moves of inputs.

| | Before | After |
|---|---|---|
| Reusable tokens that were reused | 95.3, 96.3, 98.2% | 100.0, 100.0, 98.9% |
| Later turns' first token: p50; maximum (s) | 2.7, 1.8, 3.1; 7.6, 9.1, 8.4 | 2.3, 2.1, 3.3; 10.0, 7.1, 12.1 |

The earlier 80 to 88% did not recur with either version on these cores. With 5,600 MiB, the disks filled and also evicted conversations: two runs
without the change reused 92.6 and 99.5%.
