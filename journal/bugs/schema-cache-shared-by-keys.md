# One API key could confirm another's tools, and schemas outlived their request

- **Found by:** An independent tester (a model).
- **Symptom:** Another key picked the right one of six tool lists by timing, 55 ms against 110 ms, also after a DELETE. A
  value of an `enum` was on disk 30 s after the request's end.
- **Cause:** The compiler cached grammars by their schemas alone, without a lifetime. A finished record dropped its prompt
  and kept its grammar.
- **Fix:** See [grammar-caches.md](../grammar-caches.md). The record drops both.
- **Test:** `tests/api/test_grammar_cache.py`
- **Cost:** Each user compiles its own schemas, again after 60 s without a request and after any DELETE of its key.
  `reference` and `verify` compile for each request. A hit may need a call to another entry node, and each DELETE sends one
  more message to each. Records that 0.5.0 finished keep their grammar until they are erased.
