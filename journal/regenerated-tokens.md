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
- **If stage 0 was lost too,** the wait was still 49 s. The last stage now keeps the tokens that it has sent, for 120 s after
  an unfinished attempt, and is asked too. The wait is 1.2 s on real processes. It also keeps those of
  [an attempt that finishes without its entry node](tokens-of-a-finished-attempt-discarded.md).
- **What remains:** If the first and the last stage are both lost with the entry node, the tokens are generated again (the
  case `with_both_ends`, expected to fail). That exceeds 30 s from 300 tokens of 0.1 s. The client has only their text and
  sends only their count. The stages in between lack the log probabilities, and asking them would connect each entry node to
  every stage. A pipeline that is lost as a whole leaves nobody to ask.
