# Four ordinary machine losses failed a prompt

- **Found by:** An independent tester (a model).
- **Symptom:** Four different stages were killed 4.5 s apart, and spares replaced them. A slow or queued prompt ended with
  `generation_failed`.
- **Cause:** The count of a request's crashes ignored which stage had ended, and included attempts that only queued.
- **Fix:** The four crashes must have one stage index. Stage 0 reports the positions that precede each queued input, and a
  loss counts only if the input may have been sent.
- **Test:** `test_slow_prompt_survives_machine_losses_at_one_position`,
  `test_machine_loss_does_not_count_against_a_prompt_that_only_queues`
- **Cost:** A request that ends a different stage each time can end three processes of every stage before the last one.
- **What remains:** Four losses of one stage at one position fail the request (xfail in the first test). An entry node
  observes the same events as for a fatal request, and a higher limit would let that one end more processes.
  In that test, each loss falls into the lost stage's pass over the request's last chunk, so exact positions from the
  surviving stages would not clear it either. A stage that [only paused](uncounted-crashes.md) does not count.
