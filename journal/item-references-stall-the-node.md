# Item references stalled their entry node

- **Found by:** An independent tester (a model).
- **Symptom:** 16 references to answers of 8,000 tokens with logprobs blocked the node for 0.8 s, and the request then got 503
  `insufficient_entry_nodes` instead of 400.
- **Cause:** The answers were parsed in one iteration of the event loop, so the remaining lookups timed out.
- **Fix:** They are parsed in the render queue's slices, after their lookups.
- **Rejected:** A refusal from the answers' token counts. A reference may name a short item of a long answer.
- **Test:** `test_other_tasks_run_between_the_tokens_of_a_referenced_response`
- **Cost:** None.
