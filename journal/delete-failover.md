# A DELETE that failed over got 404

- **Found by:** An independent tester (a model).
- **Symptom:** The caller was told that the request it had just erased did not exist.
- **Cause:** The client repeated the DELETE, and an erased id is 404.
- **Fix:** A 404 after an interrupted attempt or a 503 is a success. A first version missed the retry that aiohttp makes
  by itself, which a middleware now observes.
- **Test:** `test_delete_that_fails_over_reports_its_own_success`
- **Cost:** Such a DELETE also succeeds for an id that never existed.
