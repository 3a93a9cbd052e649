# Another user's cache could not be read offline

- **Found by:** An independent tester (a model).
- **Symptom:** The node exited at start.
- **Cause:** The commit's record had the mode 0600.
- **Fix:** It has the umask's mode, and is stored beside the model.
- **Test:** `test_cache_that_another_user_filled_works_offline`
- **Cost:** None.
