# Simultaneous reads of large requests got 503

- **Found by:** An independent tester (a model).
- **Symptom:** 153 of 500 reads failed on a healthy cluster.
- **Cause:** A store answered only a prefix of a large batch, and the rest counted as silence.
- **Fix:** `Batcher` sends the rest again.
- **Test:** `test_simultaneous_reads_of_large_requests_are_all_answered`
- **Cost:** None.

An independent tester (a model) found a twin. Rendering 24 answers with 8,000 tokens of logprobs stalled the node, whose
other lookups then timed out. A node whose own event loop was late now repeats the lookup, for up to 20 s:
`test_node_that_was_itself_stalled_repeats_its_lookup`.
