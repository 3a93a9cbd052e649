# The client left entry nodes that were only short of CPU time

- **Found by:** The project's own records.
- **Symptom:** On a saturated host, 450 streams made 151 needless resumes, in bursts.
- **Cause:** A probe that had failed early in a check made the open port count for nothing. A probe that timed out while
  the node sent chunks recorded no stall. Neither did a slow first round trip, which was its own baseline.
- **Fix:** With an open port, a failed probe is repeated once within the same timeout. A probe's wait up to the node's
  last chunk is a stall. The baseline is at most 50 ms.
- **Test:** `tests/client/test_saturated_entries.py`
- **Cost:** A round trip beyond 50 ms counts as a stall, so a distant client waits up to four times that excess for a
  frozen node.
- **Open:** A node's first stall of over 0.2 s, while the others answer promptly, cannot be told from a freeze
  (`test_first_stall_of_one_node_moves_no_stream`). Nor can a starved node's 503 from `/health` be told from a partition
  (`test_one_unhealthy_probe_moves_no_stream`). Waiting longer in either case would delay every real failover by as much,
  while a needless hedge costs only work.

## The read timeout

- **Symptom:** After the proxy was paused for 13 s, 10 of its 30 streams moved to another entry node.
- **Cause:** 12 s of silence on one connection marked its node as unreachable, whatever the probes said.
- **Fix:** After the timeout of a connection that has delivered, the probes alone judge the node, so the stream reconnects to
  it. If the new connection delivers nothing either, the stream moves.
- **Test:** `test_stream_leaves_a_live_node_only_after_its_second_read_timeout`
- **Cost:** A node that answers `/health`, but sends nothing on any stream, is left after 24 s instead of 12 s.
