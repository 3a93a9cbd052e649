# The tombstones of expired requests filled a small disk

- **Found by:** An independent tester (a model).
- **Symptom:** In four cycles of filling and expiry, a disk of 3 MiB took 1,486, 1,015, 919 and 707 requests before its
  first 503.
- **Cause:** A store dropped these tombstones early only after a write had failed, and stopped once it was writable.
- **Fix:** It drops them early from three quarters of its page limit. The fourth cycle then took 1,716.
- **Test:** `test_expiry_tombstones_do_not_fill_a_disk`
- **Cost:** On such a disk, an expiry protects against a restored backup for only 60 s. Younger tombstones still take room.
