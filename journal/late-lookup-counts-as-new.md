# A retry whose lookup was late counted as a new request

- **Found by:** An independent tester (a model).
- **Symptom:** With fsyncs or links 200 ms slow, an idempotent retry streamed a deleted request, reverted a cancel, or
  got 429.
- **Cause:** A submission's lookup gave up after 100 ms, and a miss counted as an absence.
- **Fix:** The lookup waits until it is conclusive, or until every store that is not silent has answered. Otherwise the
  answer is 503, before any quota. An outcome or tombstone that the acceptance's write returns is what the client gets.
- **Test:** `test_retry_waits_for_holders_whose_links_have_become_slow`,
  `test_retry_is_refused_while_its_holders_are_late_but_not_yet_silent`
- **Cost:** When two entry nodes fall silent at once, idempotent prompts and reads wait up to 2.5 s, and those of the
  first half second may get 503.
