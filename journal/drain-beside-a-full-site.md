# A drain waited for a full store at another site

- **Found by:** An independent tester (a model).
- **Symptom:** While the only store of the second site was full, `stagewire drain` did not end at the first site,
  although three other stores had every request.
- **Cause:** The drain demanded two sites for requests that had only one, also with the draining store.
- **Fix:** It demands a second site only if a store there can write, or if the drain would remove one.
- **Test:** `test_drain_beside_a_full_store_at_the_second_site_waits_only_at_that_site`
- **Cost:** None.
