# The cluster collapsed on saturated cores

- **Found by:** An independent tester (a model), and the project's own records.
- **Symptom:** With 480 stage processes on one host and no fault, it made 19 tokens/s, with gaps of 142 s, false deaths
  and 390,000 sockets. With 64 stages on 3 cores, first tokens took over 30 s.
- **Cause:** Waits for a CPU were read as distance, standby candidates changed with the load, and one slow ping
  regrouped pipelines. Admission priced each idle pipeline as if it had its own cores.
- **Fix:** Slowness no longer creates work, and admission follows the rate that finished work confirms. See [the control
  plane](slowness-in-the-control-plane.md), [the scheduler](full-size-scheduler.md) and [starved
  nodes](starved-nodes.md). Some runs of 480 processes [still exceed a limit](saturation-test-fails-intermittently.md).
- **Test:** `test_8_pipelines_on_one_core_accept_only_prompts_that_start_in_time`,
  `test_saturated_cluster_with_link_groups_moves_nothing`, tests/entry/test_slowness.py
- **Cost:** More 429s on few cores, and a distant node is detected later in a large cluster.
