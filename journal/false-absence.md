# Accepted requests got 404 across a long partition, and during a restore

- **Found by:** The project's own records, and an independent tester (a model).
- **Symptom:** After a partition of `retention_s`, one side denied the other's new requests. Nodes that were restored
  from backups denied the requests of those that had not started yet.
- **Cause:** Silent stores were retired after a timeout. A restored store adopted retirements from the stages' gossip,
  although its disk predated those drains.
- **Fix:** Two or more silent stores stay lost for 7 days, or until they have stopped. Only a store that witnessed a
  drain adopts it from gossip; the others learn it from that store.
- **Still open:** A side that has never heard of two cut-off entry nodes, nor lists their seed, denies their requests.
  It has no evidence that they exist, so the only safe answer would be never to give 404
  (`test_request_of_cut_off_nodes_that_joined_through_another_seed_is_not_denied`).
- **Test:** `test_request_behind_a_partition_that_outlasts_the_retention_period_is_not_denied`,
  `test_stores_from_backups_deny_no_request_of_the_stores_that_have_not_started_yet`
- **Cost:** After two entry machines are replaced at new addresses, unknown ids get 503 for 7 days instead of 1 hour.
