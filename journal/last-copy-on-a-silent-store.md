# New entry nodes denied a request that drains had left on one silent store

- **Found by:** An independent tester (a model).
- **Symptom:** Two of three entry nodes were drained, and the third was down when their replacements started. GET and
  DELETE gave 404, and the request returned with the third node.
- **Cause:** A silent store counted as repaired once all other stores had repaired their own rows. That assumes a second
  copy of each of its requests, and is trivially true of empty stores.
- **Fix:** A store calls another one repaired only if it has seen that one report two copies of everything, if that one was
  created during its own run, or if a new store has its address.
- **Test:** `test_new_stores_do_not_deny_a_request_that_drains_left_on_one_silent_store`
- **Cost:** If no running store has that evidence, unknown ids get 503 for `retention_s + stall_timeout_s`.
