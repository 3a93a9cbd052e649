# A truncated stream looked complete behind nginx

- **Found by:** An independent tester (a model).
- **Symptom:** With nginx's defaults and HTTPS entry nodes, the SDK ended normally after a kill or a drain.
- **Cause:** nginx uses HTTP/1.0 upstream, where a close ends the body, and over TLS it takes a reset for that close.
- **Fix:** A stream over HTTP/1.0 with TLS gets 400 before acceptance. The error names `proxy_http_version 1.1`.
- **Test:** `test_http_1_0_stream_is_refused_before_acceptance`
- **Cost:** Such a proxy streams nothing until it is reconfigured.
