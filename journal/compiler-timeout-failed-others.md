# One compilation's timeout failed the others

- **Found by:** An independent tester (a model).
- **Symptom:** After a frozen compilation's 60 s, other running ones got 503.
- **Cause:** The timeout kills the fork server's whole process group, since the server may be frozen too.
- **Fix:** The other jobs are repeated on the new server.
- **Test:** `test_job_is_repeated_after_the_timeout_of_another`
- **Cost:** Their work is repeated.
