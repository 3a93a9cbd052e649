# One stream's grammar state had no limit

- **Found by:** The project's own records.
- **Symptom:** With an `anyOf` of 100 lengths, one request grew the last stage by 610 MiB in 280 s, and was still running.
- **Cause:** Neither quick masks nor the states of a rebuilt matcher were counted.
- **Fix:** llguidance does not report a matcher's size, but it grew by at most about 100 MiB for each second of CPU time.
  A matcher is now rebuilt after 4 s of any masks. The replay computes no masks, so it builds only what the stream needs,
  and the request fails if that takes over 4 s. The same request ends with `generation_failed` after 400 MiB. A replay of
  78,000 tokens of a plain string takes 0.2 s instead of 4 s.
- **Wrong guesses:** That fuel bounds memory: it counts neither wide lexer states nor parser rows. That four times the
  fuel could replace the exact replay: an existing test refuted it. That a failure frees the matcher: its traceback kept
  one for each of five attempts, 850 MiB in all.
- **Test:** `test_states_of_quick_masks_are_freed`, `test_sequence_fails_if_its_rebuilt_matcher_exceeds_the_limit`
- **Cost:** The limit depends on the CPU. One string with a `pattern` and `maxLength` failed at 21,000 tokens in one run, and
  reached 32,000 in another. A long answer pauses for each rebuild. In one run of a tester (a model) on busy cores, records with an
  `anyOf` of 80 `required` lists failed after 4,677 tokens, where 0.4.1 passed 7,875. With 40 lists, 23,809 tokens passed.
- **Open:** The limit is for each stream, and outside the KV budget. See [grammar-memory.md](grammar-memory.md).
