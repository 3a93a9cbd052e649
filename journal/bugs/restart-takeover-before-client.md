# After a restart, a request was taken over before its client could resume

**Found by** the project's own records: `test_proxy_returns_the_tokens_that_no_node_has` failed in 1 of 29 runs on loaded cores.

**Cause.** There were two. A request that a node restores from its disk counted as having no client, so it was taken over after 0.5 s, from
its saved tokens, while its client was still reconnecting with later ones. And the test read the status as soon as a stream had ended on
the first entry node to restart, when 503 is the right answer.

**Fix.** A restored request waits 2 s for its client, as it does after the loss of a driver that had one. The test waits for the cluster
before its lookups.

**Test.** `test_restored_request_waits_for_its_client_as_after_the_loss_of_its_driver`.

**Cost.** After a restart of all its members, a request without a client continues 1.5 s later.
