# A node that had just reconnected gave stale answers

- **Found by:** The project's mixed load on eight entry nodes, in 3 of 24,015 calls.
- **Symptom:** Within a second of a partition's end, the node that had been cut off served a deleted request, and
  reported a completed one as paused.
- **Cause:** It still counted the holders as silent, so its own reply and that of any other store were enough.
- **Fix:** A store counts as the second one only once a sync with it has succeeded. That sync tells which stores it
  reaches. If a holder and a second of those have not answered, and no store with a copy reaches them, a lookup gives 503.
  No outcome is decided without two such holders.
- **Test:** `test_two_stores_do_not_continue_without_holders_that_one_of_them_reaches`
- **Cost:** Those 503s, until a repair has copied the request to a store that reaches the holders.

The first fix refused every lookup while two stores were hidden. An independent tester (a model) showed that one blocked
link between two of three sites then stopped all idempotent prompts:
`test_blocked_link_between_two_of_three_sites_refuses_no_new_request`.
