# A cached prefix outlasted its erased request

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** A `store: false` request was cancelled while all stages were paused for 66 s. It was then 404, but its prompt
  got 96 cached tokens.
- **Cause:** A block's lifetime began when its stage closed the sequence.
- **Fix:** It begins at the sequence's last position.
- **Test:** `test_block_expires_while_its_pipeline_is_paused`
- **Cost:** The prefix of a request that was idle before its end expires that much earlier.

The lifetime was also the `retention_s` of the entry node that ran the request, although a holder with a shorter or lowered one
erased the request earlier. Entry nodes now exchange their settings. Each record carries the shortest, which limits its blocks'
lifetime, and all namespaces are discarded when it falls (`test_block_expires_with_its_request_after_the_retention_is_lowered`).
A running request keeps its namespace, and so its KV copies. This costs 25 bytes for each stored request, and the cached
prefixes at each change of the shortest setting. During an upgrade from 0.4.2, old and new entry nodes share no prefix.
