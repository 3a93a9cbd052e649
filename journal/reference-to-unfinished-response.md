# A reference to an answer that had just ended got a final 400

- **Found by:** An independent tester (a model).
- **Symptom:** A cut-off entry node finished a stream. The next turn's `item_reference` got 400 on another node, and 200
  0.4 s later. No SDK retries a 400.
- **Cause:** An unfinished response counted as absent, but a stream can end before its outcome reaches other stores.
- **Fix:** It gets 503 `item_not_finished` with `Retry-After`.
- **Test:** `test_unavailable_item_is_refused_with_the_remedy[unfinished]`
- **Cost:** SDKs also retry a reference to a response that really is still running.
