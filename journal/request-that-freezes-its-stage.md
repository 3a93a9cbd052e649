# A request that freezes its stage counts as no crash (unchanged)

- **Found by:** An independent tester (a model).
- **Symptom:** With a custom backend that holds the GIL for 15 s, the request ends with `stage_unavailable` instead of
  `generation_failed`: after 62 s on one pipeline, and 76 s on two.
- **Cause:** [A stage that returns from a pause does not count](uncounted-crashes.md), and no other node can tell what
  paused it.
- **Why it stays:** The stall timeout ends the request. On real processes, three other streams advanced between the freezes,
  with pauses of up to 16 s on one pipeline and 26 s on two, and none failed. Counting pauses would fail innocent prompts
  again.
