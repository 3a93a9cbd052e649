# One crash and one drain made unknown ids 503 for 7 days

- **Found by:** An independent tester (a model).
- **Symptom:** One of three entry nodes crashed, a second was drained, and two new ones started. Unknown ids stayed 503,
  while `status` said Healthy.
- **Cause:** A stopped store stayed lost while another lost one might be alive with a request of the two. A complete
  drain rules that out.
- **Fix:** A peer that saw a synced store drain retires it once its requests have two copies. While two stores are lost,
  a notice of `status` names their addresses.
- **Test:** `test_store_that_drained_beside_a_lost_one_is_retired_once_its_requests_are_replicated`,
  `test_addresses_of_lost_stores_are_listed_while_unknown_ids_are_unavailable`
- **Cost:** None. The cluster stays Healthy, or two ordinary replacements would degrade it for 7 days.
- **What stays:** A store that crashed stays lost beside another lost one even after it is replaced, because the two may
  have accepted a request between its last reply and its crash. So does a drained one if all its peers restart first.
