# An old downtime confirmed answers that had since been deleted

- **Found by:** An independent tester (a model), in the fix of [backup-erased-intact-copies.md](backup-erased-intact-copies.md).
- **Symptom:** Two stores were down for 2 minutes, and later deleted the answers of that time. Holders that returned after 8 days served them.
- **Cause:** A store counted for ever as having the answers that had finished in its downtime.
- **Fix:** It does so only until it can have dropped a tombstone. After that it neither confirms nor denies them.
- **Test:** `test_old_downtime_neither_confirms_nor_denies_an_answer`
- **Cost:** Such an answer gets 503 unless another holder decides.
