# A new stream failed when its entry node died behind a load balancer

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** The entry node was killed before the 200. The client raised nginx's 502, or `UnreachableError` behind a TCP
  load balancer, although two entry nodes were healthy.
- **Cause:** A stream's first POST tried each URL once. Only non-streaming prompts were repeated.
- **Fix:** Both use `SubmissionRetry`.
- **Test:** `test_new_stream_survives_the_loss_of_an_entry_node_behind_a_gateway`
- **Cost:** After such a loss, or behind a load balancer that answers 502 because it has no entry node, a stream that no
  node accepts fails after 120 s instead of at once.
