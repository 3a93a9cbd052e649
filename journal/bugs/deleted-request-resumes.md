# A node with the tombstone streamed a deleted answer

- **Found by** the project's own records.
- **Symptom.** While two of three entry nodes were frozen, a resume by POST on the third got the deleted tokens.
- **Cause.** Without a majority, the resume rebuilt the record and read no ended row. A driver also turned every erasure
  into `cancelled`.
- **Fix.** Such a resume first reads the row on its own store and on every node that answered its query, and gets 503 for
  a tombstone. A driver that no majority has confirmed ends with `request_not_found` for a DELETE.
- **Tests.** In `tests/entry/test_unknown_keys.py`: `test_resume_without_a_majority_is_refused_if_a_node_that_answers_has_the_tombstone`
  and `test_resume_that_missed_a_delete_ends_with_request_not_found`.
- **Cost.** One disk read and one round trip for a resume without a majority. A store that cannot read its row does not
  stop the resume, because a lone node must continue its streams.
