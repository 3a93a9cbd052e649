# A node that had just reconnected gave stale answers

- **Found by:** The project's mixed load on eight entry nodes, in 3 of 24,015 calls.
- **Symptom:** Within a second of a partition's end, the node that had been cut off served a deleted request, and
  reported a completed one as paused.
- **Cause:** It still counted the holders as silent, so its own reply and that of any other store were enough.
- **Fix:** A store counts as the second one only once a sync with it has succeeded. That sync tells which stores it
  reaches. If two of those have not answered, a lookup gives 503, and no outcome is decided without them.
- **Test:** `test_two_stores_do_not_continue_without_holders_that_one_of_them_reaches`
- **Cost:** A node with blocked links to two live entry nodes answers 503 to reads and idempotent prompts.
