# A client that returns can make streams evict each other's KV copies (open)

- **Found by:** An independent tester (a model).
- **Symptom:** A stream with 45% of the KV budget lost its client for 5 s, and another as large was accepted meanwhile. After
  the client's return and the loss of a stage, the last stream resumed 55 s after the pipeline.
- **Cause:** Admission counts the blocks of a request without a client as free, and a resume is never refused.
- **Why it is open:** No fix was implemented, because each candidate is worse without any fault. If the two streams take turns
  within half of the budget, each pause includes their replays. If admission counts requests without a client, one of them
  [makes every prompt get 429](refusals-after-a-large-request-lost-its-client.md).
- **Calculation:** In the test, the two streams fill 122 of 131 blocks, which leaves 9 for copies. The other 113 take 108 s to
  replay. Pausing one stream frees none of its blocks, so only a refusal of the second prompt prevents this. A client may
  return at any time, so counting its request for a limited time would not.
- **Test:** `test_stream_whose_client_returned_resumes_in_time`, expected to fail.
