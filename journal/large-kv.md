# Large KV rows

`python benchmarks/fault_gap.py large-kv --fault-count 4` had a fault gap of 16.7 s and broke the resume promise. The
target is 1.5 times the `kill` gap, so 330 to 420 ms. With about 45 touched streams, the gap is the run's longest wait.

## What the case demands

45 streams hold about 3.8 GiB on each stage index. A kill comes every 9 s, and its pipeline returns after about 7 s. By
then nearly every stream has its standby on the only other pipeline. The next kill can therefore put 42 streams on one
pipeline, whose token time alone is 210 ms, or 336 ms while an interrupted prompt has its share. Each of its stages must
then copy about 3.3 GiB before the following kill. With 256 B rows, the same schedule gave 355 ms (e3f2e27, seed 11) and
249 and 263 ms (newer code, seeds 12 and 11), on 6 cores.

On these virtual machines, memory that the host has reclaimed ("cold") costs 4 to 8 s per GiB at its first write.
Otherwise a GiB costs 0.65 s in 4 KiB pages and 0.1 s in huge pages. The cluster peaks at 88 to 94 GiB.

## Results

Every run on an otherwise idle 32-core machine. Only a machine's first run has cold memory. Every stream matched the
reference.

| Code | Seed | Memory | Gap | Longest wait in a recovery | Tokens/s | Promises |
|---|---|---|---|---|---|---|
| e3f2e27 | 11 | warm | 16,420 ms | 16,420 ms | 174 | `resume` broken |
| e3f2e27 | 13 | warm | 27,324 ms | 27,324 ms | 206 | hold |
| Causes 1 to 6 | 11 | cold | 713 ms | 713 ms | 233 | hold |
| Causes 1 to 6 | 12 | warm | 615 ms | 615 ms | 339 | hold |
| And 7 (e906f5a) | 11 | cold | 1,244 ms | 1,244 ms | 231 | hold |
| And 7 (e906f5a) | 12 | warm | 300 ms | 300 ms | 346 | hold |
| And 8, 9 | 11 | cold | 421 ms | 267 ms | 254 | hold |
| And 8, 9 | 11 | warm | 914 ms; the next stream had 403 ms | 914 ms | 325 | hold |
| And 8, 9 | 13 | warm | 337 ms | 237 ms | 352 | hold |
| And 10 (199754e) | 11 | cold | 407 ms | 334 ms | 254 | hold |

The two e3f2e27 runs alternated with the three that include causes 8 and 9. The newer code also has the admission and
frame buffer changes of the same day.

## Causes

Most diagnosis used pipelines of 2 or 3 stages on 6 shared cores with cold memory, which keeps each stage's load.
Causes 1 to 5 were fixed together (3 stages: 25,967 to 1,294 ms), so each row gives the quantity that it alone changes.
All are single runs.

| | Cause | Change | Before | After |
|---|---|---|---|---|
| 1 | Linux frees a killed process's pages before it closes its sockets, so hedges noticed kills before any reset. | Blocks live in huge pages, which two threads fault in. | Failover 0.3 to 0.5 s after the kill; 105 hedges | Within 0.1 s; no hedge |
| 2 | A broken pipeline kept its blocks for 120 s, and eviction took the newest copies first. | The new holder releases them. Eviction takes the least recently extended request. | 1.7 to 3.4 GiB left on a broken pipeline | 0.3 GiB, mostly prefix cache |
| 3 | Unused reservations evicted copies, and 45 streams need more than the 4 GiB default. | Only stored blocks count. The limit is a quarter of the memory, from 4 to 8 GiB. | Budget full from the first kill on | Peak of 4.2 GiB |
| 4 | All copies advanced in turn, so none was complete until all were. Blocks were encoded in MessagePack. | Shortest copy first, as a payload, every 1 ms. | 280 MiB/s | 400 to 485 MiB/s |
| 5 | A restore hashed every row, at 50 to 100 ms per GiB. | `import_block` extends the digest when a copy arrives. | About 5 ms per stream (computed) | 0.06 ms |
| 6 | Streams moved off a crowded pipeline before their copy was complete. | Heartbeats list incomplete copies, and moves wait. | Moves of 820 to 1,294 ms | None among the 14 longest waits |
| 7 | Busy CPUs inflated round trips, copies were striped, and one early block broke the digest chain. | Early blocks are imported again in order. One lane per 30 ms, not 5 ms. | 35 of 225 restores over 1 ms | 4 of 483 |
| 8 | A kill during a change of standby forced a fetch. | Recovery uses the former standby until the new copy is complete. | Slowest resume 1,152 ms | With 9: under 267 ms |
| 9 | Replayed chunks waited behind copies on every stage. | Large copies pause during replays. | Not measured alone | |
| 10 | The flush timer limited the copy rate. The 914 ms stream had 4,300 positions, so it was copied last. | 2 MiB per flush, not 1. | Median 420 MiB/s | 643 MiB/s; decode stays near 170 tokens/s |

## Wrong guesses and failures

- Rows were not stored twice: the cache and the block store already shared them. Late standbys were not the cause either.
- Huge pages do not make cold memory cheaper. In a microbenchmark they looked six times slower than small pages, which
  probably came from fragments that the host had not reclaimed.
- Delaying every copy by 0.5 s after a failover did not resolve: 431 and 535 ms, against 449 and 1,302 ms. The last was a
  move in the same check as its change of standby, before any status could list the copy.
- Flushing with no timer gave 383 MiB/s in one run, no better than with it.
- Faulting in the whole budget at start, as GPU servers do, was not built: 8 idle stages on one machine would take
  32 to 64 GiB.

## Open

- The remaining 340 to 420 ms are ordinary token times on a crowded pipeline, not recoveries. Spreading standbys again
  when a pipeline returns would reduce the crowding, at the cost of more copies.
- With cold memory and under one core per stage, copies run at about 200 MiB/s and are incomplete at the next kill. Two
  of the nine runs with 3 stages on 6 shared cores had gaps of 2.6 and 9.6 s for that reason. No promise broke.
