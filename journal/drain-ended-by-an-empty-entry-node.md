# An entry node that held nothing ended the last pipeline's drain

- **Found by:** An independent tester (a model).
- **Symptom:** A stage's drain waited for a request. All its holders were killed, and a new entry node started. The drain exited
  with 0, and the request failed with `stage_unavailable` after the holders had returned 20 s later.
- **Cause:** The drain waited for stopped entry nodes only until any entry node had replied for 10 s.
- **Fix:** Each reply names the silent stores of its roster, if they may be all of a request's holders: three, or two that no
  running store was synced with. The drain waits until they return, are replaced at their addresses, or time out of the roster.
- **Test:** `test_drain_waits_for_the_stopped_holders_although_a_new_entry_node_replies`,
  `test_drain_that_starts_after_the_holders_stopped_waits_until_their_addresses_answer`
- **Cost:** One more field in a message. For `retention_s + stall_timeout_s` after such stores died together, the last
  pipeline's drain needs a spare, even if they held no request, and SIGTERM takes 22 s. The command prints the remedies.
