# The proxy merged idempotency keys

- **Found by:** An independent tester (a model).
- **Symptom:** Two keys that differed in Latin-1 bytes became one request.
- **Cause:** aiohttp drops such bytes from the headers that it sends.
- **Fix:** A forwarded header that is not UTF-8 gets 400. Entry nodes still accept any bytes.
- **Test:** `test_idempotency_key_that_cannot_be_forwarded_is_refused`
- **Cost:** None.
