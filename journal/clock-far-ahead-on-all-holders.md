# Answers were erased if all their holders booted with clocks hours ahead

- **Found by:** The project's own records. It was left open in [clock-ahead-at-boot.md](clock-ahead-at-boot.md).
- **Symptom:** Finished requests were 404 at once.
- **Cause:** After an apparent downtime of over `retention_s` + 1 hour, each store deleted its finished rows, because
  other stores might have erased them and dropped the tombstones.
- **Fix:** No store can tell that alone, but the holders together can: an erasure would have reached one of them. The rows
  stay for the rest of their retention period, and are neither fetched nor repaired. A lookup uses them if every holder has
  the request, and a background pass then rewrites them as ordinary rows. A row is deleted if a store that had recorded it
  no longer has it. Up to 7 days, a delete would still have its tombstone, so holders that are gone are not required.
- **Test:** tests/entry/test_long_downtimes.py, `test_answer_survives_when_every_holder_boots_with_its_clock_far_ahead`
- **Cost:** After a real stop of the whole cluster, answers stay for the rest of their retention period, and each holder
  looks each of them up once. While a holder is missing, they are 503 instead of 404, and a drain waits. Backups of all
  holders restore their answers at any age.
- **Wrong guesses:** The feeds first listed these rows, and the pass ignored their backlog. With 30,000 rows on saturated
  cores, the nodes were then unhealthy for over 40 s. Now they are healthy after 7 s, and confirm about 180 rows a second.
  A tester (a model) found that a retry, or a holder that had missed the outcome, replaced an unconfirmed one. Both now
  get 503 (`test_outcome_that_waits_for_a_holder_is_not_replaced`).
  A second long downtime made the first count as age, which erased answers. They now add up while an outcome is
  unconfirmed (`test_answer_survives_two_long_downtimes_in_a_row`).
- **Still open:** Beyond 7 days, a holder that is gone may have passed the request to stores that deleted it. Its answer
  is kept but 503 (`test_answer_with_a_replaced_holder_survives`). The run that migrates format 1 or 2 still trusts the
  wall clock, as those releases did. Later fixes cover [one copy](last-store-after-a-long-downtime.md) and
  [backups of two holders](backups-of-two-holders.md).
