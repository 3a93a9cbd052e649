# Open: the last pipeline's drain relies on a spare that accepts no connection

- **Found by:** An independent tester (a model).
- **Symptom:** Beside a pinned spare behind a firewall, the drain exited with 0, and the running request failed.
- **Cause:** After 5 s, a failed call counted as a confirmation, because gossip had spread the records.
- **Tried:** Counting only a spare that answers. On real processes, the drain then did not end within 120 s, so that was undone.
- **Test:** `test_drain_waits_for_requests_beside_a_pinned_spare_that_accepts_no_connection` (`xfail`)
