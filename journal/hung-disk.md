# A node whose fsync hung missed cancels and deletes

- **Found by:** An independent tester (a model).
- **Symptom:** It streamed a deleted request, and completed a cancelled one.
- **Cause:** No disk operation had a timeout, and its sync replies waited for the disk, so its peers sent it nothing.
- **Fix:** After 5 s without a finished transaction, every call to the disk fails until one finishes. Outcomes and
  tombstones apply to memory before the disk. `status` names the node, which still accepts prompts through two other
  stores.
- **Test:** `test_store_whose_fsync_hangs_is_unwritable_until_it_ends`
- **Cost:** An fsync of over 5 s starts a repair.
- **Wrong guesses:** The timeout first applied to the rebuild of the indexes, which a large log could then never
  finish. A tester (a model) found that.
