# First tokens miss 30 s if the only pipeline slows down (open)

- **Found by:** The project's own records.
- **Symptom:** First tokens after 55 s when a stage lost 85% of its time after the acceptance.
- **Cause:** Admission plans for 15 s, so any slowdown beyond a factor of 2 exceeds 30 s, and no margin covers every
  factor.
- **Fix:** With a spare, the slow stage is [replaced](slow-nodes.md), and that case takes 27 s. With another pipeline,
  the prompts move. With neither, only failing requests that advance would meet the time.
- **Test:** `test_first_token_is_in_time_after_the_only_pipeline_slows_down`, expected to fail.
