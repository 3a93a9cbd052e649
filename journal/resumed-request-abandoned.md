# A client that had just resumed on another entry node got `abandoned`

- **Found by:** An independent tester (a model).
- **Symptom:** With 128 requests without a client on one node, a resume of the oldest on a second node and an immediate
  submission on the first ended the resumed stream, in 5 of 8 rounds on real processes.
- **Cause:** The first node learned of the client only from the second node's next heartbeat.
- **Fix:** Before it proposes `abandoned`, a driver asks the other stores whether a client is attached, and continues if
  one is. A holder also answers for the drivers that it hears from. If a live peer does not answer, the driver asks
  again after 1 s. Now 0 of 8 rounds fail.
- **Test:** `tests/pipeline/test_abandonment.py`
- **Cost:** One or two lookups for each abandoned request, and one more field in a lookup's reply. A client on a node
  that is cut off from all others stays invisible.
