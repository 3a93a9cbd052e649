# `background` requests of 0.2.0 lost their priority

- **Found by:** An independent tester (a model).
- **Symptom:** After the upgrade, 6 of 15 got no token for over 31 s.
- **Cause:** Format 1 has the flag only in the record's `presentation`.
- **Fix:** Reading an unfinished row of format 1 copies the flag.
- **Test:** `test_version_1_record_keeps_its_background_flag`
- **Cost:** None.
