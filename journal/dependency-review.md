# Review against the invariants and the dependencies

The source was read against the invariants and against the behaviour of SQLite, asyncio, uvloop, aiohttp, AES-GCM and
the `openai` SDK. Durations are from the simulator. The seeded runs had found none of these faults: their clusters are
small, their disks are in memory, and all of their nodes run one model.

## The first pipeline to recover received every stream

With 8 pipelines and 120 streams of 1,000 prompt tokens, the entry nodes were cut off for 14 s. After the heal, each
entry node routed all of its paused streams at the first ready status. An attempt moved only after a token, so the queue
stayed where it was.

| Replays without cached blocks, for each entry node and pipeline | The last stream resumed after |
|---|---|
| No limit | 95 s |
| 4,096 positions, refilled every 250 ms | 19.5 to 20.9 s |
| 1,024 positions, refilled when a replay ends | 5.8 to 5.9 s |

The first guess, 4,096, gave too many streams to foreign pipelines in the seconds before their own returned.

## A stream that waited for KV capacity did not move

With room for 16 sequences on each of two pipelines and 30 streams, one pipeline failed and was repaired. Streams stayed
queued for 37 s beside it. Applying the slow-pipeline rule before the first token gave 47 s. Moving an attempt after 8 s
without a token gave less than 10 s (d57b3e1). That rule was removed again, because the first stage's preemption passes
the same test.

## A slow model was treated as a missing stage

An attempt counted as advancing for 2 s after any output. With `prefill_delay_ms = 400`, two requests on healthy
pipelines made 148 attempts and ended with `stage_unavailable`. Heartbeats now report a running forward pass, and the
same requests complete in two attempts.

## A request log that filled its filesystem never recovered

SQLite reuses its write-ahead log only after a complete checkpoint, and a checkpoint must extend the database file. On a
100 MB tmpfs, no transaction succeeded after 19,664 requests, not even the deletion of expired ones. The existing test
used `max_page_count`, which does not limit the write-ahead log. The database now stops growing while room remains, at
16,800 requests on that filesystem, and recovers after each expiry.

`secure_delete` is a build option of SQLite, so expired prompts could remain in free pages. Enabling it made a deletion
of 256 rows overflow the reserve of an 8 MiB filesystem. Deletions are therefore limited by bytes too.

## Smaller faults

| Fault | Cause | Fix |
|---|---|---|
| Wrong text after a model change | The log holds token ids, and any entry node decoded them with its own tokenizer. | 503 `model_mismatch`. |
| A crash ended an HTTP/1.0 stream like a complete one | The kernel closes a dead process's sockets normally, and the SDK does not require `[DONE]`. | `SO_LINGER` of 0 during the response. |
| A lease could outlast a suspension of the machine (by reading, not reproduced) | Linux's `CLOCK_MONOTONIC` stops. | `CLOCK_BOOTTIME`, at 66 ns instead of 69 ns for each reading. |
| `--data-dir` on a shared directory locked out its other users | An unconditional `chmod`. | Only a directory with no other content is changed. |
| `bench`, `chaos` and `--help` failed with the lowest allowed versions | typer 0.15. | `typer>=0.20`. |

## No mismatch found

- SQLite: the fsync of a commit that changes nothing, and the fsync of the data directory and its parents.
- uvloop: no written buffer is reused, and each shared receive buffer is consumed inside its callback.
- AES-GCM: no nonce repeats under one key, and keys change before the data limit.
- aiohttp: a disconnect cancels only the handler, and a slow reader has a bounded buffer.
