# Indexes, digests and triggers have no checksum

Rows have checksums, so a row that is returned is right. Four bugs showed the gap: a damaged index or digest *omits* a row,
and nothing is read that could fail. The store then answered "absent" as a proven member, or made an incomplete copy.

## Confirming an absence

| Option | Verdict |
|---|---|
| Only the periodic pass | Wrong answers until the pass arrives: an hour for a million rows. It stays, for entries that nobody reads. |
| Check the two neighbours of a missing key against their rows | No format change, and it finds any damaged value. It misses a lost entry, as after a flipped cell count or a lost page write, and reads two cold table pages. Not built. |
| Scan the group in `registers_by_expiry` | 0.14 µs for each of the group's rows, on every new prompt. Used only for votes and imports. |
| A filter in memory | Needs a scan at each start, and state beside the transactions. Not built. |
| A second index | Chosen. `registers_by_key_only` confirms a lookup that finds nothing, and the partial `registers_undecided` confirms each list of unfinished rows. |

Decided rows already had two structures, the expiry index and the digests, which now check each other.

A difference is damage at once, without the confirmation that SQLite's own errors need: both sides were read. The store
becomes unproven, as for a damaged row, although its rows are intact. That needs no new state, and costs 503s only while
another member is down.

## Repair

It scans the table for damaged rows, restores the definitions, and rebuilds only the indexes that `integrity_check` names,
because the write-ahead log needs room for each. On a real tmpfs, with one damaged entry:

| Disk | Rows | Result |
|---|---|---|
| 32 or 64 MiB, filled by the log | 16,800 and 184,000 | Repaired |
| 32 or 128 MiB, the remainder filled by another file | 16,600 and 64,200 | Repaired, with the reserve |
| 64 MiB, the same | 184,200 | The index exceeds the reserve. The store stays blocked, and repairs itself once space is freed. |

A reset would end the last case, but it would set intact rows aside without room to salvage them, so it was not chosen.

## Results

The first version passed its examples and failed random flips twice; see the bugs
[damaged-index-revives-delete](bugs/damaged-index-revives-delete.md) and
[damaged-digest-loses-answers](bugs/damaged-digest-loses-answers.md). A flipped row id can still change the size in a
summary, which only plans the batches.

Alternating with 1302e034, on three cores of a host at load average 30:

| | Before | After |
|---|---|---|
| `request_log.py accept`, requests/s | 1,117, 1,152, 1,080 | 1,133, 1,216, 1,075 |
| CPU of each other member for a request | 363, 345, 367 µs | 374, 359, 400 µs |
| `accept-idempotent`, requests/s | 906, 979, 902 | 1,050, 973, 1,007 |
| CPU of each other member for a request | 442, 425, 440 µs | 418, 463, 449 µs |
| `request_log_repair.py processes --busy` | 0.35, 0.33, 0.33 s | 0.35, 0.35, 0.35 s |

With 200,000 rows in one group, as in a log of 12.8 million: a vote's count takes 27 ms, the periodic check of the group's
digests 330 ms in one transaction, and a page of the periodic pass 10 ms. The new indexes take 34 bytes for each row.

## Not covered

- The table of formats 1 to 3 gets no second index. Its indexes are checked at each start and in the periodic pass, so damage
  that arises during the import can hide this store's copy until that pass.
- A lost write of a table page that leaves the indexes consistent is an old disk, which no local check can find.
