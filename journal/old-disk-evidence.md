# What an absent row proves to an old disk

**Problem.** A returning disk has a row that its group lacks, or has with another nonce. The group has either erased that request, or
missed it. Three fixes for "missed" ([rollback](bugs/rollback-to-format-4.md), [restore](bugs/restore-around-import.md),
[second upgrade](bugs/second-upgrade-discards.md)) took a lack of evidence for proof, and so brought back the opposite mistake.

**Rule.** Evidence comes from the side that may have erased the request, and never from the returning node's settings or clock alone.

| Question | Evidence | Without it |
|---|---|---|
| Is the row too recent for a dropped tombstone? | The group's time minus its horizon, and the latest wall clock of all entry nodes | The row is withheld |
| Is the group's request with this key the same one? | Equal nonces, an imported id, or close creation times | The row is withheld, and changes nothing |
| Has the import group every register? | Its view is open | A row that has expired by the wall clock is erased only if one store was restored, and the group has lost no majority |
| Did the old cluster run on without this store? | Its roster lists the store as lost or drained | The wall clock and `retention_s` decide, as before |

**Rejected.**

- The horizon's wall-clock time in the view: it changes the storage format, and the proposer may be the node with the wrong clock.
- `doubt_until_s` alone for the import group: backups from during the import look like a reboot, and set no doubt.
- The old stores' stop times: the clock of format 3 omits downtimes, so two stores' times are not comparable.

**Limits.** Rows of formats 1 to 3 have no withheld state, so they are still imported or erased. A request whose accepting node had a
clock that was hours ahead looks recent.

**Open.** The mirror case loses an answer. Most members are restored with a tombstone of format 4, and win. The other store has the answer of
a later request with that key. Neither nonce has a creation time, so the import takes them for concurrent retries, and the DELETE wins
(`test_restored_tombstone_of_format_4_spares_a_reused_key_of_the_losing_history`).
