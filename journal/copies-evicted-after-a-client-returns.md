# A client that returns can make streams evict each other's KV copies (open)

- **Found by:** An independent tester (a model).
- **Symptom:** A stream with 45% of the KV budget lost its client for 5 s, and another as large was accepted meanwhile. After
  the client's return and the loss of a stage, the last stream resumed 55 s after the pipeline.
- **Cause:** Admission counts the blocks of a request without a client as free, and a resume is never refused.
- **Why it is open:** No fix was implemented, because each candidate is worse without any fault. If the two streams take turns
  within half of the budget, each pause includes their replays. If admission counts requests without a client, one of them
  [makes every prompt get 429](refusals-after-a-large-request-lost-its-client.md).
- **Test:** `test_stream_whose_client_returned_resumes_in_time`, expected to fail.
