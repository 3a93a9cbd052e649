# One killed stage forced a full replay

- **Found by:** An independent tester (a model).
- **Symptom:** Streams of 30,000 tokens resumed after 49 s although only one stage was lost.
- **Cause:** Admission let a stage's own blocks fill its budget, which evicted the copies that it held. Separately, an
  entry node that had never seen the pipeline wired could not map the checkpoint's pipeline numbers to nodes.
- **Fix:** Once a replay would exceed 20 s, admission fills only half of the budget, and second copies are made only
  below a third. A takeover resolves unknown pipelines through the registry, and asks each stage's successor too.
- **Test:** `test_admission_leaves_room_for_copies_whose_replay_would_be_late`,
  `test_entry_node_that_started_during_an_outage_uses_the_kv_copies`
- **Cost:** A slow model whose streams are limited by KV capacity admits half as many.
- **What remains:** An idle pipeline still accepts one request that needs over half of the budget, and its copy is
  incomplete. See [long contexts](long-context-replay.md).
