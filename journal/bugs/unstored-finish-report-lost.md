# `request_finished` was missing for `store: false` after a power loss

- **Found by** an independent tester (a model), in the fix of [finish-report-lost](finish-report-lost.md).
- **Symptom.** Requests that ended just before their entry node went silent for 70 s had no event.
- **Cause.** A member rebuilt the report from the row when it replaced the claim, up to 10 minutes later. The row lasts 60 s.
- **Fix.** A member reads the row once a claim has been open for 2 s, and keeps what the report needs in memory, without the tokens.
- **Test.** `test_unstored_request_is_counted_although_its_node_is_silent_until_after_the_erasure`.
- **Cost.** One read on each member for a claim that stays open that long.
- **Remains.** A request that is erased before that read is not reported.
