# A comment in the client's key file crashed `status` and `chat`

- **Found by:** A developer (a model), while trying key files as users save them.
- **Symptom:** With a comment line or a second key in `STAGEWIRE_API_KEY_FILE`, both printed a traceback. A comment after
  the key gave 401. Entry nodes accept all of these files.
- **Cause:** The whole file became the `Authorization` header.
- **Fix:** Comments are removed as on entry nodes. Anything but one key exits with 2 and names the variable.
- **Test:** `test_client_key_file_may_have_comments`, `test_client_key_that_is_not_one_key_is_refused_without_being_quoted`
- **Cost:** None.
