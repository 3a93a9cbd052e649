# One idempotency key got two final outcomes

- **Found by:** An independent tester (a model).
- **Symptom:** One key reached two entry nodes within a few milliseconds. With two models and fsyncs of 30 ms, both clients got
  200 with different texts for 3 to 5 of 800 keys. With one model, such a request was counted twice.
- **Cause:** Both nodes proposed with ballot 0. Each looked for two records or two drivers after its write, but a store keeps
  the record that it wrote first, so the later node saw one record, which was not its own.
- **Fix:** A driver asks for promises once any write reply or lookup shows another record. If neither node's writes do, their
  quorums are disjoint, and the later lookup finds the other's record.
- **Test:** `test_two_records_of_one_id_reach_one_outcome`
- **Cost:** One more round of fsyncs for such a request. With two models, 3 of 1,600 keys ended with `token_mismatch`.
