# A DELETE that failed over got 404

- **Found by:** An independent tester (a model).
- **Symptom:** The caller was told that the request it had just erased did not exist.
- **Cause:** The client repeated the DELETE, and an erased id is 404.
- **Fix:** A tombstone's 404 has the header `X-Request-Erased`. After an interrupted attempt or a 503, the client takes
  it for a success. A middleware also observes the retry that aiohttp makes by itself.
- **Test:** `test_delete_that_fails_over_reports_its_own_success`,
  `test_delete_that_fails_over_keeps_the_404_of_a_request_that_is_not_erased`
- **Cost:** None.
- **Rejected:** Taking any such 404 for a success. A second tester showed that it acknowledged the deletion of another
  key's request.
