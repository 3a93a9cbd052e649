# The string "null" as a parameter

- **Found by:** An independent tester (a model).
- **Symptom:** `"temperature": "null"` was accepted. No node could decode the record, and entry nodes exited after each
  restart. Other fields got 500.
- **Cause:** The field decoders were lax and had the type `T | None`, for which msgspec converts that string to None.
  Struct constructors validate nothing.
- **Fix:** The decoders exclude None, so the value gets a 400 that names it. Each record and its presentation are
  decoded once before acceptance. An undecodable presentation of an earlier release gets 422, and stays readable and
  deletable under `/v1/requests`.
- **Test:** tests/api/test_stored_values.py
- **Cost:** One more encoding and decoding of each record.
