# A last stage that became stage 0 no longer returned its tokens

- **Found by:** An independent tester (a model), by reading. Reproduced on real processes.
- **Symptom:** A cut-off entry node died with stage 0 of both pipelines, and the two last stages formed one. Half of the
  clients waited 62 s while their tokens were [generated again](regenerated-tokens.md).
- **Cause:** Stage 0 answered from an archive of its own, which it also discarded with its name.
- **Fix:** A node has one archive, whichever stage it serves.
- **Test:** `test_last_stage_keeps_its_tokens_when_it_becomes_stage_0`
- **Cost:** None.
