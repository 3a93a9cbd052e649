# Calls to a frozen entry node never ended

- **Found by:** An independent tester (a model).
- **Symptom:** With no other node reachable, reads, cancels, deletes and the proxy's `/health` blocked without a limit.
- **Cause:** A call was aborted only if another node did better, and the frozen node's kernel answers keepalives.
- **Fix:** A call has 30 s per node. A generation has `resume_timeout_s`, which each answered probe restarts. The upload
  of a stream has 60 s.
- **Test:** `test_calls_to_the_only_entry_node_time_out_if_it_is_frozen`
- **Cost:** None.
