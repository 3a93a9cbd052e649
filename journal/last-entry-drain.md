# SIGTERM on the last entry nodes reset their streams at once

- **Found by:** An independent tester (a model).
- **Symptom:** Streams got none of the documented 18 s, and could resume nowhere.
- **Cause:** The drain's loop ran only while another store was writable.
- **Fix:** It also runs while the node streams, or while a peer needs it to record a stream's outcome.
- **Test:** `test_drain_of_all_entry_nodes_at_once_ends_within_a_second_of_an_attached_stream`
- **Cost:** Stopping a loaded cluster takes up to 18 s.
