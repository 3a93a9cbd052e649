# A client waited while its own tokens were generated again

- **Found by:** The project's own records.
- **Symptom:** After a cut-off entry node died, its client had no new token for 48 s.
- **Cause:** Only that node had the tokens.
- **Fix:** Stage 0 keeps the tokens of an attempt that was not closed. An entry node whose client is over 5 s of
  decoding ahead asks every pipeline for them, with a digest of the prompt and the sampling parameters. The wait is now
  0.5 s.
- **Test:** `tests/pipeline/test_token_recovery.py`
- **Cost:** Stage 0 stores each open attempt's tokens and log probabilities, and those of a lost entry node for 120 s.
- **Rejected:** Pausing a stream whose tokens reach no other entry node. It would stall every stream whenever the other
  entry nodes are down.
- **What remains:** If stage 0 is lost too, the tokens are generated again (the case `with_stage_0`, expected to fail).
  The client has only their text and sends only their count.
