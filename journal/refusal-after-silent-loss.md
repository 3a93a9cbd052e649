# A request without a client was not refused after its entry node's silent loss

- **Found by:** An independent tester (a model).
- **Symptom:** An entry machine and one stage machine lost power. A background request got no refusal at 60 s unless its
  status was read. With two entry machines lost, it stayed `paused` even then.
- **Cause:** The new driver deferred the refusal whenever a holder was silent, since that holder might be streaming across
  a partition ([agreed-outcomes.md](agreed-outcomes.md)). It never asked whether that side could have a pipeline.
- **Fix:** It defers only while some member still reaches the holder, or once `stage_count` stage addresses are unreachable.
  The second condition stays set, because after a partition the stages can return before the holder does.
- **Test:** `test_unread_request_is_refused_after_the_loss_of_its_driver`,
  `test_request_without_a_client_is_refused_after_two_entry_nodes_and_a_stage_fall_silent`,
  `test_stage_that_returns_from_a_partition_before_the_driver_causes_no_refusal`
- **Cost:** If a cut-off entry node completes a partial pipeline with machines that join during the partition, and the other
  side has no pipeline for 60 s, that side fails the request although the stream advances.
- **Still open:** The silent loss of a holder and a whole pipeline is indistinguishable from a partition.
