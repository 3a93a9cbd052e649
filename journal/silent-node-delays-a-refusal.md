# One silent entry node turned a new stream's 503 into a wait of 120 s

- **Found by:** An independent tester (a model).
- **Symptom:** With one of two entry nodes silent, a new stream got `entry_unreachable` after 120 s instead of the other node's
  `insufficient_entry_nodes`. It was a regression of [the repeated POST](new-stream-behind-a-gateway.md).
- **Cause:** The attempt that the client gave up on the silent node counted as one that may have been accepted.
- **Fix:** That never counts for a stream, whose acceptance is its 200. For a non-streaming call, it does not count if the node was
  already unreachable, and answered no probe meanwhile.
- **Test:** `test_refusal_is_not_repeated_because_of_a_silent_node`
- **Cost:** None. A non-streaming call that discovers the silence is still repeated, because that node may be running it.

## A non-streaming prompt that discovers the silence

- **Symptom:** With one of two entry nodes silent, it got `entry_unreachable` after 121 s. That needs a 503 from every other node.
  With one of three frozen, two of four, or two or three of five, every prompt completed within 5.1 s on real processes.
- **Cause:** The attempt counted as possibly accepted even if its connection was never established.
- **Fix:** It counts only from the sending of its headers. Beside an address that drops connections, the 503 now takes under 1 s.
- **Test:** `test_call_that_discovers_a_silent_node_gets_the_refusal_of_the_other`
- **Cost:** None.
- **Open:** A frozen node's kernel accepts the prompt, as does a pooled connection to a lost machine (that test's `xfail` case).
  A non-streaming response has no byte before its outcome, so the client sees the same if the node accepted the prompt first. With two
  of three nodes frozen, the third cannot know either. Reporting its 503 would fail accepted requests in a short outage: on real
  processes, the repeated prompts completed when the nodes returned after 42 s.
