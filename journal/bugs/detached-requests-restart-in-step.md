# Requests without a client restarted their attempts every 0.2 s

**Found by** an independent tester (a model), in the event logs of a fault run. Two requests on different entry nodes each started six attempts in one second.

**Cause.** Both entry nodes saw one idle stage, and resumed a request. At their next check both saw one stream too many, and preempted it, because the 2 s for
which an attempt is spared counted from the client's departure. That repeats while the nodes' checks are closer together than a status takes.

**Fix.** A resumed attempt runs for 2 to 4 s, by its node's rank. The first node then preempts its own, and the others see no excess any more.

**Test.** `test_entry_nodes_that_see_one_idle_stage_do_not_restart_their_requests_repeatedly` in `tests/pipeline/test_detached_entries.py`: 85 restarts in
20 s before, and at most 2 after.

**Cost.** Such an attempt takes batch's minimum share for up to 4 s longer. It still yields its KV blocks at once.
