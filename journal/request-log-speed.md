# The cost of the request log

Its protocol is superseded by [request-log-groups.md](request-log-groups.md).

## Problem

One entry node must accept 1,000 prompts/s, stream 30,000 tokens/s, and stay fast with a million retained requests.
All figures come from `benchmarks/request_log.py`: three processes, real sockets and fsyncs, 1,000-token prompts, no
HTTP and no pipelines. The 32-core host was overloaded by other work (load average 27 to 160), so tails are pessimistic.

## Acceptance: batch by store

The first version (commit ab1153d) sent one call for each request and store. Its profile had no single hot spot: a
request cost 6 frames and 7 tasks. Writes and lookups for one store now share a frame, a task and an SQL statement, and
wait at most 4 ms for each other, only while an earlier batch is in flight. Three alternating runs with 64 clients:

| | Accepted/s | CPU µs per request | With an idempotency key: accepted/s | CPU µs |
|---|---|---|---|---|
| One call each | 987, 1,128, 1,015 | 963 to 1,143 | 730, 758, 675 | 1,320 to 1,474 |
| Batched | 2,780, 2,749, 2,540 | 364 to 409 | 2,260, 2,146, 1,818 | 446 to 496 |

An idempotency key costs a lookup on every store before the write.

## Tokens

At 30,000 tokens/s over 900 streams a token costs 7.3 to 8.1 µs, a quarter of a core. That includes the detokenizer, a
reading cursor, the batches for two peers, the checkpoint and the benchmark's own loop. All streams' tokens go to disk
as one value each second, because the disk thread would wait for the GIL after each of 900 row updates.

Inlining the subscriber loop and adding a one-token path to the cursor gave 7.7, 7.1 and 7.1 µs against 7.3, 7.9 and
7.4. That is within the noise, so neither was kept. The event loop's p99 lag was 4 to 11 ms in these runs.

## Retained requests

One run for each size.

| Retained | Restart | Status p50 / p99 | Resume p50 | 404 p50 | RSS | Copying all to two empty stores |
|---|---|---|---|---|---|---|
| 50,000 | 28 ms | 1.7 / 5.6 ms | 1.8 ms | 1.2 ms | 90 MiB | 14 s |
| 1,000,000 | 28 ms | 2.0 / 4.7 ms | 2.0 ms | 1.8 ms | 91 MiB | 346 s |

A store fetches about 3,000 requests/s, so a drain finishes within its 20 s only up to about 60,000 requests for each
receiving store. Beyond that, the other holders finish the repair.

## The disk thread starved for the GIL

On 480 machines, four entry nodes were killed 8 s apart. Streams on a live node then paused for up to 23 s, and 481 requests were open at the end.
The same happened after a partition's heal. The first guess was the network, whose tunnels can delay a first packet, but a UDP probe beside the load had
a p99 under 70 ms. The view changes fell from seven to one a second as the event loops filled their cores.

The disk thread releases the GIL in every SQLite call, and Python 3.11 does so for every column of a row. To get it back, a thread waits one switch
interval, 5 ms by default, and only then asks the holder to yield. An event loop that releases and retakes the GIL more often restarts that wait each
time. A thread that repeats a transaction of five statements in memory, beside a saturated uvloop, one run of 1.5 s each:

| Switch interval | Transactions/s, loop iterations of 1 ms | Of 10 ms |
|---|---|---|
| 5 ms | 0.7 | 553 |
| 1 ms | 1,630 | 176 |
| 0.2 ms | 1,975 | 3,063 |
| 0.05 ms | 4,261 | 4,043 |

The entry process now runs at 0.2 ms. That replaced the key reload's own temporary interval. At 0.05 ms the loop lost a further fifth of its work in the
first column. On 135 machines with the same entry load, one run each, the four kills gave:

| | Fault gap, p99 | Open at the end | Cores of all entry processes before the kills |
|---|---|---|---|
| bbbe7c7 | Over 7 s | 81 | 4.9 |
| With 0.2 ms alone | 6.8 s | 4 | 5.2 |
| With fewer concurrent view changes and resumes that skip the read (5b25e34) as well | 1.8 s | 0 | 5.0 to 5.8 |

So the interval ends the starvation, but the repair's own work was the larger cause. A separate process for the disk would remove the lock, and was not built.
