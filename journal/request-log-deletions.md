# Every place where the request log's protocol deletes a row

A store may delete a row only if it is held elsewhere, or erased. Paths are in `src/stagewire/entry/request_log/`. Damaged
files and the rows of formats 1 to 3 are not listed here.

| Place | What it deletes | Proof |
|---|---|---|
| `Acceptor.write_registers` | The previous row of a key | The same transaction writes its successor: a higher ballot, a decided value, or one that outranks it (`Value.merge`). |
| `Acceptor._merge_decided`, expiry | An answer's content | The group's time has passed its expiry. That time is a lower bound, only members advance it, and it is used only if it has the rows' `clock_id`. |
| `Acceptor._merge_decided`, staged rows | The staged and copied rows of a key | The same transaction writes the key's decided row. |
| `Acceptor.drop_old_rows`, and `load_registers`, which hides them | Decided rows below the horizon | They expired over `retention_s` + 1 hour earlier, on the clock of their segment. The view's `watermark_ms` covers those of its voters. |
| `Acceptor._install_staged_rows`, same clock | Undecided rows that are not staged | A proven majority was sealed, so the staged rows have every acknowledged write. The others are failed writes, or were decided. |
| The same, new clock | The same | They move to a segment in that transaction. The exception is a store whose rows are older than `complete_epoch`: a later view had every acknowledged write, and an intact majority of it voted. |
| `Acceptor._adopt_view`, `continues_history` | Staged rows and copied bodies for an earlier view | A proven majority chose a successor of that view, and all its members fsynced the rows first. |
| `Acceptor._adopt_view`, another history | Undecided rows older than `complete_epoch` | As above. All other rows stay in their segment. |
| `Acceptor.drop_group_rows` | A former member's current segment | A majority of a view of at least two has pulled its decided rows. Its undecided rows belong to a view that this one continues. It is not draining, not staged and not about to join. A retired view was empty in a sealed quorum, and had no doubt. |
| `Acceptor.drop_imported_rows`, `HELD` | A row of an old segment | A majority of a view of at least two has fsynced it or a value that outranks it, and that view was still the latest afterwards. If it loses later, its members import the row in turn. |
| The same, `OBSOLETE` | The same | It has no value, or it is below the watermark and one of these holds. It is an expiry's tombstone. It predates `complete_until_ms`: intact disks had a later request, so they had this one, and the group has erased it. It was withheld and reported until its retention ended. |
| `tables.repair_tables` | Rows and group states that fail their checksum | They are unreadable. The store gets a new incarnation and `has_lost_rows`, so it counts as a lost disk. Rows without a state become an old segment, unless the group is open. |

Three proofs have gaps:

- A member's disk may be lost between its fsync and the deletion by a former member or an importer. At least one other
  member then has the row, unless a majority fails in that time.
- Backups of all members may have a request and lack a slightly earlier one that was still in flight, or one of format 4,
  whose creation time is unknown. If its only copy returns hours later, it is erased without a report.
- A withheld row is finally deleted without proof that another store has it. It cannot be told from a deleted request, and
  keeping it for good would break the promise of erasure.
