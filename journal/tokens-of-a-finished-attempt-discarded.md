# The last stage discarded the tokens of an attempt that finished without its entry node

- **Found by:** An independent tester (a model).
- **Symptom:** A cut-off entry node froze near the end of an answer, and then died with stage 0. The client waited 54 s while
  its tokens were [generated again](regenerated-tokens.md).
- **Cause:** The attempt finished on its remaining credits, and the last stage kept only the tokens of unfinished attempts.
- **Fix:** It keeps them until the entry node closes the finished attempt, which stage 0 reports with a second `CloseSequence`.
- **Test:** `test_last_stage_keeps_the_tokens_of_an_attempt_that_finishes_without_its_entry_node`
- **Cost:** One more small message for each request. If it is lost, the tokens stay in memory for 120 s.
