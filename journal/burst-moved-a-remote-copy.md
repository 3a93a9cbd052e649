# A short burst moved a large KV copy to its own site permanently

- **Found by:** An independent tester (a model).
- **Symptom:** Small requests ran for 3 s beside a large one. Its site was lost 40 s later, and it paused for 41 s, although
  the other site was idle.
- **Cause:** [An earlier fix](lone-large-copy-at-its-own-site.md) gave up a remote copy at the first check without room, and
  never checked a local copy again.
- **Fix:** The copy moves in either direction, once the other sites have had or lacked the room for 5 s.
- **Test:** `test_large_copy_is_at_another_site_after_a_burst`
- **Cost:** A load that keeps crossing the threshold sends the copy again at most every 5 s.
