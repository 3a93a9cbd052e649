# A short burst moved a large KV copy to its own site permanently

- **Found by:** An independent tester (a model).
- **Symptom:** Small requests ran for 3 s beside a large one. Its site was lost 40 s later, and it paused for 41 s, although
  the other site was idle.
- **Cause:** [An earlier fix](lone-large-copy-at-its-own-site.md) gave up a remote copy at the first check without room, and
  never checked a local copy again.
- **Fix:** The copy moves in either direction, once the other sites have had or lacked the room for 5 s.
- **Test:** `test_large_copy_is_at_another_site_after_a_burst`
- **Cost:** A load that keeps crossing the threshold sends the copy again at most every 5 s.
- **Later:** With simultaneous requests, three large copies went to the only remote pipeline, and evicted each other
  during those 5 s. Nothing resends an evicted part, so a failover paused for 20 to 49 s in 6 of 6 seeds. A copy now leaves
  a site without room at once, and only its return waits: 0.2 s in all 18 cases
  (`test_large_copies_do_not_share_the_only_remote_standby`).
