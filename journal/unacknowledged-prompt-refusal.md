# A 429 blamed the load for a link that dropped packets

- **Found by:** An independent tester (a model).
- **Symptom:** With large packets dropped on the way to stage 0, a long prompt got 429 "would wait 0.1 s for others".
- **Cause:** Every admission that reached its 5 s had that message, also if it had only waited for stage 0.
- **Fix:** The message names the pipeline whose stage 0 did not acknowledge the prompt.
- **Unchanged:** The status. The prompt is not recorded, and a retry is safe. The connection times out after 10 s, and a
  spare then replaces the stage: on real processes, the third prompt completed 22 s after the fault began.
- **Rejected:** Trying another pipeline within the 5 s. On saturated cores every stage 0 is late, and each retry adds work.
- **Test:** `tests/pipeline/test_refusal_reasons.py`
- **Cost:** None.
