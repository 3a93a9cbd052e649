# An old huggingface-hub let a damaged file be served

- **Found by:** An independent tester (a model), from the code.
- **Symptom:** With huggingface-hub 1.0, a copied cache and a mirror whose ETags are no digests, damaged weights were
  accepted and their digest was recorded.
- **Cause:** At least up to 2.4, `force_download` replaces the blob but not a snapshot file that is no link.
- **Fix:** The minimum version is 2.7, which replaces both.
- **Test:** `test_mirror_without_digests_replaces_a_damaged_copy_which_then_works_offline`, which fails with 1.0.
- **Cost:** A newer dependency.
