# Request log format 2: fsyncs, clocks, checksums and erasure

Its clocks and repairs are superseded by [request-log-groups.md](request-log-groups.md).

Format 2 came with the commit "Introduce request log format version 2". It only adds columns, so the migration rewrites
no row.

## Failed fsync

Expiry committed without an fsync. If the next fsync failed, Linux dropped those pages, and recovery stopped at them.

- Considered: checkpoint after each error. A checkpoint does not verify frames, so it could copy evicted pages' old
  bytes into the database. Reopening has the same flaw, because closing checkpoints.
- Chosen: fsync every commit that changes something. A failed fsync then touches only the failed transaction's frames,
  which the next commit overwrites. It costs one fsync a second while rows expire.
- A process killed between write and fsync still leaves unsynced frames, so the probe truncates the log first.
- The simulated disk drops pages in that way. No real device was made to fail.

## Clocks

A copy carries the age of its outcome, and each store keeps `finished_at` by its own clock, which is monotonic during a
run. Wrong guess: that this was enough. Seeded clock steps showed stores that booted 2 h ahead, expired their rows and
never fetched them again, because their cursors were past them. A store with a long apparent downtime now reads the
feeds from the start.

## Checksums

Repair replaces `holders` in 256 rows with one statement, so the checksum is a sum of two hashes, and that statement
adds the difference. A flip in an indexed column makes SQLite refuse to replace the row, so the probe runs `REINDEX`
after a corruption error.

1,500 single-bit flips in the used bytes of a real 12-row file, each followed by reads and rewrites: no wrong copy in
either of two runs. The first run had 36 tracebacks (schema text, index keys), which are now clear errors. In the second,
1,262 healed, 207 refused to open, 28 stayed partly unreadable, and 3 raised an `IntegrityError` that now counts as
corruption.

## Erasure

Wrong guess: `secure_delete` and a truncated write-ahead log remove a row's bytes. With 1,000 rows of mixed sizes erased
in random order, all 3 seeds left an erased row's text in the file: rebalancing leaves a moved cell's old bytes in the
page's unallocated space.

| Option | Verdict |
|---|---|
| `VACUUM` | Rewrites gigabytes for each delete. |
| Pad rows so that content is only in overflow pages | At least 4 KiB a row, and the migration must rebuild the table. |
| Zero the unallocated space of the leaf pages named in the log, at each checkpoint | Chosen. 0 of 60 seeds leave bytes. |

Tombstones kept for ever would grow without bound, and clients that always send `store: false` leave one for each
request (481 bytes). Both sides are bounded instead: a starting store discards unfinished rows older than a limit, and
tombstones last longer than that limit.

A restarted store used to serve its copies after 10 s without a peer. It now waits for one other holder, for finished
requests too, since it may have missed a delete. Requiring every store would make one dead node block all restarted ones
for an hour.

## Cost

`benchmarks/request_log.py`, alternating with d8d7149 on a shared host at load average 45:

| | d8d7149 | Format 2 |
|---|---|---|
| Accepted/s | 2,419, 2,431, 2,547 | 2,061, 1,459, 1,754 |
| CPU for each request | 316, 376, 291 µs | 440, 625, 497 µs |
| CPU for each token | 7.1, 6.4, 7.3 µs | 8.6, 8.1, 8.5 µs |

The figures include checksums, the scan at each checkpoint, logprobs and the `request_finished` event. Their shares were
not measured separately.

A second comparison, at a lower load, gave 2,458, 2,584 and 1,893 against 1,690, 1,485 and 1,254 accepted/s. The event loop
needs 80 to 100 µs more for each request, and the disk thread 70 µs more. The bytes written are equal. Removing the event,
the scan or the checksums in turn changed less than the noise between two runs. In isolation, for each request: a
protocol check in `OutputText` 13 µs, the event 7, decoding `is_stored` 7, the content hash 4, the checksums 2, and the scan 0.8 for each
page. These explain under a third, and no single cause was found, so nothing was changed.

## Power losses on real machines

The question for real machines: does every acknowledged acceptance, cancel, DELETE and outcome outlast the loss of all unsynced
writes, on one entry node, on a majority and on all? A killed process keeps the page cache, so one host cannot show a missing fsync.

Commit 10d3106 on 14 two-core machines: five entry nodes, one pipeline, 15 `chat` streams and `status_clients=12`. In 100 s, the power
of one entry node was cut, then of all, of three, and three more times of all, the last 6 s after the restart before it. Every restart but
one also lost `/dev/shm`, as a reboot does. The control preloads an `fsync` that does nothing, and has one loss of all.

| | Accepted background requests | At the end | `verify` |
|---|---|---|---|
| Default | 1,777 | 996 completed, 412 cancelled, 369 deleted. No answer ever contradicted an earlier one. | Passes |
| Without fsync | 626 | Every one is 503, and none is wrong | Durability is not shown |

Streams paused for at most 7.5 s, which includes up to 3 s without power and the start of the harness and the node. The cut drops whole
4 KiB blocks, so no torn page was tested.
