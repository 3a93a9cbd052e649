# A stage replacement failed a stream with a pattern

- **Found by:** An independent tester (a model).
- **Symptom:** `generation_failed` after 21 of 160 tokens.
- **Cause:** The matcher was rebuilt within the fuel of one step.
- **Fix:** A replay computes a mask every 16 tokens. That can still need more fuel than the original run, so after a
  failure it repeats every mask.
- **Test:** `test_replay_that_runs_out_of_fuel_is_repeated_with_every_mask`
- **Cost:** Such a replay repeats the stream's grammar work.
- **Later:** The first replay [computes no masks](grammar-memory-limit.md).
