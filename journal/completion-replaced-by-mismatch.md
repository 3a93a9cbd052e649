# `token_mismatch` replaced a completed answer

- **Found by:** The project's own records. An independent tester (a model) showed it without a partition.
- **Symptom:** After two sides of a partition, or a retry on a slow disk, ran one idempotency key on two models, the
  stored answer became a failure.
- **Cause:** A merge turned any conflict into an outcome that outranked `completed`.
- **Fix:** A conflict sets the flag `has_conflict`. An outcome or proposal keeps its own record and tokens. Only a
  request with neither fails, by an ordinary decision. A resume with a cursor gets `token_mismatch`, because the
  client's tokens may be the other copy's.
- **Test:** `test_conflict_with_a_completed_copy_is_flagged_permanently_and_keeps_the_answer`,
  `test_records_with_one_id_and_different_content_are_not_merged`
- **Cost:** If both sides complete, only the earlier answer is kept.
