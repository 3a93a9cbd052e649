# Silent TLS connections locked out new clients

- **Found by:** An independent tester (a model).
- **Symptom:** 800 connections that sent nothing made an HTTPS entry node close every new one.
- **Cause:** Handshakes counted against the connection limit, but only idle connections were evicted.
- **Fix:** The oldest of both kinds is evicted.
- **Test:** `test_oldest_silent_connection_is_evicted_at_the_limit`
- **Cost:** None.
- **Rejected:** Evicting handshakes first: beside idle connections, each new client would evict the previous one's
  handshake.
