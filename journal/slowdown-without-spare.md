# First tokens miss 30 s if the only pipeline slows down (open)

- **Found by:** The project's own records.
- **Symptom:** First tokens after 55 s when a stage lost 85% of its time after the acceptance.
- **Cause:** Admission plans for 15 s, so any slowdown beyond a factor of 2 exceeds 30 s, and no margin covers every
  factor.
- **Fix:** With a spare, the slow stage is [replaced](slow-nodes.md), and that case takes 27 s. With another pipeline,
  the prompts move. With neither, only failing requests that advance would meet the time.
- **Calculation:** In the test, 9 s of a prompt's prefill remain when one stage becomes 5 times slower. Every position
  must pass that stage, which takes 45 s in any order. Admission for a factor F would have to refuse, on an idle cluster,
  every prompt of over 30 / F seconds.
- **Test:** `test_first_token_is_in_time_after_the_only_pipeline_slows_down`, expected to fail.
