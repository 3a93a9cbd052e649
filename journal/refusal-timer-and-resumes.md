# Resumes deferred the refusal, and late tokens brought it early

- **Found by:** An independent tester (a model). The early refusal is from the project's own records.
- **Symptom:** A client that changed nodes every 20 s was not refused in 140 s. One that received its last tokens late
  was refused 57.2 s after them.
- **Cause:** Only the driver remembered the client's token count, and the timer started when a token was generated.
- **Fix:** `Checkpoint.delivered_count` is the most tokens that any client has received. Only an increase restarts the
  timer. Both cases are now refused after 60.7 s.
- **Test:** `test_client_that_is_ahead_of_the_holders_defers_nothing_by_changing_nodes`,
  `test_tokens_that_a_client_receives_late_restart_the_timer`
- **Cost:** None. A client counts as attached for 1 s after its 200, even if it has left. That affects only this timer: a resume
  starts at the client's own cursor, and erasure does not read the count.
