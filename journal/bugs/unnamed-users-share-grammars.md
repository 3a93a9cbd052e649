# Callers without a `user` could confirm each other's schemas

- **Found by:** An independent tester (a model). Release 0.5.0 has it too.
- **Symptom:** Two callers of one key, with different `session_id` values and no `user`: the first one's schema took the second
  0.3 s, and another schema 1.6 s.
- **Cause:** The grammar cache had a scope of its own, in which a missing `user` was one user.
- **Fix:** It uses the prefix cache's scope. A request that shares nothing stores no grammar, unless it has an idempotency key,
  with which its retries reuse it.
- **Test:** `test_callers_without_a_user_share_a_grammar_only_within_a_conversation_or_a_retry`
- **Cost:** Such requests compile each time, as they compute their whole prompt each time. With one tool of three arguments
  and a tiny model on 4 cores, a request takes 70 ms instead of 17, and 200 of them, 32 at a time, 4.8 s instead of 1.2. With a
  `user` they take 1.1 s as before. A burst that needs over 40 s of two compilers gets 429.
