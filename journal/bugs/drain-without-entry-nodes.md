# The last pipeline's drain succeeded while the entry nodes were down

**Found by** the project's own records. The accepted requests then ended with `stage_unavailable`.

**Cause.** A stage waited only for entry nodes that had counted a request during its drain.

**Fix.** An entry node that leaves with no unfinished request, and knows no silent holder, says so in a tag. A stage remembers whether
the last entry node that stopped had that tag. If not, `stagewire drain` waits for an entry node's reply. SIGTERM behaves as before.

**Rejected.** Waiting whenever the stage has ever served a request. The drain of a cluster that is being shut down would never end, and
an accepted request may not have reached any stage.

**Tests.** `test_drain_of_the_last_pipeline_waits_for_the_requests_of_stopped_entry_nodes`, `entry/test_drain_order.py`.

**Cost.** After a crash of all entry nodes, the drain waits even if they had no request. It prints why.

## Second fix

**Found by** an independent tester (a model). The drain still succeeded if the stages had restarted before the entry nodes, or if four
entry nodes got SIGTERM together.

**Causes.** A restarted stage had seen no entry node, and held no name, because entry nodes assign them. Of four entry nodes, the one
outside the request's group was idle, and its tag overrode the other departures.

**Fix.** A stage that has seen other nodes but no entry node assumes that requests exist. While its model has no whole pipeline, a spare
stays available until the entry nodes have returned and could assign it a name. The idle tag carries the duration of its node's
handover, and covers only entry nodes that stopped before that handover began.

**Failed.** A fixed window of 10 s between the departures blocked the drain after a request that had been handed over and completed.
Waiting on a node that has met no other node blocked the drain of a node that never joined.

**Tests.** `placement/test_stopped_entries.py`, `test_drain_of_a_stage_that_started_before_the_entry_nodes_waits_for_their_request`.

**Cost.** In a cluster of only stage nodes, `stagewire drain` waits for an entry node. SIGTERM does not.

**Limit.** A restarted stage that has met no other node does not wait.
