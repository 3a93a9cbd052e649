# A second draining stage reopened a retiring model

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** For the first 22 s of the second drain, 99 of 200 calls of `/health` got 200 and the others 503.
- **Cause:** A stage that only counts requests sends a retirement of 0 s, which replaced the first stage's.
- **Fix:** A duration of 0 changes nothing.
- **Test:** `test_second_drain_does_not_reopen_a_retiring_model`
- **Cost:** One of two models stays closed for up to 6 s after it has gained another pipeline.
