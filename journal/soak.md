# One hour of churn

The question was whether memory, sockets, member records and the request log level off.

`benchmarks/soak.py` runs 3 pipelines of 8 stages and 3 entry nodes on about 2 cores: 45 `multi-turn` streams, 1 KiB
activations, doubled delays and `retention_s = 300`. About every 16 s it kills, drains or pauses a node, and after 1 to 11 s
replaces or resumes it. An entry node returns with an empty disk. The load is at the admission limit, so new requests are
refused while a pipeline is down. The 32-core machine had unrelated work.

Eight stages and one entry node are never replaced. The tables hold the highest sample among them in each interval.

## First run: the entry node leaked

On `17a6d13`:

| Up to minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| Entry RSS, MiB | 91.0 | 95.6 | 102.9 | 110.0 | 112.8 | 119.3 | 123.1 |
| Stage RSS, MiB | 126 | 130 | 138 | 141 | 141 | 141 | 141 |
| Load average (mean) | 103 | 77 | 93 | 80 | 65 | 40 | 38 |

After 217 faults, all 3,560 accepted streams (887,079 tokens) had completed and equalled the reference.
There were 0 false deaths, and 5,761 requests were refused with 429.

RSS rose in steps at entry node replacements, so the first guess was allocator fragmentation from synchronization. But
in a short reproduction, one forced garbage collection freed 4 MiB by finding only 596 objects. A census with
`gc.DEBUG_SAVEALL` showed two reference cycles:

- A `Driver` and its `Generation`, which held the prompt of every finished request (`b29bc59`).
- A failed call's future, exception and frame, which held the call's message.

CPython schedules a full collection by the number of container objects, not by their size. A prompt is one list, so the
reproduction ran for 75 s under load without one. With both cycles broken, the unreachable objects after two entry node
replacements fell from 2,831 to 16.

## Second run

On `45b9966` with those two fixes:

| Up to minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| Entry RSS, MiB | 82.3 | 85.5 | 88.1 | 89.2 | 89.8 | 91.0 | 91.8 |
| Stage RSS, MiB | 127 | 133 | 135 | 137 | 138 | 138 | 138 |
| KV blocks of a stage | 13,321 | 13,714 | 14,011 | 14,595 | 15,851 | 14,535 | 14,481 |
| Entry sockets | 41 | 49 | 50 | 48 | 46 | 54 | 51 |
| Stage sockets | 36 | 36 | 37 | 37 | 37 | 37 | 37 |
| Live member records | 27 | 27 | 27 | 27 | 27 | 27 | 27 |
| Tombstones | 13 | 27 | 53 | 58 | 59 | 66 | 69 |
| Request log with its WAL, MiB | 18.2 | 19.7 | 20.6 | 20.9 | 21.0 | 21.0 | 21.2 |
| Load average (mean) | 92 | 67 | 61 | 43 | 37 | 32 | 8 |

After 217 faults, all 3,552 accepted streams (893,040 tokens) had completed and equalled the reference.
There were 0 false deaths, and 5,295 requests were refused with 429.
In both runs `durability`, `output`, `epochs` and `resume` passed, and nothing tested `refusal`.

Sockets, the request log and stage RSS level off. Two figures are not flat, and their causes were not isolated:

- Entry RSS rose by 2.6 MiB in the second half hour, against 13.1 MiB in the first run. The router's prefix index, which is
  bounded at 50,000 entries, was not yet full.
- The entry node held 54 or 55 tombstones once their retention of 20 minutes had passed, but stages went from 54 to between
  61 and 69 and were still rising. The count is nearly equal within a pipeline. The likely cause is that wiring messages carry the
  records of dead claimants with no age, so a recipient stores them as new. `max_tombstone_count` (4,096) bounds the growth.

## The two causes

- **Tombstones.** A stage stored a dead claimant from a wiring message for 10 more minutes, and passed it on to the next
  replacement, which did the same. Ignoring such records would let a late `alive` revive the member. Instead a sender now
  omits a tombstone that is older than 10 minutes or whose age is unknown, as anti-entropy's recipients already did.
- **Entry RSS.** The guess was the prefix index, but `tracemalloc` showed it growing by only 40 KB in 8 minutes.
  `sqlite3_memory_used` rose to 8.4 MiB for a database of 2.4 MiB. Each batch size is its own `REPLACE` statement, Python
  caches 128 statements, and each keeps a copy of its last rows. Every entry node replacement added batch sizes. The cache
  now holds 16. The cost of the further statement compilations was not measured.

## Third run

On `0025b40`, on 8 shared cores, with a thread in the entry node that sampled its allocators:

| Up to minute | 5 | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|---|
| Entry RSS, MiB | 84.0 | 86.1 | 86.6 | 87.1 | 87.5 | 87.6 | 88.1 |
| Its `malloc` heap in use, MiB (10-minute mean) | | 19.8 | 21.7 | 21.6 | 21.9 | 21.9 | 21.7 |
| Its `malloc` heap free, MiB (10-minute mean) | | 2.9 | 3.9 | 4.3 | 4.3 | 4.6 | 4.9 |
| Stage RSS, MiB | 127 | 130 | 135 | 135 | 139 | 139 | 139 |
| Entry sockets | 46 | 49 | 47 | 50 | 50 | 49 | 50 |
| Stage sockets | 38 | 38 | 39 | 38 | 38 | 42 | 41 |
| Tombstones, on stages and on the entry node | 13 | 26 | 53 | 54 | 55 | 55 | 55 |
| Request log with its WAL, MiB | 18.4 | 20.0 | 20.9 | 20.9 | 20.9 | 20.9 | 20.9 |

After 217 faults, all 3,455 accepted streams (878,195 tokens) had completed and equalled the reference, and 4,283 requests
were refused with 429. Each of the 133 stage processes was wired within 6.0 s of its start.

Tombstones, sockets and the request log level off. The step in stage RSS came with the peak of 15,797 KV blocks. Entry RSS
still rose by 1.0 MiB in the second half hour. The heap in use is flat, and most of the rise is free space inside the heap.

## A steady load without faults

On 0.4.1, for 30 minutes: 3 entry nodes, 2 stages with `kv_budget_mib = 32` and the proxy, with `retention_s = 60` and a key with
limits. 72,000 operations each had a new user: streams, background and unstored requests, resumes, disconnects, cancels,
deletes, invalid bodies and unknown ids.

| Minute | 1 | 5 | 10 | 15 | 20 | 25 | 30 |
|---|---|---|---|---|---|---|---|
| Highest entry RSS, MiB | 81.8 | 86.7 | 91.2 | 96.9 | 97.1 | 97.2 | 97.2 |
| Highest stage RSS, MiB | 95.8 | 97.2 | 97.3 | 97.3 | 97.3 | 97.3 | 97.3 |
| Proxy RSS, MiB | 62.0 | 62.1 | 62.2 | 62.2 | 62.2 | 62.3 | 62.3 |

In a second run, a census of an entry node's containers found three that grew, all bounded: the prefix index (50,000), the cache
generations (4,096) and the recent failovers (4,096). The heap had one more step of 4 MiB after the index was full, probably
the resize of its table, and then stayed level. The earlier runs had too few requests to fill the index.
