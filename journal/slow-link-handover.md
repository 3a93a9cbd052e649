# Replacing entry nodes over slow links lost a quarter of the log

- **Found by:** An independent tester (a model), and the project's own records.
- **Symptom:** With round trips of 200 to 400 ms, each SIGTERM gave up after 20 s, while `/health` stayed 200.
- **Cause:** A fetch moved 256 KiB per round trip, and a node counted as caught up for good before it was assigned any
  copy.
- **Fix:** Fetches grow to 4 MiB. A store reports its backlog to `status`, and one such store fails `/health` while two
  others are writable.
- **Test:** `test_store_behind_a_slow_link_is_unhealthy_until_it_has_its_copies`
- **Cost:** A load balancer drops one node during a repair that takes over 1 s.
