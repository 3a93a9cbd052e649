# Replacing full stores lost every request

- **Found by:** An independent tester (a model).
- **Symptom:** Three disks filled together. New nodes got no copy, and each drain exited 0. Drains towards disks that
  were too small also reported success.
- **Cause:** A repair was a write to the source's own log, and a drain required only as many copies as there were
  writable stores.
- **Fix:** An unwritable store adds holders in memory, and starts a new generation of its feed for each of them, which
  rewinds that reader's cursor. `stagewire drain` counts full peers among the required copies, waits without a limit,
  and exits 1 if a signal interrupts it.
- **Test:** `test_full_stores_hand_their_requests_to_new_stores`,
  `test_drain_command_waits_until_the_other_stores_have_room`
- **Cost:** A new holder reads a full store's feed from its start.
- **Wrong guesses:** Tombstones first counted as copies even on a cluster's last store, whose drain then took hours. A
  tester (a model) found that. The simulator found that an unsynced store stayed active after its drain, and that two of
  those made reads 503; it is now marked lost.
  Another tester found that the drain of an unreadable store never ended; it now relies on the other stores' repairs.
