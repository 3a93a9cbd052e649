# A failed reload silently kept a removed key

- **Found by:** An independent tester (a model).
- **Symptom:** Only a log line said that the key still worked.
- **Cause:** The cluster view knew nothing of reloads.
- **Fix:** A tag in the member record makes it a critical problem on every entry node.
- **Test:** `test_a_refused_key_file_is_critical_until_it_is_corrected`
- **Cost:** None.
