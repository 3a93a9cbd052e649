# A clock that was ahead at boot erased answers early

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** One such restart erased `store: false` answers everywhere, and a rolling restart erased all answers.
- **Cause:** The wall clock measured the downtime, which counted towards retention.
- **Fix:** A downtime of up to `retention_s` + 1 hour counts as zero, because the peers' tombstones cover it. After a
  longer one, a store deletes its finished rows without tombstones, and reads the feeds again.
- **Later:** Clocks that are further ahead on all holders have [their own fix](clock-far-ahead-on-all-holders.md).
- **Test:** `test_clock_that_is_ahead_at_boot_erases_nothing`
- **Cost:** A stop of all holders delays erasure by its duration. An idle store fsyncs its clock every second.
- **Wrong guesses:** Older formats have no expiry tombstones, so the run that migrates uses `retention_s` as the limit.
  A tester (a model) found that.
