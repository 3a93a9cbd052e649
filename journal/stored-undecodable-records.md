# Stored records that did not decode ended every entry node

- **Found by:** An independent tester (a model).
- **Symptom:** Release 0.3.0 stored [a quoted null](quoted-null-parameter.md) as None. Each takeover then raised, also
  after every restart.
- **Cause:** Readers decoded the whole record strictly.
- **Fix:** `load_record` keeps the owner of such a record, whose request fails with `generation_failed` and can be
  deleted. The log itself decodes only the fields that it needs.
- **Test:** tests/entry/test_invalid_records.py
- **Cost:** None.
