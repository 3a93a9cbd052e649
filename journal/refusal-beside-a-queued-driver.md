# Two more ways in which a cut-off node's timer failed a queued request

- **Found by:** Random partitions in the simulator, after [refusal-after-gradual-healing.md](refusal-after-gradual-healing.md).
- **Symptom:** In 5 of 96 runs, all with two entry nodes, queued requests ended with `stage_unavailable` as the partition healed.
- **Cause:** The healthy driver's timer was ignored if that driver had fewer tokens, and a queued one never catches up. Also, a refusal
  could rest on a lookup that no other store had answered, if the link returned before the agreement.
- **Fix:** A timer that is shorter and not running applies whatever the token counts. A refusal needs a lookup with two answers. None of
  160 runs fails now.
- **Wrong guess:** Adopting a forwarded timer as it was. That of a dead driver then delayed the refusal by 1.5 s, so its age is added.
- **Test:** `test_queued_driver_corrects_the_timer_of_a_node_with_more_tokens`, `test_read_that_no_other_store_answered_decides_no_refusal`
- **Cost:** None. Neither case was provoked on real processes.
