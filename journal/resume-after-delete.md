# A resume just after a DELETE returned tokens

- **Found by:** An independent tester (a model).
- **Symptom:** It happened when the driver was 300 ms away.
- **Cause:** The DELETE was acknowledged before its tombstone had reached the driver, which answered the resume from
  memory.
- **Fix:** A DELETE waits for all responsive holders. A resume now also [looks the request
  up](cut-off-node-serves-deleted-request.md).
- **Test:** `test_resume_directly_after_a_delete_is_404_although_the_driver_is_distant`
- **Cost:** A silent holder delays a DELETE by 2 s.
