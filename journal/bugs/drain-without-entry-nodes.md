# The last pipeline's drain succeeded while the entry nodes were down

**Found by** the project's own records. The accepted requests then ended with `stage_unavailable`.

**Cause.** A stage waited only for entry nodes that had counted a request during its drain.

**Fix.** An entry node that leaves with no unfinished request, and knows no silent holder, says so in a tag. A stage remembers whether
the last entry node that stopped had that tag. If not, `stagewire drain` waits for an entry node's reply. SIGTERM behaves as before.

**Rejected.** Waiting whenever the stage has ever served a request. The drain of a cluster that is being shut down would never end, and
an accepted request may not have reached any stage.

**Tests.** `test_drain_of_the_last_pipeline_waits_for_the_requests_of_stopped_entry_nodes`, `entry/test_drain_order.py`.

**Cost.** After a crash of all entry nodes, the drain waits even if they had no request. It prints why.

**Limit.** A stage that started while they were down has never seen one, and does not wait.
