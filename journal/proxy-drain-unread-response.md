# The proxy's drain waited for ever for a client that had stopped reading

- **Found by:** The project's own records, as a suspected hang.
- **Symptom:** After SIGTERM, the proxy did not exit, although the limit for such a client is 300 s.
- **Cause:** That timeout started only above 32 KiB of unsent bytes. With fewer, the response counted as finished, and the
  connection's close waited for them without a limit.
- **Fix:** A close starts the timeout too.
- **Test:** tests/api/test_listener.py
- **Cost:** None.
- **Wrong guess:** Connections that end during their setup. With those, 40 of 40 drains ended within 13 s.
