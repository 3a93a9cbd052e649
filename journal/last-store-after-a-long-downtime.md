# Answers that drains had left on one store were 503 after a long downtime

- **Found by:** An independent tester (a model).
- **Symptom:** One of two entry nodes was drained, and the other booted 3 hours later. Its answers were 503 until they
  expired.
- **Cause:** An answer needed a second copy to show that no other store had erased it.
- **Fix:** If a store's saved roster has no other active store, no other had a copy. A downtime of up to 7 days then
  counts as a short one.
- **Test:** `test_answer_that_a_drain_left_on_one_store_survives`
- **Cost:** A backup of that last store restores its answers, like any backup of all holders.
- **Still open:** If the other holders' disks were lost during the downtime, the one copy stays 503
  (`test_answer_survives_the_loss_of_its_other_holder_during_a_downtime`). It is indistinguishable from one old backup
  of a cluster that erased the answer.
