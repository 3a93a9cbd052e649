# Open: a paused proxy drops an answer that is already in its socket

- **Found by:** An independent tester (a model).
- **Symptom:** After a pause of 75 s, a `store: false` stream ended with `request_not_found` after 5 of 50 tokens.
- **Cause:** The read timeout expires before the event loop delivers the bytes, and the resume finds a tombstone.
- **Fix:** An unreleased one passed the tester's script. It was not ported to `ResponseTimeout`.
- **Test:** `test_bytes_that_arrived_during_a_pause_are_read` (`xfail`)
