# Consecutive drains discarded the last KV copy

- **Found by:** An independent tester (a model).
- **Symptom:** Two neighbouring stages of the only pipeline were drained one after the other. A stream paused for 46 s.
- **Cause:** The first held the second's copy, and the second exited before it had sent a new one.
- **Fix:** After it has released its name to a successor, a draining stage answers fetches until its blocks have complete
  copies elsewhere, if their replay would take over 10 s. A fetch whose source exits continues from another.
- **Test:** `test_drains_keep_the_last_copy`, `test_fetch_continues_from_another_source`
- **Cost:** Such a drain takes longer by a fetch and a copy, and by 2 s if no successor appears. Its time limit is
  unchanged, so blocks that need over 20 s to transfer can still be lost in part.
