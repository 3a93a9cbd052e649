# A replaced stage ignored its intact KV copy

- **Found by:** An independent tester (a model).
- **Symptom:** With KV rows larger than activations, as in real models, one kill or drain paused a stream of 31,000 tokens
  for 44 s.
- **Cause:** Stage 0 chose between a fetch and a replay at the start of the epoch, from an assumed or noisy link rate, and
  without the cost of attention.
- **Fix:** Every fetch starts. If rows are larger than activations, it ends once it is 5 s behind a replay, or behind by the
  time of the remaining replay. That estimate includes attention.
- **Test:** `test_slow_first_measurement_of_a_link_does_not_prevent_the_fetch`,
  `test_fetch_that_is_slower_than_a_replay_ends`
- **Cost:** On a link that really is too slow, the pause is up to 5 s longer.
