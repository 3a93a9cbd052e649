# An accepted request got a final 429 after its entry node died

- **Found by:** An independent tester (a model).
- **Symptom:** Through the proxy, the caller of a running request got `body_budget_exceeded`, or `rate_limit_exceeded` while its
  three holders restarted. The request completed, and its caller had no id.
- **Cause:** The client took every 429 for proof that the prompt was new. The body budget applies before the id is known, and a
  key's limits and admission also after a lookup that no holder answered.
- **Fix:** Such a 429, and a 408, has `X-Request-May-Exist`. The client repeats it if an earlier attempt was interrupted.
- **Test:** tests/client/test_inconclusive_refusals.py, `test_429_reports_whether_lost_stores_may_have_the_request`
- **Cost:** While two stores are lost, an interrupted prompt that no node had accepted is repeated for up to 120 s despite a 429.
- **Rejected:** Repeating every 429 after an interruption. One stale connection would then turn an overload's refusal into 120 s of retries.
