# A `chmod` kept a spare from loading

- **Found by:** An independent tester (a model).
- **Symptom:** The spare reported a changed model, although the bytes were the same.
- **Cause:** A new change time counted as new content.
- **Fix:** It only causes the file to be hashed again.
- **Test:** `test_file_whose_metadata_changed_is_still_served`
- **Cost:** None.
