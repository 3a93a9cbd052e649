# After a pipeline was added, two large KV copies shared a standby

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** Three pipelines each ran a stream of half of the KV budget. The loss of one stage paused a stream for 66 s.
- **Cause:** A new pipeline changes the partners, and running requests kept their standbys.
- **Fix:** Large copies move to the present partners 5 s after the last pipeline has become ready.
- **Test:** `test_large_copies_do_not_share_a_standby_after_a_pipeline_is_added`
- **Cost:** Those requests are copied once more. The former copy is released when the new one is complete.
- **Rejected:** Following the partners at all times. Every loss of a pipeline would then move every large copy during the
  failover.
