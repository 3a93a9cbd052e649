# One paused stream with a large `max_tokens` caused a false 429 in an outage

- **Found by:** An independent tester (a model).
- **Symptom:** With no pipeline ready, a prompt of one block got 429 beside one stream with a fifth of the KV budget.
- **Cause:** An entry node assumed that each of the others had reserved as many blocks as itself.
- **Fix:** For the requests that ran before the outage, the pipelines' last reports bound that estimate.
- **Test:** `test_paused_stream_counts_once_in_an_outage`
- **What remains:** A request accepted during the outage counts once for each entry node, because no report includes it.
