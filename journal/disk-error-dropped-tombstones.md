# One failed fsync dropped the tombstones of expired requests

- **Found by:** An independent tester (a model).
- **Symptom:** After one EIO, a store with ample space had none of its 10 tombstones.
- **Cause:** An unwritable store counted as full, and a full one dropped every such tombstone older than 60 s at once.
- **Fix:** Only the page count says whether a store is full. It drops the oldest first, and stops when it has room.
- **Test:** `test_failed_write_drops_no_tombstone`, `test_full_store_keeps_its_newest_tombstones`
- **Cost:** Under a disk quota that the filesystem's free space does not show, no tombstone is dropped early.
- **Still open:** A tombstone that full stores have dropped cannot correct a peer that is restored from a recent backup.
  Keeping it [made those stores refuse prompts](tombstones-fill-the-disk.md).
