# A killed compiler gave a valid schema 400

- **Found by:** An independent tester (a model).
- **Symptom:** After SIGKILL on the child process, the client got a final "too complex".
- **Cause:** Nothing read the exit status.
- **Fix:** A supervising process does. The CPU limit sends SIGXCPU, and SIGKILL gives a retryable 503.
- **Test:** `test_killed_job_is_not_blamed`
- **Cost:** A second fork for each compilation.
