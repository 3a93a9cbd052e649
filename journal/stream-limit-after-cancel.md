# A cancelled request still held its stream

- **Found by:** An independent tester (a model).
- **Symptom:** The next request of a key at `max_streams` got 429 for up to a second.
- **Cause:** Usage reports had only counts, and the driver learned of the cancel later than the client.
- **Fix:** Reports list the ids of streams and of recently ended requests. Any node subtracts the ended ones, and the
  driver refunds them at once.
- **Test:** `test_cancel_on_any_node_frees_the_stream_and_its_tokens_at_once`
- **Cost:** About 40 bytes per report for each stream of a key with a limit.
