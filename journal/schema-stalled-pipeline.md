# A grammar stalled every stream of its pipeline

- **Found by:** An independent tester (a model).
- **Symptom:** A 50 KB `pattern` gave other streams gaps of up to 49 s.
- **Cause:** Grammars were compiled inside the shared pass.
- **Fix:** See [grammar-isolation.md](grammar-isolation.md). Replays, and masks that take over 0.1 s, now also have
  their own threads, so ordinary schemas do not wait behind them.
- **Test:** `test_pass_does_not_wait_for_a_compilation`,
  `test_ordinary_grammar_waits_for_neither_a_replay_nor_a_very_slow_mask`
- **Cost:** Up to five threads on a last stage.
