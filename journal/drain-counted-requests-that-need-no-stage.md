# A drain waited for requests that did not need its pipeline

- **Found by:** An independent tester (a model).
- **Symptom:** The drain of the old model's last pipeline did not end while the new model had steady load. With one of two
  entry nodes dead, a drain also waited for a request that had all of its tokens.
- **Cause:** The count of [requests without a driver](drain-during-a-takeover.md) included those of the other model, new ones
  before their driver's first report, and those that lacked only a quorum for their outcome.
- **Fix:** It excludes all three.
- **Tests:** `test_request_that_is_being_accepted_does_not_count_as_undriven` and
  `test_drain_does_not_wait_for_a_request_that_lacks_only_a_quorum`
- **Cost:** If a driver dies before its first report, its request counts only 2 s later.
