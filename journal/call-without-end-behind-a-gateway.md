# Behind a gateway without entry nodes, a non-streaming call never ended

- **Found by:** An independent tester (a model).
- **Symptom:** All entry nodes lost power behind nginx, and the call was still open after 400 s. With three frozen nodes and no
  gateway, it ended after 361 s.
- **Cause:** nginx's 502 for `/health` counted as the answer of a live node, which restarted the 120 s in every attempt
  that took over 1 s. So did a node's own slow 503. Each frozen node got the whole 120 s.
- **Fix:** A probe's 502 or 504 means unreachable. Only the loss of a live node restarts the 120 s. After one timeout, each
  further node gets 30 s unless it answers probes.
- **Test:** `test_gateway_error_for_a_probe_does_not_renew_the_timeout`,
  `test_only_the_loss_of_a_live_node_restarts_the_resume_timeout`
- **Cost:** None.

## Each frozen node extended the 120 s

- **Symptom:** With four frozen nodes, a call ended after 210 s, and a stream after 156 s.
- **Cause:** The timeout was checked only after a round of attempts on all nodes.
- **Fix:** Once it has passed, no further unreachable node is tried. A call now ends after 120 s, and a stream after 132 s, of which
  the first 12 s are its read timeout.
- **Test:** `test_frozen_nodes_do_not_extend_the_resume_timeout`
