# Open: a wide schema fails on a slow or busy CPU

- **Found by:** An independent tester (a model).
- **Symptom:** Records with an `anyOf` of 80 `required` lists ended with `generation_failed`, at a token that depended on
  the load. Release 0.4.1 answered them.
- **Cause:** [The limit on a stream's memory](grammar-memory-limit.md) fails a replay after 4 s of CPU time. This one had built only 29 MiB after 6 s.
- **Fix:** One was written but not released. It limited llguidance's counts of parser items and lexer fuel, which only a verbose
  error reports. Those records then paused for 38 s instead of failing, one stream could use 663 MiB, and no tester had tried it.
- **Test:** `test_slow_cpu_fails_no_sequence` (`xfail`)
