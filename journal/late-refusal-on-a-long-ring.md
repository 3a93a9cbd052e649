# On relay links, a silent stage loss was refused after 63 to 64 s

- **Found by:** An independent tester (a model).
- **Symptom:** With 8 stages and round trips of 200 to 400 ms, the refusal missed the documented 62 s.
- **Cause:** The timer started when the pipeline counted as silent, about three token times after its last progress.
- **Fix:** The first stall after a token counts from the pipeline's last progress.
- **Test:** `test_silent_loss_on_a_long_ring_is_refused_on_time`
- **Cost:** The 60 s count from the last token, which can precede the fault by one token time.
- **Regression:** A tester (a model) found that the first version also skipped a later delivery, and refused a resumed client after 57 s. The
  stall now starts no earlier than the timer's last reset (`test_stall_is_not_backdated_beyond_a_late_delivery`).
