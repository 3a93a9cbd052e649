# A key file's text or path became keys

- **Found by:** An independent tester (a model).
- **Symptom:** With either in `STAGEWIRE_API_KEYS`, the bearer tokens `key`, `=` or the path were valid.
- **Cause:** The variable was split at any whitespace, and nothing was checked.
- **Fix:** It is split at commas and line breaks. A path, or an item with whitespace, a quote or a final colon, ends the
  start with code 2.
- **Test:** `test_variable_refuses_the_text_or_the_path_of_a_key_file`
- **Cost:** Keys that only spaces separate, which was never documented, are refused.
- **Rejected:** A minimum length, because short keys in the variable were documented to work.
