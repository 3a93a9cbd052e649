# The proxy never ended an HTTP/1.0 keep-alive stream

- **Found by:** An independent tester (a model).
- **Symptom:** The connection stayed open after `[DONE]`.
- **Cause:** The body has no length and no chunks, and the proxy honoured keep-alive.
- **Fix:** It closes the connection, as an entry node does.
- **Test:** `test_http_1_0_stream_is_closed_despite_keep_alive`
- **Cost:** None.
