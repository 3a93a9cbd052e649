# The proxy refused prompts that the entry nodes accepted

- **Found by:** An independent tester (a model), by reading the code.
- **Symptom:** Of 900 unfinished non-streaming requests with bodies of 130 KB, 384 got 429 `body_budget_exceeded` through
  the proxy. None did directly, or as streams.
- **Cause:** The proxy had an entry node's budget of 64 MiB. An entry node keeps a body only until it is parsed, and the
  proxy until the answer, to send it again.
- **Fix:** The proxy's budget is 256 MiB, which fits 1,024 contexts of the default length at 8 bytes a token.
- **Test:** `test_proxy_keeps_the_bodies_of_900_full_contexts`
- **Cost:** The proxy can use 192 MiB more.
