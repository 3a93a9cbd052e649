# A request that restarted seeds had just accepted was 404

- **Found by:** The simulator, with seeds 910821 and 911232. On real processes, it showed in 1 of 4 restarts.
- **Symptom:** The seeds were stopped with SIGTERM, restarted, and accepted a prompt before they had met the other entry
  nodes. Those answered 404 for it.
- **Cause:** A 404 needs every seed to confirm the list of members, but a seed that had left was not asked.
- **Fix:** Such a seed gets one ping. If a node answers there, it must confirm the list too.
- **Test:** `test_request_of_restarted_seeds_is_not_denied`
- **Cost:** For `retention_s` after a seed has left, the 404 for an unknown id takes 50 ms and one round trip longer.
- **Still open:** A restarted seed whose first answer is later than that is ignored, like one behind a partition.
