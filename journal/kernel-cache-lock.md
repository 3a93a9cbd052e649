# A paused stage kept others from loading

- **Found by:** An independent tester (a model).
- **Symptom:** No pipeline formed in 90 s.
- **Cause:** The kernel cache's lock had no timeout.
- **Fix:** After 10 s a process compiles for itself, and does not wait for that lock again.
- **Test:** `test_locked_cache_delays_only_the_first_kernel`
- **Cost:** On a very slow machine, several processes compile.
