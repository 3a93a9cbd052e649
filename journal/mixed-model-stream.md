# One stream mixed two models

- **Found by:** An independent tester (a model).
- **Symptom:** During a model change, each side of a partition accepted one idempotency key with another model. A resume
  gave 10 tokens of one, then 30 of the other.
- **Cause:** A resume named only the id and a token index, and the copies conflict only once they meet.
- **Fix:** A stream has a digest, which a resume sends back. Without it, a resume during a model change needs a
  conclusive lookup. See [resume-identity.md](resume-identity.md).
- **Test:** `test_resume_never_continues_with_the_model_of_a_retry_beyond_a_partition`,
  `test_resume_with_the_digest_of_other_content_is_refused`
- **Cost:** Such a resume without the digest can get 503 during a partition.
