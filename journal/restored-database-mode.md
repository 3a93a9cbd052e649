# A restored database stayed readable by every user

- **Found by:** An independent tester (a model).
- **Symptom:** In a directory with other content, a restored file kept mode 0644, and so did its new write-ahead log.
- **Cause:** Mode 0600 applied only at creation.
- **Fix:** The node sets it at every start.
- **Test:** `test_restored_database_in_a_shared_directory_becomes_private`
- **Cost:** None.
