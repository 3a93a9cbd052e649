# Another key's call counted as a request's client

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** Another key kept asking for the stream of a request without a client, and got 404. At `max_streams = 1`,
  19 of 20 prompts of the request's own key got 429. Now none does. Such calls also changed which request was abandoned.
- **Cause:** A resume [counts from its arrival](abandoned-during-resume-lookup.md), before the lookup that checks its owner.
- **Fix:** Each call is recorded with its owner, and counts only for that owner's request.
- **Test:** `test_call_of_another_key_holds_no_stream_and_prevents_no_abandonment`,
  `test_call_of_another_key_does_not_change_the_order_of_abandonment`
- **Cost:** None.
