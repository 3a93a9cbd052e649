# A cached prefix outlasted its erased request (partly open)

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** A `store: false` request was cancelled while all stages were paused for 66 s. It was then 404, but its prompt
  got 96 cached tokens.
- **Cause:** A block's lifetime began when its stage closed the sequence.
- **Fix:** It begins at the sequence's last position.
- **Test:** `test_block_expires_while_its_pipeline_is_paused`
- **Cost:** The prefix of a request that was idle before its end expires that much earlier.
- **What remains:** The lifetime is the `retention_s` of the entry node that ran the request. If a holder has a shorter one,
  or the operator lowers it afterwards, the request is erased earlier, and the same key and `user` can confirm its prompt
  until the longer time has passed (`test_block_expires_with_its_request_after_the_retention_is_lowered`, expected to fail).
  No fix was implemented. Stages cannot know a later setting. With the setting in the block keys, a takeover during a
  rolling change would lose every KV copy. Entry nodes would have to exchange their settings and discard all namespaces when
  the shortest falls.
