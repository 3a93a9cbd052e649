# A KV fetch never timed out

- **Found by:** An independent tester (a model).
- **Symptom:** A first token after 70 s on a healthy cluster, once an unrelated stream had ended.
- **Cause:** A source that had evicted some blocks sent the rest and no end. Its copies of other requests renewed the
  timeout. Those copies could also evict fetched blocks of the same message, and two attempts of one request cancelled
  each other's fetch.
- **Fix:** Each fetch has an id, and its source reports its end. Only fetched blocks are progress, and they are pinned
  on arrival. The first token now takes 3.3 s.
- **Test:** `test_incomplete_fetch_ends_although_its_source_sends_copies`
- **Cost:** None.
