# Non-streaming requests failed in a rolling restart

- **Found by:** An independent tester (a model).
- **Symptom:** Through the proxy, they got `entry_unreachable` after a rolling restart, repeated stage losses or a short
  outage.
- **Cause:** A call tried each entry node once.
- **Fix:** Once an attempt was interrupted, the call is repeated with its idempotency key under the backoff and timeout
  of a stream. The timeout restarts when a node holds the call and answers probes.
- **Test:** tests/client/test_calls.py
- **Cost:** One probe per second to each node that holds such a call.
