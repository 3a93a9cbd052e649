# A copied cache was served unverified

- **Found by:** The project's own records.
- **Symptom:** Offline, damaged weights in a cache that was copied without its symbolic links changed the text.
- **Cause:** The link's target was the only offline source of a checksum, and a file without one was trusted.
- **Fix:** The names of the copied blobs, and the listing that `snapshot_download` saves, are further sources. A file
  without any is downloaded again, or refused.
- **Test:** `test_cache_that_was_copied_without_links_is_verified_offline`,
  `test_file_without_any_checksum_is_not_served`
- **Cost:** An intact copy of only `snapshots` needs one start with access to the Hub. With a mirror whose ETags are no
  digests, each file is downloaded twice at first.
