# An invalid key file wrote a key to the log

- **Found by:** An independent tester (a model).
- **Symptom:** A key in the position of a name appeared in `api_keys_reload_failed`.
- **Cause:** The messages quoted names, and the texts of msgspec and tomllib.
- **Fix:** Each word that is long enough to be a key is cut to 6 characters. A name that contains its key is refused.
- **Test:** `test_key_in_the_place_of_a_name_is_not_quoted`
- **Cost:** Long names are abbreviated in these errors.
