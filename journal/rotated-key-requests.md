# A key rotation hid the old key's requests

- **Found by:** An independent tester (a model), and the project's own records.
- **Symptom:** Nobody could read, cancel or delete them.
- **Cause:** A request belonged only to a hash of its key.
- **Fix:** It also belongs to the key's name. Unnamed keys still share no request, because nothing says that they are
  one team.
- **Test:** `test_requests_of_a_name_outlast_the_rotation_of_its_key`
- **Cost:** None.
