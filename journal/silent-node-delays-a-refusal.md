# One silent entry node turned a new stream's 503 into a wait of 120 s

- **Found by:** An independent tester (a model).
- **Symptom:** With one of two entry nodes silent, a new stream got `entry_unreachable` after 120 s instead of the other node's
  `insufficient_entry_nodes`. It was a regression of [the repeated POST](new-stream-behind-a-gateway.md).
- **Cause:** The attempt that the client gave up on the silent node counted as one that may have been accepted.
- **Fix:** That never counts for a stream, whose acceptance is its 200. For a non-streaming call, it does not count if the node was
  already unreachable, and answered no probe meanwhile.
- **Test:** `test_refusal_is_not_repeated_because_of_a_silent_node`
- **Cost:** None. A non-streaming call that discovers the silence is still repeated, because that node may be running it.
