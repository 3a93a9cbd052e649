# Unknown ids stayed 503 after two entry nodes were replaced, and `status` showed no reason

- **Found by:** An independent tester (a model).
- **Symptom:** Two of three entry nodes were killed together, and empty ones started at their addresses. Unknown and expired ids
  stayed 503, although the documentation said that a replacement ends this. `status` listed no problem.
- **Cause:** Two stores that fall silent together stay in the roster for `retention_s + stall_timeout_s`, and no problem covered
  replaced ones.
- **Fix:** `status` and the documentation state the reason and the duration. The 503 stays: a request is acknowledged after two
  fsyncs, so those disks may have had its only copies, and a 404 would deny an accepted request.
- **Test:** `test_two_stores_that_were_replaced_together_are_reported`
- **Cost:** None.
