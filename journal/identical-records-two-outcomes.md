# Two nodes that accepted identical records both reported an outcome

- **Found by:** An existing test, after another fix had changed its timing.
- **Symptom:** In the simulator, one idempotent request was counted twice in 12 of 40 seeds. On real nodes it needs
  equal creation times.
- **Cause:** [Two first ballots](two-first-ballots.md) were ruled out by a second record or by two drivers. A driver
  that had its outcome did not count.
- **Fix:** A driver asks for promises if any peer drives the request or has a proposal for it.
- **Test:** `test_identical_records_of_one_id_reach_one_outcome`
- **Cost:** One more round of fsyncs for such a request.
