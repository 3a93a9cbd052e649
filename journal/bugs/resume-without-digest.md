# A resume without the digest mixed two models, or got 503 for good

- **Found by** the project's own records (the mix), and an independent tester, a model (the 503).
- **Cause.** The node refused only if two addresses that it had met were silent, and if it knew of a reason for two
  prompts. It knows neither for a site that it has never met, and it never dropped the address of a replaced node.
- **Fix.** The resume is refused whenever `KeySearch` cannot exclude another run, whatever this node knows of models and
  dates, and while two seeds have never answered and have no replacement. With a best-effort key it needs the digest.
- **Rejected.** Always requiring the digest closes every case, but breaks the documented resume on a healthy cluster.
- **Tests.** `test_resume_is_refused_while_two_seeds_have_never_answered`, and 0.4.3's
  `test_prompt_with_a_date_resumes_without_a_digest_after_two_stores_were_replaced`, which 0.5.0 had inverted.
- **Cost.** Such a resume gets 503 in those states even if both prompts would be equal.
- **Remains.** A site that is in no seed and has never been met leaves no trace here, and the request carries only a
  token count. It is identical to a healthy cluster, so only a required digest could refuse it.
  `test_resume_is_refused_if_the_other_side_is_unknown` shows it.
